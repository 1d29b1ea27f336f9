# Seals made from a checkpoint's files

Up to 0.7.0 the helpers hashed a live Python model, and so had to decide which of its attributes were the model. A vocabulary, a loss, a mask and a stale table have the same forms.
Each rule for telling them apart erred both ways. Twelve bugs were open when [B2704](bugs/B2704-seals-skipped-a-modules-own-eval.md) and [B2718](bugs/B2718-max-norm-could-not-be-sealed.md) were found,
and several of those came from the fix of another.

**The invariant.** Both halves of an export come from the same checkpoint files, freshly loaded, and reproduce vectors that the trainer saved. No id depends on an object in memory.
The server only compares ids and tags, so it did not change. `test_whatever_a_careless_team_does_each_half_is_its_checkpoints_or_is_refused` draws slips at random against this.

Neither part is enough alone. A new process would seal a table that `__init__` derived from random weights ([B2659](bugs/B2659-tensors-with-a-history-are-in-no-seal.md)).
The vectors alone would pass a cache that is 1% stale, or stale for items outside the sample.

## How the code reaches the new process

| Option | Outcome |
|---|---|
| Fork | Not built. It brings the live model and all its caches. |
| Pickle the functions by value, as Spark does | Not built. A function's globals and closure come too. |
| The same, refusing any global that is not code or a constant | Not built. It would have taken a notebook's cells as they are. But it judges live objects again, and would refuse dataclasses and many decorators. |
| Rebuild a module from the notebook's history | Not built. It must guess which cells still count. |
| Name importable functions in each call | Not built. Each Spark executor needs the module. An upload service needs two versions of it when the architecture changes. The two jobs may also differ in a constant. |
| **Copy one file of four functions into the checkpoint** | Chosen. The code is in the id, and a job needs only the path. A notebook pays one `%%writefile` line. |

The price is that a repair of `export_tower` makes another checkpoint. `same_items_as` covers that, and runs that earlier releases sealed too:
a checkpoint whose sampled vectors are an export's to 0.1% takes that export's id. We first meant to leave those runs to the old package, but one `Writer.upload` must embed for the old run and the new one, and a process has one package.
The 0.1% allows for float16, and is no proof: a model that differs only in items outside the sample passed. Now [every row is compared](bugs/B2802-same-items-as-compared-a-sample.md), also where [items have features](bugs/B2804-same-items-as-with-features.md).

## Smaller decisions

- **The manifest lists the files.** A bare digest of the directory would turn a stray log file into a mismatch of ids at `publish`, hours later. Now the job stops at once, and names the file. A driver gets the id without reading the weights.
- **`finish_checkpoint` loads the checkpoint itself.** A mistake found in the item job could not be mended, since the trainer's model is gone by then.
- **The files are watched after the load,** since a model may map them. A change of size, inode or times has the file read again.
- **The tower has a process of its own,** since exporters merge and quantise in place.
- **The altered export comes from a second load.** A deep copy failed on locks and on `weight_norm`. Finding the arrays to alter does walk the loaded model, but an array that it misses only weakens that one check or causes a refusal.
- **The process starts in an empty directory,** so a relative path to a file outside the checkpoint fails at once.
- **An interrupted call ends the process.** Its reply would otherwise answer the next call, which in a notebook is one key away.
- **The tolerance is 3%,** as for a tower's known answers. On untrained transformers of 1, 4 and 12 layers, the worst of 256 vectors moved by 0.2%, 0.4% and 0.7% under bfloat16 autocast, and by 0.5%, 0.6% and 1.0% with bfloat16 weights. No GPU was tried. A `load` that quantised to int8 while the trainer had not moved one vector by 3%, and was refused.

## Trying it as a careless trainer

The first three were foreseen. The first version that passed its tests still had the other four.

| Slip | What would happen | Now |
|---|---|---|
| `torch.save(model)` | The pickle has the stale cache, so it reproduces the trainer's stale vectors. | Refused. Python's audit event for unpickling names the classes. |
| `load` opens `latest/model.pt` | The next checkpoint there may be within 3%. | `load` must fail, or give other vectors, for an empty directory. |
| The model pops its features as it embeds | The check itself uses up 256 items' features. | The sample is embedded more than once. |
| A plain class wraps the modules | Batch norm stayed in training mode. The sample was one batch on both sides, so it was sealed. | Attributes are switched too. |
| `embed_items` centres its batch | Sealed, for the same reason. Reversing the sample, our first guard, catches only code that sorts. | It is embedded again, shuffled and in two batches. |
| All vectors share a large part | Another vocabulary moved them by under 3%, and was sealed. | A length counts as ten times the vectors' spread at most. |
| Finishing a serving checkpoint again fails | Its manifest was gone. | The earlier one is put back. |

`strict=False` with a wrapper's prefix, and a pruned layer whose `weight` is read, were refused from the start. Scripted, exported, mapped and bfloat16 checkpoints were sealed with the right vectors.
In PySpark 4.3 with two local workers, twelve tasks loaded the model twice, gave the right rows, and left no process. The manual's example ran in a Jupyter kernel.

**What remains.** The trainer's model is the reference, so a stale table that it saves and uses itself is sealed. So is a change to an imported module that moves no sampled vector by 3%. Outside files are [now checked](bugs/B933-stale-graph-sealed.md).
A job that needs only the item tower still reads the whole checkpoint, where `item_model` let it do without the rest.

## Cost

`experiments/seals/timing.py` seals two tables of 128 dimensions. Three runs alternated with 0.7.0 on four cores, while the machine's load was between 50 and 106. These are medians in seconds, with ranges.

| Model | Step | 0.7.0 | Now |
|---|---|---|---|
| 5 MB, 5,000 items | `finish_checkpoint` | | 2.8 (2.6 to 3.6) |
| | The tower | 7.0 (5.7 to 7.0) | 9.5 (8.5 to 9.8) |
| | The items | 0.08 (0.06 to 0.09) | 2.6 (2.1 to 3.1) |
| | An upload of two items | 0.014 (0.014 to 0.023) | 0.0009 (0.0009 to 0.0012) |
| 1 GB, a million items | `finish_checkpoint` | | 12 (11 to 15) |
| | The tower | 32 (21 to 38) | 45 (44 to 53) |
| | The items | 13 (13 to 17) | 21 (15 to 23) |
| | An upload of two items | 2.6 (2.4 to 3.2) | 0.003 (0.002 to 0.005) |

Each step pays for importing PyTorch, and for reading the files twice. An upload no longer hashes the model.

Those runs sent rows through `multiprocessing`'s connection, which cost 5.4 µs of CPU for a row, against 1.6 with no second process. We blamed its loop of reads, but a socket that read into one buffer gained nothing.
The cost was in copies. Pickling straight to the pipe with protocol 5 brought it to 3.2.

`tools/make_export.py` writes the same vectors and tower, bit for bit. With 20,000 items it takes 3.6 s in place of 2.6. With a million it took 37 and 84 s in place of 43 and 67, and about 40% more CPU before that last change, since it draws the catalog twice.
