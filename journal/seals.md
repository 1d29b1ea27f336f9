# Proving that a tower and its items belong together

A tower passed every check with the items of an earlier checkpoint that was never published, four times of four
([B801](bugs/B801-items-of-an-unpublished-checkpoint.md)). No statistic can do better, since a broken export can equal a sound one bit for bit
([B30](bugs/B030-item-job-stops-part-way.md)). Only the processes that held the weights know, so they now write it down.

Since 0.8.0 the id is that of a checkpoint's files, and no model in memory is hashed or guarded: see [seals from files](seals-from-files.md). The tags, the steps and the ids' digest are as below.

## What is recorded

| Option | Outcome |
|---|---|
| The item job stamps the run's name | Rejected: the scheduler gives both sides the same name, whatever they then load. |
| Checksums of the finished files | Rejected: they seal a stale row as readily as a fresh one. |
| The trainer records 4,096 item vectors | Rejected: they miss one stale part in 2,000 in 13% of tries, and need a tolerance for half precision. |
| Each side hashes its weights, each row has a tag, and the driver records its input's ids | Chosen. |

Only the last was built.

**The checkpoint id ignores the tensors' names.** With names, `module.` from a distributed trainer would refuse a job that loaded the same
weights without it. Repeats are dropped, since some formats store tied weights once. The price was that two tensors which traded places kept the id, until [B2024](bugs/B2024-seal-ignores-parts-of-the-model.md).

**It may cover the item tower alone**, since a job often loads no more. The trainer's seal ties the user tower to it all the same. So the id does
not identify a model, and rows of a frozen item tower stay valid. Passing only a frozen *user* tower would prove nothing, and the helpers cannot see that.

**The helpers hash at each call, before and after.** An object that remembered the id would outlive a `load_state_dict`.
**`write_tower` takes a function that exports**, and no path: the trainer's user vectors allow 3%, which a stale file of a short warm start could meet.

**`embed` may not use other parameters.** A model trying the helpers sealed an old model's vectors through `lambda _, ids: old.item(ids)`, and they went live.
A hook on modules would miss `old.weight[ids]`, so a `TorchFunctionMode` checks the parameters of every operation, by value if they are not the model's own.
It cannot see into compiled code, nor plain tensors and arrays. At first a trainer passed the item tower as its whole model, which left the user tower's dropout on. Hence `item_model`.

**Steps are part of the key.** Checking, transforming and tagging again under the same key would let a centring job die halfway, with every tag valid.
A step is only a name, so two runs of it with different means are not told apart.

**-0 is hashed as 0.** In Spark 4.3, `dropDuplicates` turned all 100,000 negative zeros of a test table into 0. That table also
went through `repartition` and a dynamic overwrite, and its seal held. The manual's Java gave the manual's test values.

**Half a seal is refused even with `--unsealed`.** A sealed tower beside unsealed items is just what the last export before sealing leaves if the item
job is late. The price is that a pipeline must begin to seal both halves in the same run.

**The ids' digest is a sum of SplitMix64.** It is a bijection, so one swapped id always shows, and numpy seals 2M ids in 0.06 s.

## Cost

`index build` of 2M items of 128 dimensions, on three cores of a Xeon whose other cores were all busy. Runs alternated. These are medians, with ranges.

| Input | Runs | Unsealed, s | Sealed, s | More time | More CPU |
|---|---|---|---|---|---|
| float32 `.npy` | 7 | 4.96 (4.32 to 6.97) | 5.66 (4.57 to 7.08) | 14% | 20% |
| float16 Parquet in 64 parts | 5 | 5.97 (5.02 to 7.01) | 7.19 (6.97 to 8.32) | 20% | 15% |
| `.npy`, with OpenSSL kept from the SHA instructions | 5 | 6.09 (5.11 to 6.98) | 7.62 (6.76 to 8.77) | 25% | 50% |

A row is ten blocks of SHA-256, which this machine hashes at 1.2 GB/s: 0.55 µs of the 0.85 that a tag costs. Tags are checked in the builder's
first pass, so the file is read no more often. XXH3 would cost far less, but neither Python's nor Java's standard library has it, and the format has to be
writable there. The helpers take 1.7 µs to tag a row, and 0.9 s for each GB of weights.

A later build had three Zen 5 cores of a busy machine, and seven alternating runs for each row:

| Input | Unsealed, s | Sealed, s | More time | More CPU |
|---|---|---|---|---|
| float32 `.npy` | 4.46 (3.54 to 4.86) | 4.72 (4.05 to 5.66) | 6% | 13% |
| The same again | 4.32 (3.67 to 4.47) | 4.67 (4.48 to 5.16) | 8% | 8% |
| float32 Parquet in 64 parts | 5.17 (4.87 to 5.56) | 5.58 (5.26 to 6.41) | 8% | 11% |

## What went

With a seal, nothing is guessed from the names of Parquet parts. For unsealed ones, the rules for workers' series, dates and labels went, as did the reading
of committers' lists and the age of `_SUCCESS`. One rule for gaps is left, since 0.5.0 refused a missing middle part. Its first form read only a name's first number, and missed parts named after a date.

## A wrong guess

With Adam and an L2 penalty, a repaired pair was held for quality, and we took that for a false alarm. PyTorch gave the same hit rates as `publish`, 94.7% and
85.6%: the test's trainer began each hour with a new optimiser, and did get worse. With the optimiser's state in the checkpoint it reached 97.3%, and passed.
