# Takedowns, and the permit

## The problem

Each version of the list was stored whole. With 1M ids standing, 100 commands that added one id each all read and rewrote 8 MB, and again for each race that they lost.
The gateway rebuilt its set for each version. A round earned a permit only if its version was applied by the time it ended, and the gateway was always one behind.

One run of each, with the cluster, the commands and 500 requests/s all on two cores of a busy machine:

| | Last command ends | Commands' memory | Store's peak | Requests refused |
|---|---|---|---|---|
| Whole lists (5724c97) | 164 s | 3,004 MB | 861 MB | 65,418 of 86,037 |
| **Changes** | 12 s | 500 MB | 98 MB | 0 of 10,087 |

## In the store

A version is now the ids added and removed. Somebody must still write a whole list now and then, or a new gateway would replay all history.
If every 16th version were whole, all the writers of a burst would compute it at once, and every gateway would read it. So the clean-up writes checkpoints beside the log,
and only a node that starts or is far behind reads one. An old whole list is a valid entry of the log, so nothing is migrated.

Changes made an old hazard worse. A paused writer can create a version that was deleted meanwhile. Among whole lists the next version healed that. Among changes, a reader that took
the stray one would lack the real one's ids for good. Readers therefore list the checkpoints after reading, as writers do after writing, and start again if one is 16 ahead.

## On the gateway

Requests hold an immutable set. 1M random ids, one core of a busy machine, look-ups without prefetching:

| | One more id | A look-up |
|---|---|---|
| Copy the hash set | 19.8 ms | 9.6 ns |
| **Share it, and copy a small set of exceptions** | 0.07 ms, and 42 ms when the exceptions reach a 64th and are folded in | 9.2 ns with no exceptions, 20.5 ns with 15,000 |

A cheaper change only shortens the race with the permit. What ends it is that a round waits for its version, and then earns the permit from the time that it began.
A gateway that cannot read a new list at all must still stop, or the acknowledgement would mean nothing.

## One slow request

A store request could stall for 10 s, and a permit has about 3 s left when the store is asked. That stopped gateways when etcd was down and the markers stalled, and also
when etcd was up and a takedown's version stalled. A timeout of 1 s would mend both, but would fail every round on a store that always takes 1.2 s, and could not end a hanging read of a directory.
So these readings are hedged, after 0.4 s and 1.2 s.

## Masks under a stream

A replica hid items only for exactly the frame's version. With 45,000 popular items down and ten small takedowns a second, gateways and replicas seldom agreed,
scans ran with no mask, and 30% of 1,000 requests a second were refused on two cores. An older mask is right unless an id was removed since, which a replica that is behind cannot know.
So the frame says how many earlier versions are subsets of its own. None was refused then, and p99 was 60 ms, against 22 with no stream.
A removal still leaves frames without a mask until the replica has its version, so a stream of removals is not helped.
