# One writer for the takedown log

## The problem

Up to 0.5.0 each command appended to the log itself, and put its version in force afterwards. So a change that had failed, or whose command was killed, lay in the chain and came with the next one.
[B250](bugs/B250-failed-takedown-comes-with-the-next.md) added withdrawals. Those needed leases to tell who was alive, notices for those wrongly taken for dead, and a mark in the record.
B302, B460, B664 and B750 were all faults of that, and B664 could not be closed: a command decides that another is alive, and may then be held up for any time before its write lands.

Several versions could also wait at once, each with a list of its own in every gateway. That was B461, B620 and B621.

## The design

A command stores its change and queues a ticket. The leader makes one entry of the head of the queue, and only one entry waits at a time. Nothing is withdrawn, so nobody needs to know who is alive.
`src/rollout/log` has the part that knows nothing of takedowns. Its three promises rest on these.

**The store decides what is in the log.** An entry's number can be created once. A writer always reads the entry back, and goes on from whatever is there, so a lost reply and a deposed leader need no code of their own.
A refusal for lack of memory is written into the entry too. Otherwise a deposed leader with another view of the nodes could append what its successor had refused. It costs an empty version.

**The queue's order is that of the commands.** A command first writes a key, and takes etcd's revision as its ticket's number. The ticket's write expects a *gate*, which the writer replaces in the transaction that
reads the queue. A ticket that is held up in the network therefore either arrives in time to be sorted into its place, or not at all.

**A restored queue is not believed.** The commit swaps the record, the tickets and the queue's own note of the version in one transaction. If the record's version is ever another than that note, the log has moved without the queue.
Each ticket names the version that was in force when it was made, and those from before the jump are dropped as unknown. That needs none of the entries in between, which an old snapshot may have outlived.

**A command trusts a number only beside its receipt,** read at one revision with the record that acknowledges it.

## What it costs

CPU seconds above the idle cluster's, for 100 commands at ten a second, with three etcd members, two gateways and four replica copies. All ran on three cores of a busy machine.
Each row is three runs, in turn with 0.5.0.

| | Versions | etcd | etcd with 0.5.0 | Reads of etcd for a command |
|---|---|---|---|---|
| One version a second | 11 | 2.5 to 3.1 | 4.8 to 5.8 | 27 |
| And no status unless the acknowledgement is late | 11 | 1.7 to 2.6 | 3.5 to 4.8 | 23 |
| **And none to learn the serving generation** | 11 | 1.9 to 2.0 | 4.6 to 5.3 | 13 |

In the last runs the gateways took 0.1 s against 0.24 to 0.36. A command in a stream returns about half a second later than before. What remains is each command's own connection, reads and two writes.

Through two additions and a replacement of up to 4,999,000 ids, the leader peaked at 302 MiB against 343, and the gateway at 262 against 244. Each took about a second longer (one run).

We had hoped to lose 700 lines, and lost none: there were 2,096, and are 2,106, of which 451 are the general log. The queue, the leader's part and the upgrade took the place of withdrawals, leases and the look-ahead.

## Options that lost

None of these was built, so they have no figures.

| Option | Why not |
|---|---|
| Fix each batch in etcd first, so that every leader writes the same bytes | After a restore the store has entries that etcd never planned. To pass over one, a leader must know that it was never acknowledged, and each check of that had a pause-and-restore race. |
| Order tickets by the revision at which they arrive | One write fewer, but a killed `remove` that is held up lands behind the `add` that was meant to undo it. The simulation plants this as `NoGate`. |
| Number tickets by a counter that commands swap | 400 commands at once would lose about 80,000 swaps among them, each a write for etcd (B67). |
| Delete a stored change once it is appended, so that a restored ticket finds nothing | A repeated creation can bring it back, and the leader would pay a request for each change. |
| Put small changes into the ticket | Two paths for one thing. It would save the leader one read for each change. |
| Pass over old leftovers with a whole list | Up to 40 MB, unchecked against the nodes' memory. An entry names its `base` instead. |
| Let a new command write by itself while an old controller leads | That is a second writer, kept only for old programs. It fails and says so, and the old command still works then. |

## Earlier releases

Their entries have no `base`, and are read as before. A withdrawal is an ordinary change. What a killed command of 0.5.0 left above the list in force is never adopted, since that release promised so.
During an upgrade its command may still be alive, so the leader waits, and `status` says for what. Afterwards it passes over those entries.

Old commands can be stopped only by a record that they cannot read (B14), which stops old nodes too. So the leader raises the record's format once all nodes and controllers have shown for 8 s that they read it.
If a node that has a plan is absent, it waits ten minutes. `recover` writes the old format, because just after a wipe etcd lists nobody.

## What is left

- A ticket that is still in the network shows in no list. It can arrive until the next change is taken from the queue.
- If the leader's store lacks every queued change, the refusal is in etcd alone. An entry in what may be a copy of the store must not be put in force. The command then deletes its change, so no other leader finds it.
  A deposed leader that read the change before the store lost it could still append it.
- A command that waits through a restore of etcd now says that it cannot tell, where it used to put its version in force again.
- A job with a copy of the store makes the lead change twice, as a publish through one does.

## Wrong guesses

We expected the simulation's usual delays, of up to 4 s, to show `NoGate` soon. It took 5,210 seeds. The storm of takedowns now holds some of the commands' requests for up to 15 s,
and 2 of the first 200 seeds show it. 50 of those show `RestoredQueueTrusted`.

We also expected the versions to be nearly all of etcd's cost. A tenth as many only halved it. Counting etcd's calls showed that every command read the whole status, which on a large cluster includes each node's.
