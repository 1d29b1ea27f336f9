# B443: after `recover --adopt-store`, a model that was rolled back went live without a hold

**Found by** a model testing the operator's tools.

**How it showed**. The store was set back to before the bad model and its rollback. Once it was adopted, publishing the bad model was acknowledged. `recover` also
asked for the whole takedown list, which the controllers stored again 5 s later.

**Cause**. It restored the claims of the record's history, but a marker only for the floor, and only a marker shows that a generation has served.

**Fix**. It writes a marker for each that has served. It gives the controllers 8 s to store the list before it names that as lost.

**Test**. `StoreCopies.AnAdoptedStoreKnowsWhatWasRolledBack`.

**Cost**. Such a model is known by its run's name alone, since its manifest is lost, and only if the record's history still has it.
