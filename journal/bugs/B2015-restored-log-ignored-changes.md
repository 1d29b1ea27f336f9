# B2015: a restored cluster confirmed additions and changes, and ignored them

**Found by** a model testing the operator's tools.

**How it showed.** A copy had the item log up to position 1, and a generation that was built with `--position 10`. After the restore, `items add` printed 2, and no replica served the item.

**Cause.** The restored log used its positions again, and a replica skips all up to its index's.

**Fix.** The leader takes no change before the log has reached the highest position in any stored manifest. It skips there with two empty entries.
Readers and other writers look only at the next number, so the first entry has that number, and announces the second. Padding every position could have taken 108,000 entries.

If 0.6.0 has confirmed changes since the last `recover`, and the log is still behind, the leader appends them again, in order.
Once 0.6.0 has taken the log past the generation's position, or after a further loss of etcd, nothing tells them from what the export left out on purpose. They must then be repeated.

**Tests.** `test_a_restored_log_goes_on_after_all_that_refers_to_it`, the last two of `item_repair_test.cc`, and `item_loss_simulation_test.cc`.

**Cost.** A leader reads each stored manifest once.
