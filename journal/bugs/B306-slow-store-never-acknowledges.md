# B306: on a slow store no takedown was ever acknowledged

**Found by** a model testing the fixes to the store.

**How it showed**. With 2 s for each call, a takedown still waited after 150 s, and the controllers handed the lead to and fro. 0.4.0 took 52 s.

**Cause**. Two fixes met. One put a deadline of 10 s around a whole step of the rollout, and others added checks of the store to that step.

**Fix**. Each call has the deadline (`DutyStore`), and an answer counts as progress unless the duty's last outcome was a failure. The roster's duty
had the same fault.

**Test**. `DutyStore.AnAnswerKeepsALongStepFitUnlessTheLastOneFailed` fails if an answer does not count.

**Cost**. None.
