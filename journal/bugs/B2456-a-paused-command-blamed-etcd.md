# B2456: a command that had stood still failed with "etcd is away"

**Found by** a model running the tests.

**How it showed.** `test_an_export_is_compared_again_if_another_goes_live_during_its_publish` failed twice in three runs on crowded cores: its paused `publish` was refused.

**Cause.** A pause in the middle of a read used up the call's 10 s, so its one failed attempt was its last.

**Fix.** Time by which an attempt overruns its own limit extends a read's deadline. Writes and renewals keep theirs.

**Test.** `test_a_command_that_stood_still_does_not_blame_etcd`, which failed before.

**Cost.** None.
