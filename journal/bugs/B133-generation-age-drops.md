# B133: the serving generation's age dropped to 0, which ended its alert

**Found by** a model testing backup, restore and upgrade.

**How it showed**. After 16 held publishes, or a restored snapshot, `status` no longer listed the serving generation.

**Cause**. The history dropped its oldest entry whatever it was, and catching up added none.

**Fix**. The floor's entry is never dropped, and the leader takes a missing one from the store.

**Test**. `Recovering.TheHistoryAlwaysHasTheServingGeneration` fails without it.

**Cost**. None.
