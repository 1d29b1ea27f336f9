# B31: unwritten rows went live if they were not zeros, fixed in part (open)

**Found by** a model reading the project's records.

**How it showed**. The last 15% of an export kept their random initial values, and served. So did a small table of zeros in a
large tower.

**Cause**. Only zeros were counted, and a tower's only against its whole size.

**Fix**. After a warm start, rows are compared with the serving ones. Over 1% with a cosine under 0.5 hold the rollout, if few lie
between those and the rest. A tester's sound steps had at most 0.3%. New items turn too when they are first trained, and so do
mended rows, so it passes if their viewers gain. Over 3% of users with a cosine under 0.9 hold it if their ranks are clearly
worse. Zeros are also judged for each tensor, against its like in the serving tower.

**Test**. `test_a_broken_export_is_held`, which failed before, and `Judgement.RowsMayTurnIfTheirViewersGainByIt`.

**Cost**. That of B35.

**What failed**. Random rows of the usual length still pass in a first generation, and among items that the serving one lacks.
After training anew they pass unless they cost a fifth of the hits. There is nothing to compare them with.

At first any gain in rank excused turned rows. On MovieTweetings a random vector ranks a rare film higher than its trained one, so 2% of
filler passed. Viewers must now also score the row higher than the mean user does.

The rule for users first held towers that had gained a feature, which moves short histories most. It now needs two towers of one form.

`test_random_rows_hold_a_first_generation` shows what is left, as an expected failure.
