# B934: a tiny `--histories` turned the quality checks off (open)

**Found by** a model reading the code after [B931](B931-holdout-weakens-the-checks.md).

**Cause.** A loss holds an export only beyond three standard errors, which nine users can never show. Nothing said so.
Also, bad luck on a tiny sample made the next sample look like the generation's own traffic, which gives the newcomer three times the places.

**Fix.** An export is held if it has under 100 requests to compare on, and under half as many as the serving generation had. A hit rate on under 100 users counts as unknown.
Under 1,000, `publish` says that chance may hide a worse model.
Holding every small sample would stop each publish of someone who has no more users, so one that was always small gets only that note.
At first the hold counted users with two views. That held a full sample of single views, which is meant to pass ([B520](B520-newest-view-without-weight.md)).

**Test.** `test_a_sample_that_was_cut_short_turns_no_check_off`, `ASampleThatWasCutShortIsADoubt` and `BadLuckOnAnEarlierSmallSampleIsNoSignOfOwnTraffic`.

**In 0.7.0.** With under 100 users, the loss of half of the hits holds an export from two standard errors on, which four users can show: `test_a_sample_that_was_always_small_shows_a_large_loss`.
A moderate loss cannot be told from chance there, and passes: `test_a_faulty_export_is_stopped[B934]`.
