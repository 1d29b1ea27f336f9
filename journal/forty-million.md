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

They were: all Zen 5. The slice then had 0.7% to 2.7% late, and hedging more freely made it worse. **Is that tail made by sets of three with a sick member, which more copies would pool?**
Half of the cluster, at 100,000 requests/s, is the smallest that tells. If it has under 0.5% late, we go on to the whole.
With four hedges saved in place of two it had 0.2%, so we run the whole: 192 replicas and 56 gateways.

### 2M items, seed 7730519, at e230597

| Run | p50, p99 in ms | Late in the worst 10 s | Stolen: replicas, gateways, load |
|---|---|---|---|
| 200,000/s for 10 s, from all 16 load machines | 9.2, 25.2 | 0.18% | 3%, 3%, 6% |
| For 130 s from 12 of them, with a `publish` and a killed replica | 9.4, 22.1 | **0.25%** | 2%, 3%, 4% |
| For 10 s on 16 replicas, as they came | 13.6, 30.1 | 0.16% | 5%, 4%, 4% |

The second is the first run that was sustained. The processors changed along with the code, so it does not tell how much the code gained.
Its rollout took 40 s in place of 71, with a gateway's files now fetched in one step. We did not run 16 replicas through a rollout.

### 40M items, seed 6208843

| Copies, gateways | Offered | p50, p99 in ms | Late | Until the hedge that answered, in the slowest 1% |
|---|---|---|---|---|
| 3, 10; the load machines began 3 to 4 s apart | 25,000 | 15.9, 34.9 | 0.5% | |
| The same | 50,000 | 18.2, 38.1 | 0.7% | 13 ms |
| 3, 10 | 50,000 | 20.7, 47.8 | 2.3% | 26 |
| 3, 20 | 50,000 | 19.0, 48.3 | 2.7% | 26 |
| 6, 28 | 100,000 | 18.0, 39.6 | 0.95% | 24 |

A hedge is due after about 10 ms, so we took the new budget for too tight. Trials differ by more than the effects that we sought, so variants took turns every 2 s within one trial of 48 s.
`experiments/choice/hedges-*.patch` have them, against e230597. The figures are percentages of late answers.

| Trial | Variant | Late |
|---|---|---|
| 1, with 3 copies | As built | 1.8 |
| | No budget | 10.8 |
| | That, and hedges go to copies that queue too | 23.9 |
| | That, and a fifth sooner | 44.0 |
| | A frame is lost after two patiences, not four | 2.8 |
| | With the budget, hedges go to copies that queue too | 2.6 |
| 2, with 6 copies | As built | 0.74 |
| | A hedge has half the patience; a quarter | 0.96; 0.86 |
| | Half, and hedges go to the quicker copies | 0.94 |
| | Half, and a set saves four; and also the quicker copies | 0.55; 0.60 |
| 3, with 6 copies | As built, saving two | 0.53 |
| | **Saving four**; eight | **0.20**; 0.28 |
| | The same two, where late replies forfeit nothing | 0.23; 0.35 |
| | Four with no forfeit, and a tenth sooner | 0.63 |

So [the storms](hedge-storms.md) are real, and the budget is what prevents them. Sooner second hedges only spent it faster. It merely needed a little more in reserve: we suppose that one stall of a gateway makes all of its frames late and empties every set's.
We took the best of six variants on the trial that chose it, so 0.20% is likely a little kind. [The storms' simulation](hedge-storms.md#saving-four) later agreed.

### The whole cluster, at 62285e4

A trial of 8 s from all 16 load machines had a p99 of 35.2 ms and 0.49% late. The run of 270 s used the ten least stolen, and [the manual](../docs/performance-hosts.md) has its figures.
All 53,994,553 answers were complete, and p99 was 32.6 ms. **It was not sustained.** The median window had 0.30% late, but the ten that begin at 106 to 115 s had over 1%, and the worst 1.42%.

In their worst seconds, one load machine had 1.9 to 2.2 of its 4 cores stolen, and 77% to 91% of the late answers. It had been among the quietest two minutes before. Over the whole run it had 62,000 late answers, and the other nine 12,000 to 20,000 each.
A replica was killed at 120 s, and their counts did not show it. That explains the miss, and does not undo it. Choosing load machines beforehand does not work, since stolen time moves. More of them, each with a smaller share, would bound what one can do.

`publish` took 239.8 s, which is no margin against four minutes. The last shard was first ready about 125 s after staging, where the quarter, loaded for most of that time, had needed 79. The store's machine had 18% of its time stolen.
Shards became ready in the order of their numbers, where the quarter had taken one of each set in turn. So the last sets began late, and then had all four shards to copy. Giving the store's turns to the set that lacks most is the next thing to try.

## The third series

Two faults of the rollout were found by reading, and mended. The store's turns now go round the sets. And a busy node, which rests after each fetch, was given a turn just as its rest began, so it held one of the eight for up to 8 s in vain.
Our store also passed every byte through one machine's link, at 180 to 280 MB/s. Replicas now read from four fronts.

**Is the whole cluster sustained when each load machine has half the share, and how long does its rollout take now?** A slice cannot tell. The half cluster has already predicted success, and both the miss and the slow rollout showed only in the whole.
We run 192 replicas again, with 20 load machines as they come.

Those machines took 217 s to start, where we had allowed 90. What was left of our allowance could not pay for a rollout, so we returned them unused. We had planned with too little slack.
**How long does the rollout take on the quarter, and is 30,000 requests/s sustained there?** No rate has yet been sustained at 40M items.

### The quarter, seed 8350217, at 4e385cd3

48 replicas, nine gateways and six load machines, all Zen 5 and taken as they came. In 150 s all 4,498,746 answers were complete, with a p99 of 31.0 ms, and the worst 10 s had 0.64% late.
Neither the loading nor the replica that was killed at 70 s shows in the late answers. **But the cutover did not come within the run, and we could check only 2,700 answers,** so it is not the main job sustained.

| Step of `publish`, which began 17 s before the load | Seconds |
|---|---|
| Trying the tower, and checksums | 11 |
| Checking the pair, most of it getting the serving tower | 18 |
| Reading the serving index, and the fit | 20 |
| Uploading the tower of 537 MB, in one stream | 18 |
| From staging until every shard was ready | 83 |
| Then waiting for the replicas that took over the killed one's shards, until we stopped | Over 28 |

The sets now advance together, but **the rollout was no quicker than this slice's earlier 79 s.** We had blamed the store's one link, and the limit is the single stream. A replica read 37 MB/s from the store, where it may read 125, and took as long with no load.
Eight readers so make 300 MB/s. `curl` got 63 to 108 MB/s on each of eight streams from the same fronts, and a replica's disk wrote 360 MB/s.

Our S3 client asks for 8 MiB, waits for all of it, hashes and writes it, and only then asks again. It uploads parts one by one too. By reading, that explains the 37 MB/s and both of the tower's 18 s.
Next come a few ranges in flight, whose memory a node's limit must allow for, or else `--store-readers 24`. A run should also last until `publish` has returned, and not for a time that was guessed beforehand.

## The fourth series

The S3 client now keeps four requests in flight. **Is the whole cluster sustained when the load comes from 28 machines, taken as they come, and how long does its `publish` take?**
That is still the third series' question, which no slice can answer. We first time the client on the ten machines that prepare the data.
The run lasts 250 s, `publish` begins 5 s into it, and a replica is killed at 100 s. Every run of that length is reported, and none is repeated without a change.

The first machines were Zen 4, on which only the first series has run, before the hedges' budget. **Does the quarter keep 40 ms on Zen 4 now?** We add the rest only if it has under 1% late at 25,000 requests/s, as Zen 5 had.

It does not. These are trials of 12 s at 99187d37's S3 client on 0dacae38, with seed 9146027, 14 gateways and seven load machines. We gave the machines back.

| Offered | Refused | Late | p50, p99 in ms | Stolen: replicas, the worst one, gateways |
|---|---|---|---|---|
| 25,000 | 0.6% | 32% | 33, 145 | 11%, 53%, 14% |
| 50,000 | 18% | 51% | 44, 144 | 10%, 60%, 10% |

The client did gain, though on other machines than before. The tower's upload took 3.5 s where it had taken 18, and the idle quarter had every shard ready in 52 s, where it had needed about 80.
We ask for the ten preparing machines again a little later, and go on to the whole only if they are Zen 5.

### The whole cluster, seed 5573109, at 0112fb60

They were Zen 5, as were the other 276, and we replaced none. From empty disks the cluster was ready in 104 s. A trial of 8 s had a p99 of 37.0 ms and 0.62% late.

**The run was sustained.** All 50,002,034 answers were complete, p99 was 33.0 ms and p99.9 was 56. The median window had 0.32% late, and the worst 0.71%. Of 10,780 answers that were checked by brute force, the worst had a recall of 0.99.
[The manual](../docs/performance-hosts.md) has its row.

- **Serving was no faster than in the run that missed,** which had 0.30% in its median window. What changed is that a load machine carried a 28th of the traffic, not a tenth. The most stolen one lost 21% of its time. With a margin of 0.29 points, another run could miss.
- **The generators began 13 to 16 s later than planned.** We suppose that is because our script fetched the requests again. So `publish` began 7 s before the counted load, while it only read its own files. It staged at 43 s, the replica was killed at 88 s, and the acknowledgement came at 139 s. The full rate was offered for 246 s.
- **The second generation was served faster.** 0.52% were late before staging, 0.44% during the loading, 0.53% in the 10 s after the kill, and 0.26% after the cutover. We do not know why.

| Step of `publish` | Seconds | On the quarter, with one request in flight |
|---|---|---|
| Trying the tower, and checksums | 17 | 11 |
| Checking the pair, reading the serving index, and the fit | 27 | 38 |
| Uploading the tower | 6 | 18 |
| From staging until every shard was ready somewhere | 61 | 83, and 125 on the whole |
| Until every copy was ready | 22 | |
| The trial and the fence | 13 | |

The store gave 370 MB/s where its cap is 1,000, so the aim of 90 s would need a look at the rests between a reader's shards.

What limits the tail is still the wait for a hedge. These are the ms of a gateway's slowest 1%.

| Run | Gather | Plan and join | Until the hedge | Network | Replica | Merge |
|---|---|---|---|---|---|---|
| 40M, 0112fb60 | 2.6 | 2.8 | 11.7 | 6.4 | 4.4 | 0.2 |
| 40M, 62285e4 | 2.2 | 3.5 | 12.6 | 5.2 | 5.6 | 0.3 |
| 2M, e230597 | 0.7 | 1.6 | 5.8 | 4.9 | 3.7 | 0.2 |

We did not try 768 cores at the full rate. At half of it they already had a p99 of 35 to 40 ms.
