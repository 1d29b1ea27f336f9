# B2034: a retried publish undid the rollback of wrong attributes

**Found by** a model using the product as a team would.

**How it showed.** A refresh with wrong age ratings was rolled back. The same command again made it live, unheld.

**Cause.** The holds knew a generation by its tower and vectors, and the serving one had the same.

**Fix.** Among such generations, digests of the attributes and of the publisher's choices decide. An export is held as `rolled-back` if it repeats one that was, or a canary that retreated: in all those choices, or in attributes that no later good one had.
It is held as `older` if it repeats one in full whose attributes have been replaced. An export with a later position may return to earlier attributes.
The digests go into the lasting log of generations as an entry of their own, since 0.6.0 looks its entries up by name.

**What failed.** The first fix read manifests. A model testing it found that it missed a canary that had retreated, and a retry after newer attributes. It also forgot once the manifest was cleaned up.

**Test.** `test_attributes_that_were_rolled_back_stay_out`, `test_a_retry_brings_back_no_attributes_that_were_replaced_or_have_retreated` and `test_wrong_attributes_stay_out_once_their_manifest_is_gone`, which all failed before.

**Cost.** A rolled-back change of shards or flags also needs `accept` to return.
