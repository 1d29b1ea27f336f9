# B104: a silent shard under load took a gateway past its limit

**Found by** a model testing under stress.

**How it showed.** With two generations in 456 of 512 MiB, an overload and a paused replica, a gateway reached 567 to 593 MiB. A lowered
limit did not reach the clients' budget.

**Cause.** The check before a load kept 32 MiB for requests, and nothing held them to that. The window grew without regard to bytes, and the
clients' budget was fixed at the start.

**Fix.** The keeper works out what the generations leave, with any that is on its way in. Ten times a second the gateway shares that among
the runs, the windows and the clients' budget. A replica's waiting scans now also make way for a load. A limit or a use that cannot be read
is no longer taken for none.

**Test.** `Admission.ASilentShardWidensTheWindowOnlyAsFarAsThereIsMemory`, which fails without the window's limit (100,000 in flight, not 3,000), and the test of [B103](B103-past-overload.md).

**Cost.** With little memory to spare, a gateway refuses requests that it would have answered in part after the wait for a silent shard.
