# B809: a tower that failed on long histories or new users went live

**Found by** a model publishing real towers.

**How it showed.** On an idle cluster, users with 51 views, or with a `user_id` beyond the table, got `INVALID_ARGUMENT`.

**Cause.** Only unknown item ids and an empty history were tried, and a sample from training has neither of the others.

**Fix.** `publish` [tries both](../proofs-and-guesses.md#unseen-requests). A new value of a feature that has 64 or fewer in the sample is not tried.

**Test.** `test_a_bad_tower_is_refused[long histories]` and `test_a_tower_that_fails_on_new_users_is_refused`.
