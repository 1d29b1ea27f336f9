"""Writes sealed exports, whose tower and items prove that they come from one checkpoint.

The trainer calls `write_tower`. The item job calls `write_items`, or if it runs in many parts, `embed_rows`
in each task and `catalog_seal` in its driver. The job's `model` must hold every weight that the item
vectors depend on, and equal the trainer's `model`, or its `item_model` if it gives one.

Needs the `export` extra, and pyarrow for Parquet.
"""

import json
import tempfile
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from hashlib import sha256
from itertools import chain
from operator import length_hint
from os import PathLike
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from genpin import _export_files as files
from genpin._checkpoints import Snapshot, checkpoint_id, checkpoint_in, seal_fields
from genpin._messages import Request
from genpin._models import as_array, evaluating, only_weights_of, tensor_digests
from genpin._rows import FORMAT, Rows, as_ids, catalog_seal, tagged, under_id
from genpin._stale_caches import embed_checked
from genpin._stale_graphs import export_checked

__all__ = [
    "Rows",
    "catalog_seal",
    "checkpoint_id",
    "embed_rows",
    "read_rows",
    "write_items",
    "write_rows",
    "write_tower",
]

Model = TypeVar("Model")


@contextmanager
def _replacing(directory: Path, seal: str) -> Iterator[Path]:
    """Gives a scratch folder, and then moves its files into `directory`.

    The seal moves first, so whatever a crash leaves is refused, and never taken for an unsealed export.
    """
    created = [path for path in (directory, *directory.absolute().parents) if not path.exists()]
    directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory, prefix=".unfinished.") as scratch:
        yield Path(scratch)
        written = sorted(Path(scratch).iterdir(), key=lambda path: path.name != seal)
        files.sync(written)
        for path in written:
            path.replace(directory / path.name)
    files.sync([directory, *(path.parent for path in created)])


def _sha256(path: Path) -> str:
    digest = sha256()
    with path.open("rb") as file:
        while piece := file.read(1 << 20):
            digest.update(piece)
    return digest.hexdigest()


def _new_user(embed: Callable[[Request], ArrayLike]) -> list[files.Answer]:
    """The vector of an empty history, which shows best what padding means. A trainer need not have one."""
    with suppress(Exception), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        _, known = files.read_histories([Request([])], embed)
        return [
            (request, vector) for request, vector in known if np.isfinite(vector).all() and np.any(vector)
        ]
    return []


def write_tower(
    directory: str | PathLike[str],
    model: Model,
    *,
    training_run: str,
    export: Callable[[Model, Path], object],
    embed: Callable[[Model, Request], ArrayLike],
    histories: Iterable[Request],
    ports: Mapping[str, str | int] | None = None,
    item_model: Any = None,
) -> str:
    """Writes `tower.onnx`, its seal and `histories.jsonl`, in place of any there. Returns the checkpoint id.

    `export(model, path)` saves the user tower as ONNX. `embed(model, request)` gives a user's vector by the
    trainer's own code, and `genpin publish` refuses a tower that gives another.

    `export` is called twice: with an altered copy of the model, and then with the true weights. A graph whose
    weights do not follow the change may be another checkpoint's, and is refused.

    `histories` are about 10,000 real requests, on which `publish` tunes and checks the search. `ports` states
    what it has flags for, such as `{"ids_input": "sequence", "padding": "left"}`.

    `item_model` is the part of `model` that the item job loads, if it does not load all.
    """

    def embed_user(request: Request) -> np.ndarray:
        with guard:
            return as_array(embed(model, request))

    files.check_stamps(training_run, ports)
    if item_model is not None and not tensor_digests(item_model) <= tensor_digests(model):
        raise ValueError("item_model has weights that are not in the model: pass a part of the model itself")
    whole, guard = Snapshot(model), only_weights_of(model)
    checkpoint = whole.checkpoint if item_model is None else checkpoint_id(item_model)
    with _replacing(Path(directory), "tower.seal.json") as out, evaluating(model):
        sent, known = files.read_histories(histories, embed_user)
        if not sent:
            raise ValueError("histories is empty: pass about 10,000 real requests")
        if not any(request.features for request in sent):
            known = _new_user(embed_user) + known
        with tempfile.TemporaryDirectory(dir=out) as raw:
            export_checked(model, export, Path(raw) / "tower.onnx")
            files.write_stamped_tower(out, Path(raw) / "tower.onnx", training_run, ports or {})
        whole.check()
        files.write_histories(out, sent)
        files.write_user_vectors(out, known)
        (out / "training_run.txt").write_text(training_run + "\n", encoding="utf-8")
        seal = {
            "format": FORMAT,
            **seal_fields(checkpoint),
            "graph_sha256": _sha256(out / "tower.onnx"),
            "data_sha256": {path.name: _sha256(path) for path in out.glob("tower.data")},
            "user_vectors_sha256": _sha256(out / "tower.vectors.json"),
        }
        (out / "tower.seal.json").write_text(json.dumps(seal) + "\n")
    return checkpoint


def write_items(
    directory: str | PathLike[str],
    model: Model,
    *,
    item_ids: ArrayLike,
    embed: Callable[[Model, np.ndarray], ArrayLike],
    batch_size: int = 4096,
) -> None:
    """Embeds a catalog in this process, and writes it as `write_rows` does.

    `embed(model, ids)` gives the vectors of some ids, in their order. They are stored in the type they have.
    """
    ids = as_ids(item_ids)
    batches = (ids[first : first + batch_size].copy() for first in range(0, len(ids), batch_size))
    write_rows(directory, embed_rows(model, batches, embed), item_ids=ids)


def embed_rows(
    model: Model,
    batches: Iterable[Any],
    embed: Callable[[Model, Any], ArrayLike],
    *,
    id_column: str | None = None,
) -> Iterator[Rows]:
    """Yields the tagged rows of each batch, whose vectors `embed(model, batch)` gives in the ids' order.

    A batch is an array of ids, or anything that has them in `batch[id_column]`, such as a data frame. The
    weights are hashed before the first batch, and compared before any rows are handed out. That takes longest
    for the first and the last batch, so call this once for each task.
    """
    snapshot, guard = Snapshot(model), only_weights_of(model)
    last, number, is_checked = length_hint(batches), 0, False
    for number, batch in enumerate(batches, 1):
        rows, column = None, batch[id_column] if id_column else batch
        if len(ids := as_ids(column)):
            with snapshot.in_use(), evaluating(model), guard:
                vectors = embed(model, batch) if is_checked else embed_checked(model, batch, embed)
            is_checked = True
            rows = tagged(snapshot.checkpoint, (), ids, vectors, column)
        # A caller that has its last rows need not ask for more.
        if number == last:
            snapshot.check()
        else:
            snapshot.check_briefly()
        if rows:
            yield rows
    if number != last:
        snapshot.check()


def write_rows(directory: str | PathLike[str], rows: Rows | Iterable[Rows], *, item_ids: ArrayLike) -> None:
    """Writes `item_vectors.npy` and `item_ids.npy` with their tags and seal, in place of any there.

    `item_ids` is the catalog as the job's input has it. `rows` must have just those ids, in any order.
    """
    batches = filter(len, [rows] if isinstance(rows, Rows) else rows)
    if (first := next(batches, None)) is None:
        raise ValueError("there are no rows: export at least one item")
    catalog = as_ids(item_ids)
    seal = catalog_seal(first.checkpoint, catalog, first.steps)

    def form(batch: Rows) -> str:
        kind = f"{batch.vectors.dtype}[{batch.vectors.shape[1]}]"
        return f"{kind} of checkpoint {batch.checkpoint} with the steps {list(batch.steps)}"

    with _replacing(Path(directory), "item_vectors.seal.json") as out:
        ids, tags = [], []
        with (out / "item_vectors.npy").open("wb") as file:
            shape = len(catalog), first.vectors.shape[1]
            header = {"descr": first.vectors.dtype.str, "fortran_order": False, "shape": shape}
            np.lib.format.write_array_header_1_0(file, header)
            for batch in chain([first], (under_id(each, first.checkpoint) for each in batches)):
                if form(batch) != form(first):
                    raise ValueError(f"some rows are {form(first)}, and some {form(batch)}: treat all alike")
                file.write(np.ascontiguousarray(batch.vectors).data)
                ids.append(batch.ids)
                tags.append(batch.tags)
        written = np.concatenate(ids)
        if catalog_seal(first.checkpoint, written, first.steps) != seal:
            raise ValueError(
                f"{len(np.setdiff1d(catalog, written))} of item_ids have no row, and "
                f"{len(np.setdiff1d(written, catalog))} rows are not in item_ids: embed each item once"
            )
        np.save(out / "item_ids.npy", written)
        np.save(out / "item_vectors.tags.npy", np.concatenate(tags))
        (out / "item_vectors.seal.json").write_text(seal)


def _read_parts(path: Path) -> Any:
    import pyarrow as pa
    import pyarrow.parquet as pq

    if not path.is_dir():
        return pq.read_table(path)
    return pa.concat_tables(map(_read_parts, sorted(path.glob("[!_.]*"))))


def read_rows(directory: str | PathLike[str]) -> Rows:
    """The rows that `write_rows` wrote, or those of a sealed directory of Parquet parts, if none is missing.

    The former are mapped, and the latter read into memory. `transform` and `carry_over` check their tags.
    """
    path = Path(directory)
    parquet = (path / "_seal.json").exists()
    seal = json.loads((path / ("_seal.json" if parquet else "item_vectors.seal.json")).read_bytes())
    checkpoint, steps = checkpoint_in(seal), tuple(seal.get("steps", ()))
    if parquet:
        rows = Rows.from_arrow(_read_parts(path), checkpoint, steps)
    else:
        ids, tags = np.load(path / "item_ids.npy"), np.load(path / "item_vectors.tags.npy")
        rows = Rows(as_ids(ids), np.load(path / "item_vectors.npy", "r"), as_ids(tags), checkpoint, steps)
    if json.loads(catalog_seal(checkpoint, rows.ids))["ids_digest"] != seal["ids_digest"]:
        raise ValueError(
            f"the seal does not hold: the {len(rows)} rows in {path} are not the {seal['items']} items of "
            "their job's input: run that job again"
        )
    return rows
