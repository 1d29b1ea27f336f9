# Loading and publishing when no core is idle

Loaders and `publish` took a third of the idle cores. Once replicas scanned without rests, any load left none idle: at 2,000 requests/s, with a p99
of 10 ms, a replica's cores scanned 92% of the time. Holds, `status` and alerts do not read idle time, so only these two had to change.

The figures are single runs on a few cores of a busy 32-core machine.

## Loading

A loader gets a quarter of the cores, rounded up, at nice 10. Scan threads yield after each slice, so it gets far more than the tenth of a core that its weight promises.

One replica on four cores, with 4 shards of 500,000 items, at 2,000 requests/s:

| | Staging to commit, s | p99 in windows of 4 s, ms |
|---|---|---|
| Before the rollout | | 9.5 to 10.9, and 14 to 15 in a second run |
| Fetching from a directory and loading, on one thread | 8.4, and 13.4 | 10 to 14, and 16 to 19 |

## Rollbacks

A rollback loaded at full priority, and cost every node its tail. But a bad model may be overloading the cluster, and then nothing matters more.
No node can tell that alone: a replica is always busy, and does not see what gateways refuse. So the controller decides. While under 1% of requests are
refused or partial and p99 is within 40 ms, it tells the nodes that this rollback may yield. Without that word it is urgent, as when no controller runs.

Our first version gained nothing. The first load began before the word came, its delay took p99 over 40 ms, and that kept the rest urgent.
Now a node verifies all its files before it loads any, which gives the controller the time.

| In the same setup | To acknowledgement, s | Worst p99 while loading, ms |
|---|---|---|
| At full priority | 13.8 | 122 |
| In the background | 14.5 | 17 |

With 30,000 requests/s offered to two cores, which refused five in six, six rollbacks took 9.9 to 13.3 s before and 10.1 to 11.9 s after.

## Publishing

An upload at 40M items had once run at 70 MB/s. `publish` looked at the machine once, for 200 ms. If over 15% of it was busy, the whole run got a third of the
idle cores, uploads included. One thread uploads about 60 MB/s, since it hashes, sends and waits in turn.

Now each step looks again, does not count work of low priority such as its own, and leaves a core idle for each that others use. It keeps a quarter at least.
Uploads get four threads for each of those, up to 16. The sketch and the look-ups of items, which walked the catalog on one core, go by shard.

8M items (4.5 GB) on six cores, which SeaweedFS shared. Seconds, before → after:

| | Nothing else running | One core kept busy |
|---|---|---|
| Checksums | 1.2 → 1.1 | 2.5 → 2.7 |
| Checking the pair | 3.3 → 1.6 | 4.3 → 1.9 |
| Upload | 17.9 → 18.9 | 37.4 → 17.8 |
| Start to staging | 27 → 26 | 49 → 26 |

**The store is the limit now.** For one upload SeaweedFS took 69 s of CPU, or 15 s a GB, and all of `publish` took 36 s. A quarter of that is SHA-256, and a quarter the MD5 that S3 asks for.

Not done:

- **Hashing once.** The checksums are a twentieth of the time. The first pass lets a dry run find damage, and the second stops a file that changed since.
- **Uploading during the checks.** It could gain the 7 s of checks at most, and a refused pair would leave its files in the store. It would gain more for an index that is not cached.
- **Shorter waits.** The 6.5 s from commit to acknowledgement is the life of the gateways' permits, which safety needs.
