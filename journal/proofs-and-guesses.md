# Proofs refuse, and statistics only hold

## The problem

Release 0.5.0 had 2,254 lines that guessed whether a tower and its items came from one checkpoint. They passed the vectors of an unpublished
checkpoint four times of four, and they stopped sound exports. We reproduced one such stop with 500,000 Gaussian items, whose users' own items win
70% of the time: it was held for "vectors like random ones from about row 176 to row 499940".

A seal now proves the pair. This entry is about what `publish` does around it.

## Unsealed exports

| Option | Verdict |
|---|---|
| Admit them with a notice for one release | Turned down. The default would still serve wrong pairs. |
| Refuse them, and delete every guess | Turned down. Pipelines will set `GENPIN_UNSEALED=1` on the day of the upgrade, and would lose the checks for a late or dead item job. |
| Refuse them, and keep the guesses that catch common mistakes behind `GuessAtUnsealedPair` | Chosen |

The guesses at a wrong pair still refuse, though they are statistics. A held pair is stored, which binds the run's name to the wrong vectors.

These were deleted in 0.6.0. Their code is in commit 769a8c3, under `src/commands/publish`.

| Guess | Why it went |
|---|---|
| Rows like random ones, or all alike | It held catalogs with little structure (B803) and rare items (B523). |
| Old rows under a common shift or factor | It refused rows that had only decayed (B529). |
| Luck of an unrelated pair, and a higher bar for small samples | It could refuse a sound pair under 75%, and did not work under 32 dimensions (B361). |
| Turned users, zeros in one small tensor, and sketches of the tower's rows | They caught rare mistakes, which a seal's digests prove. |
| Names of runs from before 0.3.0 | The guess at a late tower covers the one that serves. |

Every upgraded pipeline starts unsealed, so 0.7.0 has most of them again, narrowed to pass the sound exports above: filler ([B31](bugs/B031-unwritten-rows-not-zeros.md)),
common moves ([B529](bugs/B529-centred-export-of-two-runs.md)), luck ([B361](bugs/B361-unrelated-pair-passes.md)), turned users and zeros in one tensor. The sketches of the tower's rows, the old names and most guesses at Parquet parts stay out.

A run that never served frees its vectors if a tower could have caused its hold. That is now a stored field, where a message was searched for
the word "tower". It ends B528, and lets an unsealed late item job pass after a run that was held for its hits: the two cannot be told apart.

## Turned rows

Rows that point elsewhere after a warm start were held unless their viewers clearly gained, which held newly trained items (B764). But only this guess
stops shuffled ids. `experiments/pairing/mistakes.py` trains four PyTorch chains of four runs, with a growing catalog: AdamW and SparseAdam on KuaiRec, and Adam with an
L2 penalty and a normalised item tower on MovieTweetings. It shuffles the ids of five different sixteenths of each.

| Turned rows are held | Shuffles stopped |
|---|---|
| Unless their viewers gain (0.5.0) | 14 of 20 |
| If their viewers clearly lose | 12 of 20 |
| Or if other ids have the old vectors of half of them | 16 of 20, but not those two |
| **Or of a sixth of them** | 20 of 20 |

We first thought that viewers would be enough, but rare items have too few. A half failed because 291 rows had turned in sound training, beside 330 shuffled ones.
In that run a sound turned row's best match was a cosine of 0.77, and most shuffled ones' over 0.99. The sixth was chosen on these chains, so 20 of 20 flatters it.
Every version passed all 16 sound runs, and stopped all 24 other mistakes: late items, a late tower, half old rows, half zeros, half a file and an eighth lost.
On two chains that were not used to choose it, L2 on KuaiRec and SparseAdam on MovieTweetings, it stopped 9 shuffles of 10, where 0.5.0 stopped 8 of those. All 8 sound runs passed.

## Knowing a model again

A digest of the graph and its ports told a rolled-back model once its files were gone. Any change that moved no vector hid it (B806).

| Option | Verdict |
|---|---|
| Leave padding out of the digest where it has no effect | Not built. It mends one flag, and not a second `Neg`, another opset or a renamed input. |
| The seal's checkpoint id and tower digest | Not enough. The digest covers the run's name, and the id may cover only a frozen item tower. |
| **Keep the weights' digests and ten made-up answers in the run's record** | Chosen. The items are the same if the seals are equal, or by the sketch. |

It also replaces loading earlier towers from the store. A repair that changes no weight, no input and none of those answers is now held as the rolled-back model, and needs `accept`.
So is a repair of the item job that keeps the checkpoint and the steps. A record from before 0.6.0 has no answers, so once its manifest is gone its vectors alone speak, unless a good run has them too.

## Unseen requests

Histories double in length up to 10,000 views. We meant to refuse every failure, but attention with a free length always runs out of memory there, and time depends on the
publisher's machine. So a tower's refusal now has a type, and running out is only reported.

Nothing in a graph says whether a table of 24 rows is for hours or for users. Refusing every look-up that can overrun would refuse sound towers with an hour or a length as a feature.
So only features with over 64 values are tried, and `--bounded-feature` overrules that. The 64 is a judgement: it lies above minutes and weeks. We did not go by
values that occur once, because a trainer's rows repeat each user.

## Cost

Three alternating dry runs of an unsealed reference export of 300,000 items took 6.2, 5.8 and 5.8 s of CPU, against 7.9, 7.0 and 6.7 s for 0.5.0, on four cores of a busy machine.
That includes the other changes of the time. Counting added and removed items holds 8 bytes for each id of both catalogs.
