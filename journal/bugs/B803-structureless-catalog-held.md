# B803: a sound catalog with little structure was held

**Found by** a model publishing generated catalogs.

**How it showed.** 500,000 items whose users' own items won 70% of the time were held for vectors like random ones.

**Cause.** A guess took rows that point anywhere for rows that were never written.

**Fix.** The guess is [deleted](../proofs-and-guesses.md). That catalog and its warm start now pass, sealed and unsealed.

**Test.** `test_rare_items_that_training_saw_only_in_histories_hold_nothing`, which was an expected failure.
