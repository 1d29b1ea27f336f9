# B2710: the local S3 store lost confirmed changes in a power cut

**Found by** a model that cut the power under clusters of 0.7.0, by copying a disk's image while all processes were frozen.

**How it showed.** With `cluster up --store s3`, a confirmed takedown was gone from the store afterwards, and the gateways refused requests.

**Cause.** SeaweedFS answers a write from the page cache. The manual named it as the tested server, and did not ask for durable writes.

**Options.** We expected a flag, and `weed server` 4.18 has none. Only the last of these was built.

| Option | Verdict |
|---|---|
| `fs.configure -fsync` | By SeaweedFS's pull request 10906, its S3 gateway ignored that rule until that change. It also covers only the volumes, and the filer's LevelDB store writes without syncing. |
| A warning | It prevents nothing. It remains for file systems without the flag below. |
| genpin calls `syncfs` after each write to this store | Every process would need the server's path, and would wait for all other writes to that disk. |
| **`up` sets the flag of `chattr +S` on the server's directory** | The kernel then syncs each write and each new name, in volumes, indexes and LevelDB alike. It needs no privilege. New files inherit it, and each start sets it on those of an earlier release. |

**Cost.** Median time of a PUT, in two alternating runs on a crowded machine with ext4:

| | 200 bytes, of 60 | 32 MiB, of 3 |
|---|---|---|
| 0.7.0 | 13 and 16 ms | 0.85 and 1.01 s |
| With the flag | 48 and 40 ms | 0.72 and 1.21 s |

**Tests.** The same power cut loses the takedown with 0.7.0, and nothing with the fix. It needs a loop device, so the suite has `test_the_s3_store_syncs_every_write_or_says_that_it_cannot`, which checks the flag of every file. Only ext4 was tried.
