# B2013: after a repair, a later loss beside the first was skipped in silence

**Found by** a model testing the item log.

**How it showed.** Position 10 was given up, and later 5 to 9 were lost. New replicas turned ready without them, and the repair found nothing.

**Cause.** A hole reached down to whatever was stored at the time of reading.

**Fix.** The log records where each hole begins; see [B2010](B2010-repair-gave-up-intact-packs.md). The repair also prints the holes of earlier repairs, so what 0.6.0 skipped is named.

**Test.** `ALaterLossBesideAHoleStopsReaders`.

**Cost.** None.
