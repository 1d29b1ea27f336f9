# B933: `write_tower` sealed the graph of an earlier checkpoint

**Found by** a model running a sealed PyTorch pipeline.

**How it showed.** `export` copied an earlier checkpoint's file, or exported another model. After a short warm start that graph was within 3% of the trainer's vectors, so a mixed pair passed.

**Cause.** Only that tolerance tied the graph to the model.

| Option | Outcome |
|---|---|
| A tighter tolerance | Not built. The graph does not show whether the trainer computed in TF32 or bfloat16, and quantised towers need a wide one. |
| Each of the graph's tensors must be the model's | Not built. Folding makes new ones, and the reference tower's table is none of its model's. |
| Look for near misses among the matrices, and export an altered model only then | Built first, and replaced. A matrix was a near miss if it followed from none of the model's by scales, offsets and rounding. That missed stale biases and scales, and matrices that the exporter had rearranged or packed. |
| Alter the live model in place, so that an `export` which ignores its argument passes | Not built. A thread that saves checkpoints meanwhile would save the altered weights. |
| **Always export an altered copy first, and require another graph** | Chosen. We had turned it down because it repeats every export, and refuses a sound `export` that ignores its argument. But it is a proof, the remedy is one line, and it is less code. |

**Fix.** The copy's floats are moved on by one place. A graph none of whose constants change is refused. So is one with a constant that does not change,
and is correlated over 0.9 with a tensor of the model without being equal to it. That part is still a guess, but only an `export` that mixes two models meets it.
The true export comes last, since `export` may load its argument into the live model.

**Test.** `test_the_graph_of_the_checkpoint_before_is_refused` and the three tests after it.

**What remains.** Tensors that trade places are caught since [B2024](B2024-seal-ignores-parts-of-the-model.md). A seal covers the model that it is given, and cannot see what a caller's own function reads beside it:
plain arrays or compiled code of another model in `embed`, or another mean in a second run of one `transform`. `test_plain_arrays_of_another_model_are_refused` is expected to fail.

The proof that works for `export` cannot be made for `embed`. A sound item job may look up fixed content vectors, which are data and no part of the model.
It then ignores its model, and reads a plain array, call for call as the stale one does. The two differ only in where that array once came from.

**In 0.8.0.** Fixed by [seals made from files](../seals-from-files.md). The process that embeds holds no other model, and `test_plain_arrays_of_another_model_are_refused` passes. Code that opens another model's file by a path of its own was left, and is dealt with below. The altered export stays. It now comes second, from a second load that is altered in place, so a model need not allow a copy.

**Files outside the checkpoint.** A second reader changed an outside vocabulary for the 300 of 400 items that the sample lacked, and all 300 wrong rows were sealed.
Now an audit hook notes what each process opens. `finish_checkpoint` puts those files' digests in the manifest. Before a job hands anything out, each file that it has opened must be one of them, unchanged.

| Option | Outcome |
|---|---|
| Refuse every outside file | Not built. A pretrained encoder in a shared cache is sound, and large to copy. |
| Check only the files that the trainer's sample opened | Not built. A vocabulary in parts, of which the sample needs only some, would pass. |
| **Check those, and refuse others unless `may_read` names them** | Chosen. An item's own image and a stale part of a vocabulary are opened alike, so only the team can tell them apart. |
| Landlock, or `strace` | Not built. They would also see compiled code, but only on some Linux machines, and with far more files that mean nothing. |

`tests/test_sealed_outside_files.py` has the cases. What compiled code or a further process opens by itself is still seen only through the sampled vectors.

**Three gaps in that check,** from another reading:

- `if path.exists(): load(path)` passed once the file was gone, since nothing was opened. Requiring every recorded file would refuse an item job that lacks a file which only users need. So if a recorded file is gone, the job wraps `os.stat`, which has no audit event. It refuses if the code asks for that file and reads no copy of it.
- `/dev/shm` was exempt with the rest of `/dev`. It no longer is.
- A moved file could match any recorded file of its name. Now it must match one of those whose paths end most like its own. Where renamed directories leave a tie, any of those still passes.

**A third reading** found that a forked worker's reads were lost with its memory, as a data loader's would be. Forks now append them to a nameless file. The loss of a file also still passed if the code found it by
`os.access`, a listing or a test of its directory. A look now counts at the file, at each lost directory above it, and in a listing of the nearest that is left. Imports list directories too, and do not count.
Eight cases of `tests/test_sealed_outside_files.py` failed before.

| Option, none built | Why not |
|---|---|
| Require a job to read all that the trainer's process read for its half | It needs no hooks and sees every loss. But it refuses a worker that only lacks the trainer's `~/.netrc`, or a hub's token. |
| Record each listing's digest | `glob("/data/vocab*")` would be refused as soon as `/data` gained any file. |
| Look for paths in the module's constants, in a subprocess's arguments or in `/proc/self/fd` | Each sees some cases by luck, and takes logs and drivers' caches for inputs. |
| seccomp or `ptrace` | As for Landlock. |

**A fourth reading** found a gap in that fix. A fork reports each path once, and the check forgot a path at which there was no file. If the file then appeared, a lasting worker read it unseen.
Now no path is forgotten. That costs a `stat` for each absent path in every check, and refuses a file that appears there even if nothing opens it again. `may_read` avoids both.
`test_a_file_that_a_lasting_worker_once_missed_still_counts` failed before.

**What is left** shows only if it moves a sampled vector:

- A file that compiled code opens by its path, as `pyarrow.parquet`, `safetensors` and `sqlite3` do, or that another program opens, a spawned Python included.
- A file that an installed package reads while it is imported.
- A listing whose names are themselves the data.
- The loss of an optional file, if the job looks for it under another path than the trainer did, or with `lstat`, or with the `exists` of Python 3.10's `pathlib`.

A seal also misses an unrecorded file that a forked worker reads, if the file appears and vanishes between two checks. This was found by reading.
