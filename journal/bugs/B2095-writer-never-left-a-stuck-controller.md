# B2095: a writer with a short timeout never left a stuck controller, fixed in part (open)

**Found by** a model testing the clients.

**How it showed.** With `timeout=4` and the first of two controllers cut off from etcd, 15 of 15 uploads failed.

**Cause.** The first try took the whole timeout, and the error was raised before the writer turned to the next controller.

**Fix.** It turns first.

**What remains.** The call that met the stuck controller still fails if its timeout is under the 10 s for which a sound controller may wait, or the 30 s for `set_attributes`. So does the first call of each new writer.
Sharing the timeout among the controllers would fail slow calls that succeed now.

**Test.** `test_a_writer_leaves_a_controller_on_which_a_call_ran_out_of_time`. `test_a_call_with_a_short_timeout_gets_past_a_stuck_controller` shows the rest.

**Cost.** None.
