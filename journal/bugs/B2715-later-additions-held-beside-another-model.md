# B2715: once another model had staged a generation, every upload held a rollout

**Found by** a model that checked a record of requests against the promises.

**How it showed.** A generation waited for an operator, another model staged one, and then a video was added. The first was now held for `fresh-gap`, though only additions from before its staging may hold it. Under a stream of uploads its gap opened as fast as it was filled.

**Cause.** An entry of the log noted one staged id, the highest of all models, and the position before it. For any other generation the leader counted all additions.

**Fix.** Each entry lists every staged generation, with the last position that was written before the leader saw it staged. The next entry takes that over for as long as the generation stays staged.

| Other place for the position | Why not |
|---|---|
| The claim, written by `publish` | It is made before the staging. An upload between the two would not count, though its writer was not told of the new run. |
| The record, in the swap that stages it | The swap would have to expect the log's head too, which changes five times a second. |
| An object that the leader stores when it first looks | The look may come a minute late, behind another model's. It also needs cleaning up, and a store that is not full. |

**Test.** `EachStagedGenerationKeepsItsOwnPosition`, `TheGapHasWhatCameAfterTheExportAndBeforeTheStaging`, and `test_a_later_addition_holds_nothing_while_another_model_has_a_generation_staged`.

**Cost.** A few bytes in each entry for each staged generation. A generation that is staged during the upgrade from 0.7.0 counts as staged at the new leader's first entry, which can only hold it longer.
