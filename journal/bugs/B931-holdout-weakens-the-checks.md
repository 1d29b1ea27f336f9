# B931: `--holdout` could turn the quality checks off

**Found by** a model running a sealed PyTorch pipeline on KuaiRec, and then reading the code.

**How it showed.** An export had lost 910 of 2,185 items, and its hits fell from 64% to 44%. It was held without `--holdout`, and passed with a holdout of 30 lines.
Also, a generation recorded only its hit rate on the holdout, 53%. A later publish without one measured 63% on the sample, which counts as a sign of its own traffic and gives the newcomer three times the places.

**Cause.** The holdout replaced the sample everywhere: in the comparison, in the figures kept for later ones, and in the guesses at unsealed exports.

**Fix.** One pass over each catalog appraises both. The holdout decides alone if it has 1,000 users, or as many as the sample, and the serving tower takes them. Otherwise either can hold. All else goes by the sample, and both rates are kept.
Refusing a small holdout would be shorter, but would stop a sound export after a quiet night. Filling it up from the sample would dilute what it shows.

**Test.** `test_a_holdout_that_was_cut_short_turns_no_check_off`, and the two holdout tests in `judgement_test.cc`.
