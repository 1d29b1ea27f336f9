# B2803: Finishing a checkpoint again changed its id

**Found by** a model trying careless uses of seals on a running cluster.

**How it showed.** A retried job finished the same weights with another sample, and the live run's uploads were then refused.

**Cause.** The sample is among the files that make the id, and it was written anew.

**Fix.** If the files and the code are as they were finished, and the model gives the recorded vectors, nothing is written.

**Test.** `test_finishing_again_with_another_sample_keeps_the_id`.

**Cost.** Finishing again with changed files reads them once more.
