# B1660: a repeated addition dropped its attributes in silence

**Found by** a newcomer's trial of the manual.

**How it showed.** A user forgot `--attributes`, and ran `items add` again with them. It reported success, and filters still left the items out.

**Cause.** Adding an id that the run has changes nothing, which makes retries safe. Only the log's [readers](../item-log.md) knew which ids those were.

**Fix.** Once the items are durable, the command works out which values the run's newest generation gives them, from the catalog, the additions and the changes.
It warns if those differ from its input, and names `items set`. An equal repeat gets no warning. After 3 s it gives up, and says that it could not check.

These were not built:

| Option | Why not |
|---|---|
| Apply the new values | A late retry would undo a change, and would pass the fence. |
| Exit 1 | The retry of a batch would fail for good once one of its items had been changed. |
| Always print the rule | Nobody reads a line that is nearly always beside the point. |
| Check before appending | Every upload would be served later. |

**Test.** `test_an_addition_warns_of_attributes_that_take_no_effect`.

**Cost.** With `--attributes`, the command reads 8 bytes for each item of the catalog, and the run's log. These are the seconds that adding 100 items to 1.8M took,
in alternating runs with a directory store, on three cores of a busy machine:

| Items in the log | Before | After |
|---|---|---|
| Those 100 | 0.13, 0.15, 0.17 | 0.24, 0.24, 0.25 |
| 200,000 | 0.16, 0.15, 0.15 | 0.40, 0.40, 0.38 |

## The service

`AddItems` cannot read that much for each call. But an id's home replicas know whether they dropped it, so they now keep a digest of each added item's attributes.
Once an addition with attributes is durable, the controller asks two copies of each home shard, and returns `ignored_ids`. The Python writer warns of those.
An equal repeat is not named, so a retry gets the same answer. What no replica has answered for within 0.8 s is returned as `unchecked_ids`.

| Option, not built | Why not |
|---|---|
| The controller keeps the ids | 320 MB for each run at 40M items, and a controller has 512 MB. |
| It keeps a Bloom filter, and runs the command's check on a hit | At 16 bits an id and 10,000 additions a second, five false hits a second would each read the catalog's ids. |
| Ask the replicas during the append, which takes no time | It misses an addition of a moment before, which is just when a writer corrects itself. |

**Test.** `test_an_addition_names_the_ids_whose_attributes_it_did_not_set`.

**Cost.** About 16 bytes for each added item. A call with attributes returns once a replica has read it.

## Vectors

A model testing takedowns showed that a repeat with another vector was dropped in silence too. The command and the service now compare vectors as well, with or without attributes.
They compare four weighted sums, within 1%. A digest would have warned of every item that is embedded again in another batch.

**Test.** `test_an_addition_names_the_ids_that_keep_another_vector`.

**Cost.** Additions without attributes now pay for the check too: up to 3 s for the command, and up to 0.8 s for a call. The items are served no later.

**Limits.** An id's home replica may not hold the catalog's copy of it. So the service names every id of the catalog that is given attributes, even equal ones, and lists as unchecked one whose vector lies elsewhere. It takes no notice of `items set`.
