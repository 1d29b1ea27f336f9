# Takedowns from a service

## The problem

A service could add a video and change it, but not take it down. The command needs etcd, the store and an operator's certificate, which can also publish.
A feed takes down several videos a second, and each waits about 7 s for its fence. So some 35 calls wait at any time, and dozens of commands at once starve the nodes on their machine.

**The invariant** is the command's: when `TakeDown` returns, no gateway can serve the items, in any generation. The service calls the same two functions of `Operator`, so there is no second list or fence.

## Options

The numbers are counts that follow from each design at five calls a second. Only the last was built.

| Design | Threads | Versions of the list a second | A call waits for |
|---|---|---|---|
| A thread for each call | 35, and more in a burst | 5, and each is read by every node | One fence |
| One batch at a time, fence included | 1 | 0.14 | Up to two fences |
| Four threads that each change and wait, as `SetAttributes` has | 4 | 0.6 | One fence, and at worst most of another if the threads bunch |
| **One thread changes, another awaits the fences in order** | 2 | At most 2 for each controller | One fence, and up to 0.5 s |

Fences end in the order of their versions, so one waiting thread delays nobody. It still checks each change's receipt, since after a restore of etcd a later version does not vouch for an earlier one.
In `tests/test_takedown_service.py`, 300 calls at once to two controllers with TLS took about 8 s in all.

One run each of 20 s, with one id a call from the Python writer, on a local cluster of two shards with TLS and a crowded machine:

| Calls a second | Least | Median | Most | Versions of the list |
|---|---|---|---|---|
| 5 | 6.9 s | 8.2 s | 8.9 s | 21 |
| 50 | 6.9 s | 8.2 s | 9.0 s | 22 |

So the cost does not grow with the rate. A change took about a second there, which is longer than the interval that the table above counts on. 600,000 ids took 15 s, as two messages with a fence each.

A change that the leader refuses, for the list's size or the nodes' memory, fails only its largest calls. Those of under half that size are tried again.

`TakeDown` has no `attempt`. The service cannot allow an item again, so a late call can undo only an operator's `takedown remove`, and that errs towards keeping a video down.

## Videos that no longer exist

`fill_gaps` demanded a row for every missing id, so one deleted upload failed it for good, and with it all other videos of that batch. Now `embed` may leave ids out.

It does not take those down by itself. A database replica that lags would then remove a live video for good. It warns, and the rollout stays held until the video is added or taken down.
`upload` still demands every row, since its caller has just named the videos.
