# B2552: a write to a dropped attribute counted for another with an alike name

**Found by** the model that fixed B2550, in looking for the same mistake elsewhere.

**How it showed.** In a unit test, a generation had `age_rating` and `ageRating`, and a write gave only the second. A later generation with only the first took that value, with no pack.

**Cause.** A write reaches spellings that are published later, and the log did not say that this one had been another attribute.

**Fix.** A logged column lists in `not_for` the alike names that a serving generation had as other attributes.

**Test.** `AWriteNeverReachesAnAttributeThatWasServedBesideItsOwn`. `AnOldWriteStillReachesAnAttributeThatWasServedBesideItsOwn` is expected to fail.

**Cost.** An optional field in the item log. 0.6.0 matches exact names, and ignores it.

**What remains.** What 0.6.0 wrote or packed has no such list, and its packs have each column alone as in B2550. To match only exact names there would lose every such write at a respelling, which is the likelier case. An export with a later `--position` ends it. What 0.7.0 wrote before any generation had both names has no list either.

**A second attempt** stops the common way there. If the serving generation has both attributes, an export in which a logged value would reach the other one is held for `fresh-gap`.
`test_an_export_is_held_if_a_dropped_attributes_values_would_reach_another` failed before. The hold also meets an attribute that was renamed by serving both names for a while, unless the export's `--position` is after those writes.
It does not cover a generation that 0.6.0 published, a rollback, a new model's first generation (which a model testing the hold showed), or a change from before the `--position` to an id that is added later. Replicas would have to know each earlier generation's attributes for those, and cleaned-up ones are gone.

**The third attempt** ends it: the cluster has [one schema](../one-schema.md), in which alike names cannot coexist, so the hold above is gone. The conversion of an old store finds the spellings in the log, and no export may have
such an attribute until an operator has said whether they were the same. A separate one is then in the manifest's `not_for`. The expected failure became `AnOldWriteNeverReachesAnAttributeThatWasServedBesideItsOwn`.
A generation that an earlier release had published still answered as it did, and `schema declare` only named it.

**The fourth** makes the declaration [bind those generations](../one-schema.md#separating-in-a-generation-that-already-serves) too, under the fence of `items set`.
`test_an_old_generation_stops_taking_a_separate_spellings_writes` failed before, and `SeparationTest` draws writes and corrections. Until an operator has spoken, nothing tells a twin from a respelling.
Nor does anything tell for which spelling a write was meant that 0.7.0 copied to both, so the command lists those items.

A second reader found a gap in that. A separation that a new leader enters during a waiting repeat moves no reader's position. If only the older of a replica's two readers could read anew, the younger took over its changes,
and later found nothing to undo. Now they share only under the same separations. `ShardsThatHaveYetToReadAnewKeepTheirOwnChanges` failed before.

**Still open,** as [a real upgrade](../checking-the-upgrade.md#what-a-fixture-had-hidden) showed. Those copied values stay until they are set again. An item that 0.7.0 added under the other spelling keeps that value too, and is not listed.
