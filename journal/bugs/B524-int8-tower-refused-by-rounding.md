# B524: a sound int8 tower was refused now and then for depending on its neighbours

**Found by** a model testing the clients and connectors.

**How it showed**. A tower from `quantize_static` was refused with 1 of 12 samples, though `--batch-users` was not given. Also in 0.4.0.

**Cause**. A batch rounds otherwise, which tips a quantised value over for about 1 user in 4,000. All 256 probes had to agree.

**Fix**. That check, which looks for a graph that was exported for training, lets 1 probe in 32 differ. With `--batch-users` every sample user must still agree.

**Test**. `test_a_batch_may_round_a_rare_user_otherwise_if_none_is_served_in_one`, which failed before. It imitates the rounding, which depends on the CPU.

**Cost**. A graph that mixes so few users passes without `--batch-users`. Gateways then run each user alone.

**What failed**. Nothing.
