# Room for other scans: format 4, back ends and eligibility

## Named sections

Format 3 had 15 numbered sections, and a reader ignored those that it did not use. Attributes could have gone there, but a shard that is dealt for [another scan](tally-scan.md) must be refused by a reader that does not know of it,
and only a new format number could say so.

| Option | Outcome |
|---|---|
| A format number for each feature | Features combine, and numbers do not. |
| A list of features in `index.json` | It would refuse before a fetch, but a file would not describe itself. It can still be added for that. |
| **A table of names in each file, each required or optional** | Built. One reader gives the same table for formats 2 and 3. |

The controller's wait for `old-nodes` goes by the format number alone. A node of a later mixed cluster that lacks a required section fails its load, and names the section.

## The back end

The queue holds much that any device needs: priorities, expiry, memory limits and frames that join a pass under way. So the seam lies below it, at the scan of one slice, and not at `ScanQueue::Add`.
A back end says how long a slice is, so a card can take a whole shard at once. A slice never spans shards, which a card with many small shards may come to need.

## One eligibility for each job

Frames with different takedown masks used to take a scan each, and filters built that way would have ended the shared pass. Now the pass hides what all its jobs hide, and tests a job's own `Eligibility` before it scores an item.
With one mask, which is usual, the kernels get the same bits as before.

Since [filters](filters.md), each query has a mask of its own whenever any two differ, and it reaches the look's kernel.
`SampleMask`, `Restored` and `Restoration` stay. They are not kinds of mask: they decide which version of the takedown list a mask may stand for.
