# Whole shards, a circular scan, and choosing by what a copy owes

The last commit with split shards, fitted weights and urgent scans is 3368a36.

Rests, gathering in the lane and the choice by spare cores are [gone too](request-path.md). The last commit with them is 9a81d4b.

## The problem

3368a36 cut each shard between its copies, so that a run was read once for the whole cluster. Every request then went to every machine: 80 kB at 77 machines. A hedge named runs that
the other copy was not scanning, read them alone and went first, which made the next frames late. At 40M no rate kept 40 ms ([guaranteed-speed](guaranteed-speed.md)).

## Options

Before the product was changed, a skeleton with real sockets, bytes and CPU load but no search was run on separate machines, at 200,000/s with 1% of replies 100 ms late and one replica silent. These are its single runs of 10 s.

| Option | p99, ms | |
|---|---|---|
| 16 sets × 9 one-core copies, the copy that owes least, a hedge budget for each set | 30 to 33 | Built |
| 24 × 6 | 33 | |
| 48 × 3 | 68 to 307 | Three small copies have no slack |
| One hedge budget for all sets | Collapsed in 6 runs of 7 | One set's copies hedged onto each other |
| Inquiries and latency weights, with that budget | Collapsed in 10 of 10 | A replica that is seconds behind still answers inquiries |

## What we built, and where it differs

| Piece | Choice | Why |
|---|---|---|
| Gathering | After planning, in the lane | Planning takes 120 µs a query at 40M. A group gathered for 4 ms would then be planned for 2.5 ms more on one thread. |
| Choice | Turns weighted by spare cores, divided by one plus the frames owed | With 12 copies nearly all owe one gateway nothing, so owing alone cannot tell a machine of half the speed. Not run against plain least-owed. |
| Patience | One upper quartile for all replicas | A link sees 20 frames a second, too few for an estimate of its own. A 95th percentile would follow the stragglers once they are over 5%. |
| Budget | On the copy that takes the hedge | It is a budget for each set, and survives a change of routes. |
| Cursor | No ring: the next slice is the nearest that any frame waits for | Frames may name any shards, of two generations. |
| Inquiries | Kept, but only to tell a silent shard from a busy one | A partial answer must never come from load. |

## What went wrong

| Seen | Cause | Now |
|---|---|---|
| A round stayed incomplete beside a healthy copy, once in 14 test runs of 3368a36. | The gateway asked what replicas hold only if a shard had no copy when routes were built. | It asks whenever a shard runs out of copies. |
| At 200,000/s on 8 sets, frames waited out their second and two thirds were refused, with the replicas a third busy on average. | One set had 20% more work and fell behind. Admission took the upper quartile of a round's replies, which was right for split shards and blind to one set. | The longest queue of any set counts, and a set's is that of its best copy. |
| A partial answer at a cutover, found in review. | A retired replica was asked for some of its shards, and still counted as holding the rest. | Turning a scan down from past the generation retires all of them. |
| Rounds timed out with a fifth of replies lost, found in review. | A copy that owed one lost reply counted as behind, and took no hedge. | It takes two frames to make a queue. |
| BBR against CUBIC on the hosts | p99 27.9 and 28.7 ms in a rehearsal of 16 × 3 with a small catalog. We had expected CUBIC to win, as it once did. | The hosts' default stays. |
