# Lagging exports

## The problem

A generation takes the writes up to its position from its export, and the later ones from the [item log](item-log.md). The manual had the job ask for the position when it began. A warehouse's table is older than the job, by minutes or by a day, and the writes in between were lost without a word ([B2702](bugs/B2702-a-lagging-export-undid-confirmed-writes.md)).

**The invariant: a confirmed write outlasts an export that never saw it.** No flag can give that, since the flag can be wrong. So there is a hold that needs no flag, and a flag that makes the hold rare.

## The hold

An export may differ from a write for two reasons: it never saw the write, or the warehouse has changed its mind since. The files look the same. But if an earlier export had the write, the warehouse knew of it. So a difference holds the rollout unless an earlier export has had the write.

**`publish` compares, and the leader only follows.** All writes up to the position exist before `publish` begins, and it has the index on its disk and the memory of a build. It puts what it finds in the manifest: the counts, and the first 1,000 of each kind. So `--dry-run` foretells the hold, and neither a trim nor a change of leader can alter it.
The leader reads nothing of the log for a sound export. For a held one it reads what has come since, to end the hold when the listed writes are repeated or taken down.

What counts as having had a write:

| Write | It is guarded until |
|---|---|
| A change | The serving export has the item and the attribute, and a position at or after the change. It has then had the change, or an operator has accepted its loss. Or a kept export has the value, and its snapshot may be later than the change. |
| An upload to the export's run, or to one that the model keeps | The serving export has the item, or has a position at or after the upload. Or a kept export has it, and may have seen it added to some run after the serving position. |

- **A change stays guarded for as long as exports lack its item.** Otherwise a table that is a day behind would bring a new video with its first rating, twelve exports after the correction. This is why `publish` reads all of the changes' stream, as each replica does. It keeps only those in memory that are after the serving position, or of items and attributes that the serving export lacks.
- **A value alone proves nothing.** A rating goes from 18 to 0 and back, and the serving export has 18 from before both. So each manifest notes `latest_position`, beyond which its export cannot have seen.
- **Each model is judged by its own exports.** Two models may read different tables. A first generation has none, and is judged by the other models'. Otherwise every change that the warehouse has ever replaced would hold it.
- **A float matches if one side is the other rounded to 32 bits.** Writers send doubles, and warehouses often store floats. Rounding both sides would have missed a change of a time by a minute.
- **A change of an item that is taken down counts,** since the takedown may be lifted.
- **`items missing` does not list these uploads.** Writers fill what it lists without asking, and would bring back what was dropped on purpose. For the same reason the hold has its own name, so that accepting `fresh-gap` does not accept it.
- **Additions that the store has lost hold nothing,** because the next export is how they come back. Lost changes do, since replicas cannot pass them either.

| Option | Why not |
|---|---|
| The leader compares | It has 512 MiB, and would read the attributes of 40M items from the store, again after each change of leader. A dry run would need the same code a second time. |
| Keep the change, and hold nothing | Replicas would have to keep each change until an export agrees, and nothing could ever tell them that the warehouse meant another value. |
| Hold only if the export has the serving export's old value | It misses a snapshot that has a value from in between. |
| Lower the position by itself to the first lost write | A change that the warehouse has replaced on purpose would pin the position for good, and the log would never be trimmed. The hold names that position, and leaves the choice to the operator. |
| Refuse, as for a bare number | An export that means it could never be published. |

## `--as-of`

`index build` records the time, and each cluster's `publish` turns it into a position. So a build needs no cluster, and one index suits two regions.

**The times are in the log's entries.** Each entry takes over a list of times and positions from the one before, adds its own, and thins the list so that a step is a minute or an eighth of its age. So there is nothing to clean up or back up, and a restored log has no time of a position that it has lost.

| Option | Why not |
|---|---|
| Each entry's own time, or its file's | Entries are deleted after six hours, and a daily snapshot is older. |
| An object for each minute | It needs a duty, a clean-up and a place in backups, and after a restore it names positions that the log uses again. |
| `items position --at TIME` | The job would need the cluster before its build, once for each region. |

Thinning made the same time give an earlier position later on. A daily snapshot that is exported every two hours would then go back each time, until it was refused as trimmed. So the position is at least that of any kept generation whose time is no later.

The hold `older` compared positions, and would have held a sound refresh whose time stands for an earlier position on purpose. It now compares times if both have one, and else uses `latest_position`.

A leader whose clock is behind would date writes too early, so times never go back. But they do if they are over a day ahead, or one bad clock would stop them for years. The hold covers that case.

0.7.0 noted no times. A snapshot from before the first noted time gets position 0, or if it is under six hours old, the position up to which the log is trimmed, since that was reached over six hours ago.

## What it costs

`experiments/lagging_exports/cost.cc 40000000 2 1` has 40M items in 64 shards with six attributes. Two hours pass between exports, with 250 uploads a second, which is the feed's mean with its bursts, and 300 changes. Two earlier hours of changes are in the log too. Each write is a call of its own, which is the worst case.
The store is in memory. This is one run, on four cores of a machine with a load average of 100 to 400, and with only the files of these checks optimised. So the times are upper bounds.

| Who | Export | Seconds | CPU seconds | Peak, MiB | Read of the log, MiB |
|---|---|---|---|---|---|
| `publish` | Sound | 44 | 87 | 873 | 1,132 |
| | Sound, with a position ten minutes back | 54 | 91 | 845 | 1,068 |
| | An hour behind: 844,259 changes and 900,000 uploads lost | 56 | 107 | 612 | 1,132 |
| The leader, `lost-writes` | Sound, or over 1,000 of a kind lost | It reads only the manifest | | | |
| | A new leader, after an hour's hold for 283 changes and 250 uploads | 1.0 | 1.0 | 346 | 59 |
| The leader, `fresh-gap` | 70 minutes of uploads | 3.5 | 12 | 62 | 538 |

346 MiB was too much for a leader: a pack of 32 MiB takes ten times that once its small batches are parsed. It now passes over packs of over 1 MiB while the store has their members, which is for six hours. With 1M items and the same writes, that took 2.2 s and 2 MiB, and `publish` took 15 s and 335 MiB for a sound export.
After four hours the head had 52 times, and 3,942 bytes in all.

## What was checked

`lagging_exports_test.cc` draws uploads, changes, edits of the warehouse alone, takedowns, packs, trims, changes of leader, rollbacks and exports of two models, with right and wrong flags. It checks that no guarded write is undone, and that none is held which a kept export has seen and had. It found each of nine faults that we planted in the rules above, within 24 seeds.

## Wrong guesses

- We guarded only uploads to the serving run and to the export's own, since no other is served. A model that tested the hold uploaded to a run, rolled back from it, and published a lagging export. The upload was then before every position, and `items missing` would never have listed it again.
- With that mended, the seeded test held an upload that a kept export had seen. Only a copy was left in the log, since the run of the first addition had been trimmed. The trimmed ids now count too.
- `--as-of ""`, as from an empty file, passed for no flag.

## What is left

- An export that is older than the serving one, and has a wrong flag, can undo what the serving one has had. Nothing tells that from a warehouse that has changed its mind.
- The exports that count are those that are kept. After a rollback to an old generation, a write may be held once more that a deleted export had.
- The time to read the changes grows with the number of values that were ever changed, as it does for each replica that loads a generation.
