# B950: a full etcd lingered in `status` as a fault of the store's clean-up

**Found** by `test_a_full_etcd_is_named_and_not_taken_for_a_dead_one`, which failed in one of 14 runs on a busy machine.

**Cause.** The clean-up also writes the list of rollback targets to etcd. If etcd filled up just then, its refusal became the clean-up's
lasting problem, and stayed for up to a minute after etcd was mended.

**Fix.** Only a fault of the store is that problem. etcd's alarm shows by itself, for as long as it lasts. The clean-up is tried again as before.
Letting the test wait for the text to go would have hidden a stale message.
