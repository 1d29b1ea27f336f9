# B529: an export of two runs passed if all its vectors were then centred or scaled (open)

**Found by** a model testing the clients and connectors.

**How it showed**. An item job died at 60%, and the export subtracted the table's mean. The old 40%, with 38% of the newest views, went live. Scaling by 1.01 also passed.

**Cause**. The check of [B30](B030-item-job-stops-part-way.md) looks for equal rows, so a common shift or factor counted as training.

**Fix**. `publish` fits a shift and a factor for each axis to three rows that lie near each other. If that explains 16 rows but for rounding, B30's rules for watched rows
are applied to such rows as well. A sketch cannot show them, so the newest run's index is read even if it does not serve.
Such rows must have over 15% of the newest views ([B762](B762-decayed-rows-refused.md)), and must not be nearly all ([B760](B760-trained-item-head-refused.md)). The figures below are from before these two limits.

It was tried with four kinds of model on KuaiRec and MovieTweetings: full softmax, uniform and in-batch negatives with weight decay, and sparse Adagrad. Their exports were
plain, centred, standardised, scaled, or of half precision. A job that stopped at 60% was refused in 31 of 32 cases. Of 208 exports after sound warm or cold training, 7 were refused that had passed before, all for
the cause under Cost. The bar for mere shrinking was then narrowed: 11 of 11 such jobs were refused, the one miss among them, and 37 further sound exports fared no worse than before.
A job that stopped at 90%, or a dead worker, was refused only after dense training, and not in
every case of half precision.

**Test**. `test_an_export_of_two_runs_is_refused_though_it_was_centred` and `test_the_centred_rows_of_a_run_that_never_served_are_known`, which failed before.
`test_sound_rows_may_move_alike` guards the other side.

**Cost**. One more index is read if the newest run does not serve. A sound export is refused if rows that moved exactly alike have over 15% of the newest views, which takes a sample
of other traffic than the training's. Weight decay moves rows so, and so does a single step of a fresh Adam under a full softmax. It needs `--frozen-item-tower`, or a sample of that traffic.
The last case of `test_sound_rows_may_move_alike` is an expected failure.

**What failed**. Nothing tells rows that decayed from old ones in an export that was scaled. So a job that stopped at 97%, or one dead worker of 8, still passes once it is centred or scaled, and so does
a wholly late job. All three are expected failures. Rows that were normalised after the centring pass too, as each then has a factor of its own: `test_an_export_of_two_runs_is_refused_though_it_was_centred_and_normalised`
is an expected failure. Whitening, and rounding to decimals in only one of the runs, are not undone either.

**In 0.6.0.** A seal refuses old rows however they were moved, so the guess is deleted. [Proofs and guesses](../proofs-and-guesses.md) has the reasons.

**In 0.7.0.** The guess is back for unsealed exports, but passes rows that shrank by one factor on all axes, as weight decay leaves them. So an export of two runs that was scaled down still passes: `test_a_faulty_export_is_stopped[B529]`.
A trained gain over a watched stretch of fixed vectors looks the same as such an export. It needs `--frozen-item-tower`, as those vectors do without the gain. `test_a_trained_gain_needs_no_flag` is an expected failure.
