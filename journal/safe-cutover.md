# When a cutover is safe

## The problem

At 5724c97 "safe" meant verified files, half of each shard, and a cost that fitted the present rate. Each of these
was then seen on a real cluster:

| Case | At 5724c97 | Now |
|---|---|---|
| A tower with attention, sampled on 20 views a user, while one live user in 20 has 2,000 | Acknowledged, and 64% of requests refused | Held: 2,354 µs a request instead of 53, so 13.3 cores of 4. All 323,384 requests complete. |
| A gateway under a quota of one core, and a tower of 1.5 ms at 1,300 requests/s | The host's cores were counted, and it went live | Held: 2.7 cores of 1.0 |
| One replica dead, one with a broken disk, and the third dies after the commit | Every answer partial | No commit, and no partial answer |
| A rollback of 400,000 items on two replicas that share a core with a busy loop, with over half of the requests refused | Not ready after 90 s | 8.8 s |

These are single runs on a machine that was busy with other work. The options below were weighed, and only the chosen
ones were built.

## The trial

- **What it measures.** The obvious figure is the mirrored requests' latency. But that is latency at the present load, on a
  machine that may be busy with anything, and the question is about the peak. So the gateway runs the same requests through
  both towers and takes CPU time, alone and in a batch, and the controller scales that. The whole path runs only to find refusals.
- **Why the queue counts.** The tower's p99 misses a kind of request that is 0.5% of the traffic and takes 100 ms,
  and at 1,000 requests/s its mean fits on a core. Yet half of all requests then wait behind one. We first replayed the trial's times
  as Poisson arrivals. Near full cores that turned any difference into a long wait, so a formula replaced it, taken at no more than 70% load.
- **A reservoir and a batch** every 250 ms, in place of every hundredth request. A fixed share is nothing by night and too much by
  day, and a query alone costs a replica nearly what a batch does.
- **A second path** in the gateway, in place of a flag on each request. The flag would have reached admission, the audit and every metric.
- **A gateway that dies** in the trial may have met a fatal request, or a power cut. Holding at once would turn each unlucky kill into
  a page, and going on would kill them all in turn. So there is one more attempt, and never on the last other gateway.
- **Who is asked.** We first asked the busiest gateway with a live status, and waited for every serving gateway that had not failed.
  Two older fault tests then hung: one gateway had been cut off a moment before and was blamed on the model, and one could write to etcd but not read.
  Now a gateway must echo the record's new epoch to be asked, and must have heard of the generation to be waited for.

**Rollbacks** had no trial, and one to a tower that needed a feature which clients had stopped sending refused every request. The whole trial
would not fit in a rollback's 15 s: it has two stages, and times a serving tower whose slowness may be the reason for the rollback. So all gateways
run only the older tower, for a second, and the controller waits at most 3 s for them. At 300 requests/s a rollback then took 7.8 and 8.1 s.

It cannot see a kind of request that is much rarer than 1 in 256 for each gateway, or a search that is dearer on live queries than on the sample.

## Holds

The old hold was worked out afresh from the present rate, so it ended at night. A flag that only an operator clears would ignore new
machines. Asking again when cores change would ask the gateways that were just restarted with more cores, and have forgotten
their trial. So the record keeps the *evidence*, the peak and the trial's times, and the verdict is always computed from that and today's cores.

The peak is one figure an hour in etcd. A peak kept by each gateway would be lost at a restart, and their sum counts traffic twice after it has moved.

**Noise.** 0.2.0 compared the CPU times of two publishes, and held the serving files for costing "228 µs instead of 124", at a peak that
12 s of mostly refused requests had set. A wider tolerance would have hidden real doublings, so the scan is counted. Two generations of
200,000 items, one published under overload, were timed at 100 and 132 µs and counted at 72,496 and 72,821. A tower's work is not counted. The trial takes
the least of two turns for each, and the margins of 1.5 there and 5 between publishers are judgement: 1.8 seen from load, on machines that differ twofold.
The peak is the median second of a minute, and counts answers alone.

**Accepting.** One flag used to skip every hold and the trial, for whatever was staged. Naming the generation is not enough, since a wait for
copies can turn into a failed trial while the operator types. So the record has the objections that were shown, and how often they changed.

## Priority

`SCHED_IDLE` has a weight of 3 against 1,024, and a thread without privileges cannot leave it. Choosing it only while cores were idle left a step
that began just before a surge crawling: a rollback waited 150 s behind one. It now takes 15.2 s, with or without a superseded load.

Fourteen threads that wake for 1 ms of work and fill 4.5 of 7 cores, in single runs of 3 s:

| Beside them | p99 ms | p99.9 ms |
|---|---|---|
| Nothing | 2.1 | 2.9 |
| 7 threads at `SCHED_IDLE`, as before | 2.2 | 6.4 |
| 7 at nice 10 | 5.6 | 8.2 |
| 1 at nice 10 (chosen: a third of the idle cores) | 2.4 | 2.9 |

We expected turns of 10 ms to let waking threads in sooner. With one thread they changed nothing.

A loading thread also holds up others. In 0.2.0, 168 requests once timed out within a second in the etcd outage test, which ends with a
rollout. That did not recur in 25 outages on crowded cores. But with a cluster and two busy loops on one core, a replica's threads waited in `mprotect`
for the kernel's lock on the address space while an idle-priority loader waited for the core, once for over 4 s. Such a wait in a gateway would
explain the timeouts, though we saw none there. At nice 10 the longest such wait was 0.25 s, and 35 rollouts failed none of 173,000 requests.

## Damage on the disk

Answers come from memory, so the disk's copy matters only to peers, restarts and rollbacks. Comparing size, time and inode every 3 s costs
two or three system calls and finds what people and programs do to a file. What a disk does is found by a peer's checksum, or by an hourly
reading, which the page cache may satisfy. `inotify` would add a mechanism and find no more.
