# One schema for the cluster

**Invariant.** An attribute has one name and one type. All generations that have served since 0.8, and all columns that the item log has got since, agree on both, in every model.

## The problem

Up to 0.7.0 each generation had its own names and types, and the log kept a write as it was given. Every reader then decided what a column meant. That took `WriteSchema` (278 lines), which read a file once for each
serving model, logged a column under each spelling, and listed the names that it was `not_for`. It also took a hold, `LostValues`, which read the log for each export with other attributes.
B2008, B2009, B2550, B2552, B2555 and B2556 are all that one decision going wrong, and each fix added a rule. None could be complete, since the log did not say whether `ageRating` and `age_rating` were one attribute.

## When is an attribute declared?

A schema that only grows makes a mistake permanent, and the likeliest mistake is a first export in which pandas has made `creator` a float.

| Option | Outcome |
|---|---|
| `publish` declares before it stages | A held or aborted export takes the name for good. |
| The same, but a later publish may replace a declaration that nothing uses | It must know that no other publish lies between its declaration and its staging, which nothing records. |
| The same, with `schema drop` | It needs a scan of the log that races with writers, and a person for the commonest mistake. |
| **The leader declares just before a generation first serves, and a writer just before it appends** | Chosen. Nothing is provisional, so nothing is ever taken back. `publish` only checks. |

The cost is one more way to be withdrawn: of two models that stage one new name with two types, the second to get there is aborted, with the reason.
`schema declare` is a person's word and may be mistyped, so it alone can be corrected, until an export or a write has gone by it. Both clear that mark in the compare-and-swap that checks them.

At first `items add` let any Parquet column declare itself, since 0.7.0 took unknown columns with a note. A typo, or pandas's floats, then fixed a name for good without a word. It now needs `--schema`, as `items set` does.

## What is stored

The schema is a sealed object under rising numbers in the store, and etcd has no copy, so there is nothing to reconcile. Each change takes two numbers, which is its spare.
If all are lost, the kept generations are adopted again. Only attributes that no kept generation has are then forgotten.

- **Numbers in the log, in place of names,** were not built. With one name for each attribute, the name is as good a key. Numbers would have needed a new format of the log, which replicas of 0.7.0 could not read during an upgrade.
- **A type `TIME`** would make nodes of 0.7.0 refuse the index. So `time` and `text` are marks on a float and a string. They change only how files are read, and so can be added later. Old stores need that, as they have times as floats.
  At first any write with a timestamp column added the mark too. `test_a_cell_has_one_meaning` showed that one such file then had all later numbers in CSV refused, so only an export or `schema declare` does.
- **Only exact names in readers** was my first plan, with a list of former names in each manifest. It needs a mark on each new generation, and all of the old matching beside it for the old ones.
  Since alike names now *are* one name, the old matching is right for everything new, and a manifest only lists the exceptions in `not_for`. A cluster without doubts has none, so its manifests are as before.

A new write has one column for each attribute, with the declared name and type. Nodes of 0.7.0 read that as they read any other.

## Old stores

The conversion adopts the generations that have served, and reads the log once for spellings that no kept generation has. A logged type counts only where no generation has the name, since the writer sent whole floats as integers.
What does not agree is *in doubt*. The log cannot tell a respelling from a dropped twin, so an operator must. Until then:

| Option | Outcome |
|---|---|
| No schema until all is settled | One attribute would leave all others unguarded, or stop their writes. |
| Readers take only exact names | Every confirmed change from before a respelling is undone at the upgrade, which is the likelier case. |
| Doubtful values become unreadable | Nothing leaks, but those items vanish from filtered answers at the upgrade, in the likelier case for no reason. And replicas would have to reload at the settlement. |
| **Old generations answer as they did, and no new one is admitted** | Chosen. The upgrade changes no answer, and no generation of this release rests on a guess. |

The step fails while a name is in doubt, which stops nothing else, so that `status` shows the command.

Writes go on in doubt, since a moderator cannot wait. They are logged under the spelling that was given, `not_for` those that a generation has had beside it. That also ends the refusal that B2556 had left.

## Separating in a generation that already serves

**Invariant.** Once `schema declare` has returned, no response of any generation gives an attribute a value that was logged only under a spelling which is separate from it. Each item has what it would have had without those writes.

At first an old generation went on taking its twin's values, and the command told the operator to publish. That was a known wrong answer (B2552).

| Option | Outcome |
|---|---|
| Stage the same files with the declared `not_for` | Not built. It takes a rollout for each model, which a held export or a canary blocks, and which may overtake a rollback. Each rollback target keeps its old manifest, so the leader's own retreat would bring the fault back. |
| Append writes that undo the twin's | Not built. The right value is each generation's own export, and a write is for all of them. |
| Gateways refuse requests that use the attribute | Not built. It may be the age filter of every request. |
| Replicas drop the shard and load it again | Not built. All copies would do so at once. |
| **The log's entries carry the separations, and a replica reads the log again beside what it serves** | Chosen. |

A replica has the log's head before it loads anything, so restarts, canaries and rollbacks need no rule of their own. One that serves builds a second set of added items and changes, and then swaps it in.
A catalog item's first value is gone from memory, so it comes from the shard's file, after a check of its digest. Until all of that has worked, the replica claims no later position, and so the fence of `items set` covers it.
Reading from the start also serves a correction from `--separate` back to `--same`.

The command only tells the leader to look. The leader reads the schema after the head, so two commands cannot leave the older word in the log. A new leader looks too, which mends a command that died half way, and a restored log.

**What it cannot undo.** A second reader upgraded a real 0.7.0, and found values that stayed. While generations of both spellings were kept, that release logged each write under both, the serving one first whichever was given.
The log of a write to the one and of a write to the other is then the same. To drop those values would undo confirmed writes, so they stay, and the command lists their ids. At first it said that every response went by the declaration.

**Cost.** The added items of that generation are in memory twice for a moment. The leader keeps that room for a rollout anyway. If a rollout has it, the replica stops following the log until there is room, and `status` says so.
Replicas of 0.7.0 would ignore the field, so the command is refused during an upgrade if a kept generation needs it. A generation that has both twins, or that 0.8 published, needs nothing and reads nothing again.

## What went

`LostValues` and its hold, the copies of a column for each spelling, the reading of a file for each model, and `Misleads`, `Rivals` and `WithBoth`.
`kUnreadable`, `not_for` and the alike match in `FindColumn` stay for as long as a store may hold a generation or a change from before 0.8. Changes are kept for good, so that is not only the rollback targets.

## Tests

`Drawn.TheSchemaIsJustWhatHasServedOrBeenWrittenAndThoseAgree` draws checks, stagings, canaries, aborts, rollbacks, writes by stale caches and damaged objects for two models, with the real driver.
`OldAttributes.AnExportGetsJustTheValuesThatTheOperatorCallsItsOwn` draws old stores and settlements. `tests/test_attributes_in_doubt.py` opens a store that 0.7.0 made with each kind of doubt.
