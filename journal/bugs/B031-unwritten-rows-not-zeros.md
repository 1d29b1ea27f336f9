# B31: unwritten rows went live if they were not zeros (open)

**Found by** a model reading the project's records.

**How it showed**. The last 15% of an export kept their random initial values, and served. So did a small table of zeros in a
large tower.

**Cause**. Only zeros were counted, and a tower's only against its whole size.

**Fix**. After a warm start, rows are compared with the serving ones. Over 1% with a cosine under 0.5 hold the rollout, if few lie
between those and the rest. A tester's sound steps had at most 0.3%. New items turn too when they are first trained, and so do
mended rows, so it passes if their viewers gain. Over 3% of users with a cosine under 0.9 hold it if their ranks are clearly
worse. Zeros are also judged for each tensor, against its like in the serving tower.

Rows with nothing to compare them with are judged alone: in a first generation, among new items, and after training anew. A stretch of the input
with 30 watched items is held if three things are so. Its rows point anywhere (a mean squared cosine under 1.2 times that of random rows). The
tower knows the items, as its vector for one of them alone is nearer to that item's viewers than to the stretch's others, by 4.5 standard errors.
And the rows show under a third of that.

| Six kinds of PyTorch model on KuaiRec and MovieTweetings, with a sample from training and a later one | Held |
|---|---|
| Sound, with rows by id and by use | 0 of 48 |
| Sound, with 15% of the items newer than training, and watched | 0 of 16 |
| The last 15% at their initial values | 18 of 24 |

**Test**. `test_a_broken_export_is_held`, `test_random_rows_hold_a_first_generation` and `test_random_rows_are_held_among_new_items`, which failed before, and `Judgement.RowsMayTurnIfTheirViewersGainByIt`.

**Cost**. That of B35, and up to 4,096 short runs of the tower.

**What failed**. Rows that look like an initialiser's prove nothing alone: the unwatched end of a sparsely trained catalog is just that. Nor did
the tower's knowledge alone separate (sound up to 7.0 standard errors, broken from 1.1). What still passes: random rows that are scattered, that
few sample users have just watched, or whose items the tower hardly knows.

At first any gain in rank excused turned rows. On MovieTweetings a random vector ranks a rare film higher than its trained one, so 2% of
filler passed. Viewers must now also score the row higher than the mean user does.

The rule for users first held towers that had gained a feature, which moves short histories most. It now needs two towers of one form.

`test_random_rows_that_no_sample_user_has_just_watched_are_held` shows what is left, as an expected failure.

**In 0.6.0.** A seal refuses any unwritten row, so the guesses for first generations and for towers are deleted. [Proofs and guesses](../proofs-and-guesses.md) has the reasons.

**In 0.7.0.** A model following up leads showed that a seal vouches for whatever the job's `embed` returned: a third of a sealed catalog was noise, and went live.
So the guess for stretches is back, for sealed exports too, with three further conditions against its false alarms:

- The other rows must tell their viewers apart, and three times as well. That passes a catalog with little structure (B803).
- The stretch must be watched at least half as much as the rest. That passes rare items which training never reached (B523).
- Its rows must be at least half as long as the others. Short ones head no answer.

A weak pair is not judged so: at first one was held although it had been allowed, since some of its topics did well by luck.
The guesses at a half-written tower are back for unsealed exports. Zeros count only against a serving tensor of the same shape.
The tests are in `tests/test_guesses.py`, with `test_sealed_filler_is_held`.
On five chains of `experiments/pairing/mistakes.py`, all 60 sound exports passed, with rows by id, by use, and centred. A quarter of filler held 9 first generations of 10, and half old rows were refused in 5 of 5 after centring.
Filler that is short, scattered or little watched still passes, since a sound catalog has just such rows. `test_a_faulty_export_is_stopped[B31]` shows it.

**In 0.8.0.** With [seals made from files](../seals-from-files.md), `embed_items` must reproduce 256 of the trainer's vectors in a new process, so noise that it draws is refused if the sample meets it (`test_filler_is_refused`). Filler that is saved with the weights, or is constant, is the trainer's own model's, and passes as before.
