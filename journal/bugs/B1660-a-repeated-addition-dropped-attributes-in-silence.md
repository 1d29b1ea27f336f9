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

**What is left.** The service `Items` gives no such warning, since it cannot read that much for each call. Nothing compares vectors.
