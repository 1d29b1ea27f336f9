# B201: with `--batch-users`, a long history's vector depended on its neighbour's length

**Found by** a model testing the clients and connectors.

**How it showed**. A tower read its last 256 slots. Padding pushed views out of them, and 60 of 100 heavy users got wrong vectors.

**Cause**. `publish` padded only 256 random requests, and long histories are rare.

**Fix**. With that flag it also pads made-up histories of 64 to 8,000 views, and compares every sample user's batched vector with
the lone one.

**Test**. `test_batches_are_refused_if_padding_pushes_a_long_history_out` and
a test of one sample user, which failed before. `test_batches_are_refused_for_one_user_of_the_whole_sample` has since replaced the second.

**Cost**. With the flag, the sample is run twice.

**What failed**. No sample shows a graph that mixes users only for a rare value. So the graph must now be proved to keep users apart, or it gets no batches: `test_a_tower_that_may_mix_users_gets_no_batches`.
