# B2404: after a reshard, replicas that were merely late counted as having no copy

**Found by** a record of clients under faults, made by a model that had not written the code.

**How it showed.** After a cutover of `default` to another number of shards, a second model's request was partial when its replicas were 40 ms late.

**Cause.** Until a replica had said what it held, a gateway presumed that it had only generations after the listed one. Another model's id can be lower.

**Fix.** It presumes that a replica has its assigned shards of any generation.

**Test.** `ScatterTest.SoIsAnEarlierOneAsOfAnotherModel` fails without the fix.

**Cost.** A wrong guess costs one frame.
