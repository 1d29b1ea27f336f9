# B523: unwritten rows passed if their filler was not normal noise

**Found by** a model testing the clients and connectors.

**How it showed**. The last 15% of a first generation's rows, all well watched, were one constant, the last written row, or uniform in [0, 0.1). All went live.

**Cause**. The check of [B31](B031-unwritten-rows-not-zeros.md) excuses a stretch whose rows are akin, as trained ones are. Copies of one row are the most akin of all.

**Fix**. The longest stretch of watched items with one vector is judged whatever its kinship. It must still be one that the tower knows, and whose rows show none of that.

Noise need not lie around zero, so a second search goes by the steps between neighbouring rows, and judges its stretch with the mean taken away.

| Five kinds of model on KuaiRec and MovieTweetings, with a sample from training and a later one | Held |
|---|---|
| Sound, after one and four epochs, with rows by id and by use | 0 of 80 |
| The last 15% uniform in [0, 0.1) | 19 of 20 |
| The last 15% normal noise | 20 of 20 |

**Test**. `test_other_filler_holds_a_first_generation`, whose cases all failed before.

**Cost**. A catalog is held if a stretch of 30 watched items that the tower tells apart has one vector on purpose. So may one whose rows are sorted by use,
if the sample is from events that were held out at random, and not by time: the tower has then seen items in histories whose rows were never trained. Of 20 such sound exports
7 were held before, and 10 are now. They need `genpin accept`, and `test_rare_items_that_training_saw_only_in_histories_hold_nothing` is an expected failure.

**What failed**. Counting equal rows as no more akin than random ones held the constant, but not the repeated row of the real model.

Noise of one sign with a few trained rows at its edge can miss the limit, as the one miss above did (1.23). What B31 leaves open holds for this filler too.

**In 0.6.0.** A seal refuses any filler, so the guess is deleted. [Proofs and guesses](../proofs-and-guesses.md) has the reasons.

**In 0.7.0.** The guess is back, with the conditions of [B31](B031-unwritten-rows-not-zeros.md): `test_filler_holds_a_first_generation`.
