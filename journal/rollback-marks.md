# What a rollback holds

## The problem

After a rollback, the job that made the bad export runs again. Up to 0.7.0 the `rolled-back` hold tried to tell whether its new export had the same fault, by digests of the flags and the types, and by the attributes of 16 sampled items.
That erred both ways. A wrong value in an unsampled item went live again ([B2454](bugs/B2454-an-upload-let-a-rolled-back-refresh-return.md)), and a mended export was held as a repeat ([B2594](bugs/B2594-a-mended-new-attribute-is-held.md)).
Only the operator knows whether the job is mended.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Compare with the rolled-back files in full | They would have to be kept. And the same fault in other items is still no repeat. |
| Hold every publish after a rollback | The next good model would wait for a person. |
| An object in the store for each mark, deleted by `accept` | A second record of what the generations' entries say already. An acceptance whose generation is then aborted would have lifted it. |
| **A rollback marks the runs that it passes over, until an export of the run has served** | Chosen. Such an export was held, so it has been accepted. |

The marks are a pure function of each generation's entry: its run, its digests, and the generation that it rolls back to. So they need no state of their own in etcd, and a rollback of an earlier release counts as soon as its entry is converted.
Each rolled-back refresh costs one `accept`, even if the next export is sound.

## Cases that needed a decision

| Case | Decision |
|---|---|
| The marked export comes again after another was accepted | It stays held until it serves again, since a retry of the old job must not pass on the new one's acceptance. |
| The same weights under another name | Held, by the digests and by what `publish` has found of earlier runs. Accepting it lifts the mark for that name and those weights, and not for the first name. |
| A rollback to a marked generation | It lifts the marks of that export and of its run's earlier ones. |
| A rollback between two equal exports, as after a restore | It has left nothing, and marks nothing. |
| A canary of another run retreats | It marks the canary's run, and not the serving one. |
| A canary of the serving run retreats by itself | It marks only that export. Nobody is there to accept, the catalog would go stale, and the next refresh meets the same bake. |
| An accepted export is a canary, and retreats | It lifts nothing. We first counted any export that had answered requests, and a model testing this showed the rolled-back flags then going live unheld. |
| An operator rolls back a canary of the serving run | It marks the run. The bake had found nothing, and would promote the same fault next time. |

## Tests

`SeededRollbackMarks` runs the real commands and the controller's driver through publishes, acceptances, aborts, rollbacks, clean-ups and a lost etcd, and compares each hold with a small model of the marks. Each export is new in all but its run's name.
