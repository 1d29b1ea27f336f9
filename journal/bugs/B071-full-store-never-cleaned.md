# B71: a full store was never cleaned

**Found by** a model reading the project's records.

**How it showed**. An aborted generation's files stayed, takedowns were refused, and `status` showed no problem.

**Cause**. A sweep must store its notice before it deletes.

**Fix**. The store keeps 128 KiB of ballast, which a sweep deletes to make room for its notice. If that is not enough, the notice is empty, and
publishers take it to name every file. A clean-up that fails shows in `status`, and is tried again after a minute.

**Test**. `Sweep.CleansAStoreThatIsFull` fails without either step.

**Cost**. 128 KiB. A command of an earlier release does not wait for an empty notice.

**What failed**. Deleting without a notice would be unsafe as soon as the first deletion makes room for a publisher. A store that is over its quota by
more than the ballast, and refuses even empty objects, still needs an operator.
