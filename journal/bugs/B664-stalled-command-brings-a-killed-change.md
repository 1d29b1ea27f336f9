# B664: a takedown command that stood still put a killed one's change in force, fixed in part (open)

**Found by** a model testing the operator's tools.

**How it showed**. A `takedown remove` was killed just as an `add` had seen it alive, and the `add` was then stopped for 8 s. `takedown list` still had the item after 7.5 s,
which the runbook calls final. Then the `add` went on, and the item was served again.

**Cause**. `Bind` judged the other commands, read the store and the record, and wrote, however long that had taken.

**Fix**. If the judgement is over 0.2 s old when the write is ready, it looks again, and starts over if another command has fallen silent.

**Test**. `TakedownTest.NorWithOneThatStoodStillAfterItSawThemAlive` failed before. `AWriteThatIsHeldUpStillBringsAKilledChange` is an expected failure.

**Cost**. One more read of etcd for a slow command that carries others' changes.

**What failed**. A stall of the write itself remains. Only etcd could stop that, by a condition on the others' keys. But those change every 2 s, so in a burst the write would seldom succeed, and a
transaction takes only 128. A key of the writer's own under a short lease would bound the delay, and was not tried.
