# B2010: `items repair` gave up every intact pack before a lost object

**Found by** two models, one testing the item log and one the operator's tools.

**How it showed.** The store lost one segment after a pack. The repair gave up that pack too, and each one before it, and printed only their last positions.

**Cause.** A repair recorded only where a hole ends, and every reader guessed anew where it begins. The guess took a pack's own digest, where the chain goes by that of its last segment.

**Fix.** The repair finds the hole's beginning once, and records it in the log. It prints whole ranges. A hole only permits a reader to pass, so what can be read there is read.
No pack spans a hole, and an object that is restored after the repair counts again.

That also mends a store that 0.6.0 repaired: readers find the intact packs by themselves. Within 30 s the leader records where those holes begin.
If 0.6.0 has packed across an intact segment, the leader sets that pack aside, as long as its members are still stored.

| Option, not built | Why not |
|---|---|
| An empty pack across the hole, which 0.6.0 would follow too | A backup could have it beside the intact objects, and lose them in silence. |
| Only correct the digest | It leaves [B2012](B2012-repair-followed-uncommitted-segments.md) and [B2013](B2013-second-loss-skipped-in-silence.md). |

**Tests.** `item_repair_test.cc`, `item_loss_simulation_test.cc`, and a store of 0.6.0 in `tests/test_item_log_losses.py`.

**Cost.** Each hole takes about 30 bytes of the log's head. A leader of 0.6.0 drops that record, and the next one of this release makes it again.

**What the simulation finds.** With each fault planted again, so many of its 100 seeds failed: 3 for this one, 5 for B2001, 55 for B2007, 4 for B2015 and 68 for B2016.
