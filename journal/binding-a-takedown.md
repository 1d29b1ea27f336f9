# Binding gateways to a takedown

Commands no longer append or call the gateways themselves: see [one writer](one-writer.md).

## The problem

Up to 9a81d4b a command appended to the log in its own store, and raised the version number in the record. It never heard from a gateway.
Scripts that played operators' mishaps showed two kinds of failure.

| Mishap | What happened |
|---|---|
| A retention rule deleted the log | The command wrote version 1 again, saw that 2 was acknowledged, and said "in force". The item was served, and a restart brought an older list back. |
| The command named a copy of the store that was behind | The same |
| The copy was level, the umask was 027, or the gateways' S3 key had expired | The record named a version that no gateway could read, and all stopped |
| Nobody read the gateways' log pipe | The thread that applies lists blocked in `LOG`, and the next takedown stopped all |

The first kind comes from taking a number for a list. The second comes from binding before anyone has read.

## Which list is meant

Each change holds the digest of the one before, and the record holds the digest of the version in force. A command checks one entry's first line, and a
listing. A node checks the chain as it replays. Entries and checkpoints of older releases have no digest, and the check stops there, so nothing is migrated.
Markers keep their names, which older nodes parse, so a gateway that hears only the store checks the chain but not its head.

Reading the code for this showed another hole. A gateway whose store was a stale copy earned permits from that copy's markers, although etcd had told it of a later list.
A round through the store now needs the highest version that the gateway has heard of from anywhere.

## Asking first

| Option | Verdict |
|---|---|
| The command calls each gateway | Not built. Operators need only etcd and the store, and may have no route to the nodes. |
| The record holds a proposed version | Not built. A proposal from a stale copy, whose command was killed, would stand in the way of real ones. |
| The changes go through etcd | Not built. A list may hold millions of ids, and gateways must follow it with etcd down. |
| **The record holds a random "call". Gateways read to the end of their own log, and report its digest.** | Nothing is left to withdraw, and one reading answers a whole burst. On a timer, the same reading warns of an expired key. |

A gateway keeps the steps that it has read ahead, and applies those. Otherwise a store that failed between the report and the binding would still stop it.

Waiting for every gateway would let one broken machine block a legal order. Waiting for one would let a takedown stop nearly all. So after 8 s half are enough,
and the command names the rest. With no gateway to ask, the controller answers, or else a wrong store would keep every later gateway from starting.

`recover` used to put the highest stored version in force. That would bind a change that the command had just refused, so it now goes by the markers.
A refused change stays in the log, since deleting it would race with the next writer. It takes effect with the next one that succeeds, and the error says so.

## A lost log

Refusing is safe, but leaves a cluster in which no gateway can restart. Gateways have the list but may not write to the store. So controllers hold it too, and write
a checkpoint when a listing or a full reading fails. `takedown replace` is for when they have restarted as well.

## What it costs

Nothing is added to a request but the test of one flag. A takedown took 6.8 s before and takes 7.0 to 7.1 s, on a small local cluster.

CPU seconds for 100 commands, with the cluster and the commands on two cores of a busy machine. One run of each:

| | Ten a second: etcd | Commands | All at once, on 1M ids: etcd | Commands |
|---|---|---|---|---|
| 9a81d4b | 13.6 | 13.5 | 9.5 | 13.4 |
| Asking first | 15.5 | 14.9 | 10.6 | 16.6 |
| **And no polling in the 6 s before an acknowledgement can come** | 9.7 | 12.9 | 4.6 | 11.4 |

We had expected the extra writes to be etcd's main cost. The polling, which was there before, cost more.

## The umask and the log

Files in a directory store get mode 0644 and directories 0755, so the store's own directory decides who may read. Copying that directory's mode would not do: a
new file has its writer's group, not the nodes'.

Log lines go to a queue of 1 MiB, which one thread writes. Making standard error non-blocking would change it for every process that shares the pipe, and would
not help with a stalled file. A fatal error waits a second for the queue.
