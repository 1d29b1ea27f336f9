# One run's whole export

Since 0.6.0 these comparisons apply only to unsealed exports, and [some are deleted](proofs-and-guesses.md).

## The problem

Three exports passed every check and served wrong answers:

- The item job was late, so a warm-started tower came with the previous run's vectors under the new name. Such a pair passes the [pairing check](pairing-check.md).
- Training saved its next checkpoint over the vectors while `index build` read them.
- A job that filled a memory-mapped `.npy` died at 80%. The [quality hold](answer-quality.md) needs a quarter of the hits to go, and a serving generation.

## A late job

[B28](bugs/B028-sparse-training-hides-new-tower.md) and [B30](bugs/B030-item-job-stops-part-way.md) have since changed how towers and vectors are compared.

The store has each run's [sketch](run-names.md), with hashes of up to 4,096 items. `publish` compares the new one with those of the runs that still have a claim,
and runs the new tower on the known answers in their manifests.

| Question | Chosen | Turned down |
|---|---|---|
| Is the tower new? | It misses over half of that run's known answers by 0.001. | File digests: the run's name is in the file, so every tower is new. So is one with a feature that does nothing yet. |
| Are the vectors old? | 99.5% of the sampled ids in both catalogs are unchanged, but for rounding. | Equal sketches: one more item hides it. A lower share: training leaves unwatched rows as they were. |
| Which runs? | Those with claims, which are at least the last 16 generations | All records: they are never deleted, and grow by 360 MB a year. |
| What happens? | `publish` refuses, and a flag says that the half is frozen. | A hold by the controller. It stores the pair first, which binds the new name to the wrong vectors, so the right ones would be refused when they arrive. Older controllers and `--accept-cost` would also skip it. |

The mirror case is refused too: a tower that has served, with over half of its vectors changed. A run that never served does not count, since
the next publish may be its repair. Two of our own tests published one tower with scaled vectors, and now give the flag.

The first version compared hashes, and a review got old vectors past it in two ways:

- **Recast to float16.** Each sampled item now also has its sum under fixed random signs, and the rounding to allow for: one step of the narrowest type
  that its bits fit, and at least 2⁻¹⁶ of its length. One tolerance wide enough for bfloat16 would take a float32 step of 0.3% for no training at all.
  This adds 32 kB to a sketch. A run that 0.3 recorded is still compared by hashes.
- **1% of the rows rewritten.** No share of the catalog tells that from sparse training, but training moves the rows that people watch. So 90% is enough if 90% of the
  sample users' newest views are unchanged too, and the tower gives none of that run's known answers. It needs 16 such items in the sketch, and stores none of them.
  A lower share would refuse sound hourly training whose sample is some days old. Both shares are judgements.

`publish` only prints any other share of old rows, from 5%.

## Files that change

| Option | Verdict |
|---|---|
| Copy the input first | Not built. It is 20 GB more at 40M items, and the copy can be torn too. |
| Inode, size and time | Catches `numpy.save`, and Parquet parts that are replaced, added or removed. A write to a mapped page that is already dirty changes no time. |
| A hash of each 16 MiB, compared between the build's three passes | Catches that, but not ids or Parquet, which are read once. |
| **Both** | Chosen. The `.npy` of vectors is stamped through its descriptor, so a rename over it leaves a sound build alone. |

## Unwritten rows

`index build` counts the zero rows, and those in stretches of 32, which only it can see: shards lose the input's order. The controller holds a
generation whose counts grew past the [limits](../docs/reference/holds.md). Those are judgements, not measurements: 3% is one dead worker in 32, and a stretch is a job that stopped.

A refusal by the build would need a flag that a team with cold items gives for ever, and which then hides a dead job. Against the serving generation, they accept once.

A review found the same fault in two more places, and both went live: the last fifth of a tower's table, and that of a file in Fortran order, which is
the last columns of every row. So `publish` counts the tower's rows of zeros, or its pages where a row is under 32 bytes or over 4 KiB. For a file in Fortran order,
the build counts stretches of 128 zeros down a column. It does not for other files, where a dead unit of a ReLU would be the likelier cause.
A tower's limit was first that of stretches, 1,000 rows. But the reference tower for 40M items has 20,064 spare rows, or 0.5%, so it is 3% of the whole tower.
A small table in a large tower, and filler other than zeros, are left to the quality hold.

## Cost

`perf` sampled one `index build` of the reference export, 2M items of 128 dimensions, on 4 cores of a busy machine. It took 4.2 s, and 6.7 s of CPU.
The checks run inside passes that it already made, on all cores, and grow in proportion to the items.

| Check | Cost by itself |
|---|---|
| Hashing three passes with `absl::HashOf` | 0.22 s of CPU, or 3% |
| The same with CRC32C, our first choice. The packaged Abseil computes it from tables. | 1.05 s of CPU |
| Counting zero rows | Under 0.11 s of CPU, which is all of the sampling pass's own work |
| Stamps | 1 ms |
| `publish`, comparing with 16 earlier runs in a directory store | 0.16 s under `strace`, for 116 opens and 128 runs of a small tower |

The last was timed at 10,000 items. It reads no vector, since `publish` already made the sketch, so 2M or 40M cost the same.
