# B2095: a writer with a short timeout never left a stuck controller

**Found by** a model testing the clients.

**How it showed.** With `timeout=4` and the first of two controllers cut off from etcd, 15 of 15 uploads failed.

**Cause.** The first try took the whole timeout, and the error was raised before the writer turned to the next controller.

**Fix.** It turns first. The call that met the stuck controller still fails if its timeout is under the 10 s for which a sound controller may wait.

**Test.** `test_a_writer_leaves_a_controller_on_which_a_call_ran_out_of_time`.

**Cost.** None.
