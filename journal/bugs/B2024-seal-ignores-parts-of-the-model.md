# B2024: a wrong pair went live as sealed, since a seal ignored parts of its model

**Found by** a model testing exports.

**How it showed.** The trainer and the item job differed in the order of a vocabulary, in the keys of a table from ids to rows, or in a buffer with `persistent=False`. Both got one checkpoint id. Answers had 13%, 71% and 36% of the trainer's best 200.

**Cause.** The id was the digest of the *set* of a `state_dict`'s values. Strings, keys, order and unsaved tensors were dropped.

**Fix.** The id covers those too. A model that has none of them, and no two tensors of one size, keeps its id.

| Option | Outcome |
|---|---|
| Keep the id, and compare a second digest where both seals have one | Not built. Tags would not cover it, so one task with a vocabulary of its own would pass, and so would an upload. |
| Hash the tensors' names | Not built. `module.` from a distributed trainer would refuse a sound job. Only the order by name of tensors of one size counts. |
| **A new id, with the former one beside it** | Chosen. Losing the former one can only refuse. |

A former id counts only against a seal that has no better. So a run that 0.6.0 sealed takes uploads and refreshes from the new helpers, and a new run takes those of 0.6.0, each with the earlier protection.
A module's lone numbers and strings, such as a dropout rate or a step count, are left out, since sound jobs differ in them.
At first a cache that `embed` filled, as rotary embeddings do, changed the id, so a service's second upload was refused. A model testing the fix found that. What a layer sets while the helpers run it now counts with its earlier value.

**Test.** `tests/test_sealed_models.py`.

**Cost.** An upload to a run that 0.6.0 sealed takes three calls in place of one. Jobs that name one model's tensors in orders of their own are now refused, with that cause.
