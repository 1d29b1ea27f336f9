# B642: a sample that was padded with ids turned the quality checks off

**Found by** a model testing the clients and connectors.

**How it showed**. The sample was the trainer's own rows, padded with 0 and without weights. Both generations scored 1%, and an export with 45% filler went live.

**Cause**. The padding was held out as the newest view. [B520](B520-newest-view-without-weight.md) knew padding only by its weight.

**Fix**. Once the tower is tried, its padding id is dropped from the end of each sample history that has no weights.

**Test**. `test_a_sample_that_the_trainer_has_padded_is_compared_by_its_views`, which failed before.

**Cost**. Where the padding id is a real item, a user who watched it last is judged by the view before. Padding with an id that the tower does not name as such is still taken for views.

**What failed**. Nothing.
