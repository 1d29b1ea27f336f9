# B2034: a retried publish undid the rollback of wrong attributes (open)

**Found by** a model using the product as a team would.

**How it showed.** A refresh with wrong age ratings was rolled back. The same command again made it live, unheld.

**Cause.** The holds knew a generation by its tower and vectors, and the serving one had the same.

**Fix.** Among such generations, the manifests decide. An export is held as `rolled-back` if it repeats one that was: in all its publisher's choices, or in attributes that no later good one had.
That needs the manifest, which the store keeps for as long as the generation is a rollback target. The lasting log of generations was left as it is, since 0.6.0 looks its entries up by name.

**Test.** `test_attributes_that_were_rolled_back_stay_out`.

**What is left.** A model testing the fix found two more ways: a canary that has retreated, and a retry after newer attributes have replaced the wrong ones.
`FindUndoneVariant` passes over both. `test_a_retry_brings_back_no_attributes_that_were_replaced_or_have_retreated` is an expected failure.

**Cost.** A rolled-back change of shards or flags also needs `accept` to return.
