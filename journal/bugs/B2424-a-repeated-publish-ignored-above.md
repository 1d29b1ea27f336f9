# B2424: `publish --above N --if-serving M` exited 0 with an id below N

**Found by** a model checking a record against the promises.

**How it showed.** The operator repeated a pipeline's command with `--above 1000`. It was taken for a retry.

**Cause.** The fix of B2026 was made in `rollback` alone.

**Fix.** The test for a retry that both commands share requires an id above N. So this one is refused for its `--if-serving`.

**Test.** `test_a_publish_that_is_repeated_with_above_is_no_retry`, which failed before.

**Cost.** None.
