# B2463: a dead backup's hold never ended if no leader lasted a day

**Found by** a model reading the code.

**How it showed**. With a new leader every five hours, the clean-up deleted nothing, and `status` did not say why.

**Cause**. Each controller counted the age of a hold from when it first saw it.

**Fix**. A hold is also as old as the store's own dates show. A wrong date can only end it early, and `backup end` then fails.

**Test**. `SweepBesideBackups.OneThatHasDiedIsGivenUpThoughNoLeaderLastsADay`.

**Cost**. None.
