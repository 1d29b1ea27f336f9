# B2530: CI's record excused every planted error that its checker missed

**Found by** a model reviewing the tests.

**How it showed.** CI ran the record with `--may-miss`, so a check that had stopped working failed nothing.
Without the flag, CI's seed exited 2 on a sound cluster: it missed "an arm lacks a fifth of its keys" and "a cutover without a shard".

**Cause.** An error counted as planted if it changed the record at all. But 1,200 keys are too few to tell 24% from 30% by five deviations, and `status` had not watched any cutover closely enough.

**Fix.** The flag is gone, and any miss fails the run. Each error is planted only where the record can prove it: enough keys, a key that two gateways met, a watched cutover, an error well beyond rounding.
A new error, "an arm lacks half of its keys", tries the check of shares in a short record. Generations with `--exact` or `--batch-users` now supply victims too, since one record had hardly any others.

**Test.** The record in `./dev test --record`. With a check taken out, `judge.py` exits 2.

**Cost.** A short record has no place for some errors, and lists them.
