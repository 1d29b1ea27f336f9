# B92: a retired tower's heap stayed counted, so no third generation loaded

**Found by** two models, testing under stress and the request path.

**How it showed.** With a dense tower and room for two generations, the second cutover or a rollback waited for ever: 258 MiB were in use
where one generation takes 160.

**Cause.** The tower's host dropped the runtime and never trimmed its heap. The load ran on a thread, and so in an arena whose top cannot be
trimmed from outside.

**Fix.** The host has one arena and a fixed threshold for `mmap`, and trims after each load and unload. Before a load is refused for memory,
the spare host and idle runners are ended.

**Test.** `test_two_hosts_take_turns_and_an_unloaded_tower_does_not_count[dense]` in `tests/test_tower_life_cycle.py`, which failed before.
In a soak of 10 publishes and 90 rollbacks at 40 requests/s (1026311), with 79 MB of dense weights and a gateway's limit of 449 MiB, none waited for
memory, its processes peaked at 376 MiB, and all 55,650 requests were complete.

**Cost.** A dense tower's memory is given back to the kernel when it is unloaded.
