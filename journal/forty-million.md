# 200,000 requests/s with the tallied scan

[The earlier runs](two-hundred-thousand.md) missed at 2M items by one window, and at 40M by far. The scan has since become 1.9 times cheaper at 40M.

## The questions

One machine of 32 cores holds one copy of 40M items, and has no network. So it cannot tell us these.

1. **Does a quarter of the cluster carry a quarter of the load within 40 ms, at which row width, and what limits it?** The smallest true slice is 48 replicas of eight cores,
   which is three copies in rows of 16, with ten gateways, at 50,000 requests/s. Each replica and each gateway then has the queries, passes and frames that it would have in the whole.
   It has fewer copies to choose from, so it should err on the bad side. We expect a p99 of 25 to 40 ms, since replicas that only spun for 1.5 and 2.5 ms a query gave 19 and 28 ms on quiet hosts, and 34 and 51 on busy ones.
2. **How long does a `publish` of 40M items take** with [the index stored by its build](large-publish.md), and does loading it show in p99?
3. **Are 200,000 requests/s over 2M items sustained** on 256 replica cores, and on 128?

Exports, indexes and the store are made ready on nine machines before the others start.

## The first series

Every machine turned out to be Zen 4, where the earlier runs had Zen 5. `publish` timed the scan at 3.8 ms there, against 2.0 on our own Zen 5. Their hosts were crowded too.
A TCP round trip took 1.9 ms at the median and 5 at p99 when idle, and 2.1 and 11 under load. 1% of replies were 100 ms late. All trials are single.

### The slice: 40M items, seed 4417093

16 sets of three, and ten gateways. Trials of 6 to 10 s, unless the row says otherwise.

| Commit, and change | Offered | Refused | p50, p99 in ms | A frame in its replica, and a round: mean ms | Stolen: replicas, gateways |
|---|---|---|---|---|---|
| ba42156 | 12,500 | 0 | 22, 51 | 3.8, 16 | 9%, 14% |
| | 25,000 | 0 | 26, 63 | 4.3, 18 | 7%, 10% |
| | 25,000 | 0 | 28, 80 | 4.7, 21 | 9%, 15% |
| | 50,000 | 15% | 58, 230 | 8.6, 47 | 8%, 10% |
| For 170 s, with a `publish` | 25,000 | 0 | 26, 76 | 4.5, 19 | 8%, 12% |
| Scan threads at `SCHED_IDLE` | 25,000 | 0 | 30, 81 | 5.7, 25 | 9%, 9% |
| dab8ebc, with the 14 most stolen replicas and six gateways replaced | 25,000 | 0 | 26, 65 | 4.7, 22 | 8%, 14% |
| | 37,500 | 0 | 47, 122 | 7.7, 42 | 8%, 11% |
| | 50,000 | 19% | 46, 134 | 7.7, 40 | 8%, 11% |
| The same, with idle cores polling for 20 ms in place of halting | 25,000 | 0 | 26, 56 | 3.9, 20 | 4%, 12% |
| | 50,000 | 0.01% | 47, 103 | 6.9, 37 | 5%, 13% |

**On these machines the slice keeps 40 ms at no rate that we tried,** so it does not call for the whole cluster. 2,000 answers of the long run were checked by brute force, and the worst had a recall of 0.99.

- **A round takes four times as long as a frame's scan.** It waits for the slowest of 16, and 8% of frames are overdue. In the slowest 1% at 25,000/s, the hedge that answered left after 17 to 30 ms.
- **Stolen time moves.** We took it for a trait of a machine, and replaced the worst. Minutes later the share was the same, and the worst machine was one that had been among the best. It also rises on a machine that gets less work, and halved when cores did not halt,
  so much of it is the wait to be woken. We went back to the machines' default all the same, since polling spends a shared host's cores. A trial with spinning processes in its place was void: they took half of the CPU.
- **Three copies are a worse slice than we thought.** At 50,000/s about half of the replicas still took under 6 ms a frame, while sets with one sick member were overloaded. One sound replica carried about 24,000 queries/s at 4.7 ms, where its share is 16,700.
  Twelve copies would pool that slack. So the refusals overstate the whole cluster's, but the latency at low rates does not.
- **Passes are small.** They have 16 to 100 queries, and looks for a single query are 52% of the scan's time. We had tuned on passes of 128.

We did not try rows of 8 or 32. With the round's width and the pass both too slow here, neither seemed able to change the answer.

`publish` took 126 s on the idle slice. Under load, on a machine whose index did not fit its cache, it staged after 109 s and had all nodes ready after 199 s. The load had ended by then, so the cutover waited for requests to try.
Each second's p99 rose from about 65 to about 85 ms, but already 25 s before staging, so we cannot put that down to loading.

### 2M items, seed 902177, at dab8ebc

32 replicas in two sets, and 28 gateways.

| Run | p50, p99 in ms | Late in the worst 10 s | Stolen: replicas, gateways, load |
|---|---|---|---|
| 100,000/s for 6 s | 10.2, 30.5 | 0.23% | 5%, 5%, 10% |
| 200,000/s for 12 s | 14.9, 39.8 | 1.13% | 6%, 7%, 9% |
| 200,000/s for 110 s, from the nine least stolen load machines of 16, with a `publish` and a killed replica | 14.8, 34.2 | 1.79% | 5%, 6%, 4% |

All 21,992,245 answers of the last were complete, and 10,800 were right by brute force. It was not sustained, and its cutover came 4 s after its end.
Quiet windows had 0.1% late. 39% of the late answers came in bursts of 50 to 350 ms that reached all load machines alike, nearly all while replicas loaded, and one of those failed the run alone.
Stolen time was no higher then. The unstolen replicas ran at 6 to 7 of their 8 cores, and a loader takes two.

That `publish` took 118 s. Replicas were ready 35 s after staging, and the gateways after 70: their files pass down a tree, and each gateway rested between one file and the next.

## The second series

Since the first, hedges are budgeted by set, the scan yields less to a loader, batches are spaced by a round's width, and small passes are cheaper. The first two were tried only in simulation and on one machine.
**Is the 2M run now sustained?** That takes the same 32 replicas and about 28 gateways. We repeat the slice only if the machines are faster or quieter than before.

They were: all Zen 5. The slice then had 0.8% to 2.7% late, and hedging more freely made it worse. **Is that tail made by sets of three with a sick member, which more copies would pool?**
Half of the cluster, at 100,000 requests/s, is the smallest that tells. If it has under 0.5% late, we go on to the whole.
With four hedges saved in place of two it had 0.2%, so we run the whole: 192 replicas and 56 gateways.
