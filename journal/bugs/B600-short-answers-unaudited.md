# B600: answers for a `count` under 200 were never audited

**Found by** a model checking the docs against the program.

**How it showed.** After 1,200 requests for 100 items, `genpin_audited_total` was 0, so `GenpinLowRecall` could not fire.

**Cause.** The audit skipped them, from when the floor held for them only on average. It now holds for every `count`.

**Fix.** They are audited as any other.

**Test.** `test_short_answers_are_audited`, which failed before.

**Cost.** Such a cluster now spends the audit's 2% of its replicas' CPU.
