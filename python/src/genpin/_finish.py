"""The trainer's part: it adds its code and some vectors to the files that it has saved."""

import ast
import importlib
import os
import pickle
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from copy import deepcopy
from dataclasses import replace
from itertools import starmap
from os import PathLike
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np

from genpin import _export_files as files
from genpin import _known_vectors as known
from genpin._checkpoint import Checkpoint
from genpin._checkpoint_files import (
    CODE,
    LOADS_DIFFER,
    MANIFEST,
    OWN,
    Manifest,
    Watch,
    digests_of,
    file_names,
)
from genpin._child import Child
from genpin._eval_mode import evaluating
from genpin._loaded import Loaded, embed_batch, embed_request
from genpin._messages import Request
from genpin._outside_files import is_unchanged
from genpin._row_files import read_rows
from genpin._rows import as_ids
from genpin._trial import Trial

_FUNCTIONS = "load", "embed_items", "embed_user", "export_tower"
_KNOWN_ITEMS, _LARGEST_BATCH = 256, 4096
# Nothing else ties a checkpoint to an earlier export, so this allows little more than rounding to float16.
_SAME_ITEMS = 1e-3


def _source_of(code: ModuleType) -> bytes:
    path = Path(getattr(code, "__file__", None) or "")
    if path.suffix != ".py":
        raise TypeError(
            f"code must be a module with a .py file, from which a new process can import {_FUNCTIONS}. In a "
            "notebook, put those and the model's class in a cell that begins with `%%writefile towers.py`, "
            "then `import towers`, and pass code=towers"
        )
    if missing := [name for name in _FUNCTIONS if not callable(getattr(code, name, None))]:
        raise TypeError(f"{path} lacks {missing}: define them at its top level")
    source = code.__spec__.loader.get_data(str(path)) if code.__spec__ else path.read_bytes()  # type: ignore[union-attr]
    conditions = [ast.unparse(it.test) for it in ast.parse(source).body if isinstance(it, ast.If)]
    if code.__name__ == "__main__" and not any("__name__" in condition for condition in conditions):
        raise ValueError(
            f"{path} would train again in each process that imports it: move all but its definitions under "
            '`if __name__ == "__main__":`'
        )
    return bytes(source)


def _sample_of_items(items: Any, id_column: str | None) -> Any:
    count = len(ids := as_ids(items[id_column] if id_column else items))
    if count == 0 or (id_column and count > _LARGEST_BATCH):
        raise ValueError(
            f"items has {count} rows: pass about {_KNOWN_ITEMS}, drawn from all over the catalog"
        )
    if id_column:
        return items
    return ids[np.random.default_rng(0).choice(count, min(count, _KNOWN_ITEMS), replace=False)].tolist()


def _tower_inputs(request: Request) -> dict[str, Any]:
    """Not the request itself, whose class a later release may change."""
    return deepcopy({name: getattr(request, name) for name in ("item_ids", "weights", "features")})


def _id_of_export(export: str | PathLike[str], ids: np.ndarray, vectors: np.ndarray) -> str:
    """Fails unless it has these vectors."""
    rows = read_rows(export)
    if rows.steps:
        raise ValueError(
            f"the rows in {export} went through the steps {list(rows.steps)}: pass the rows from before"
        )
    _, own, places = np.intersect1d(ids, rows.ids, return_indices=True)
    if 2 * len(own) < len(ids):
        raise ValueError(
            f"{export} has only {len(own)} of {len(ids)} sampled items: take items from its catalog"
        )
    rows[places].check()
    _check_same(export, vectors[own], rows.vectors[places])
    return rows.checkpoint


def _check_same(export: str | PathLike[str], found: np.ndarray, due: np.ndarray) -> None:
    if (worst := known.differences(found, due).max()) > _SAME_ITEMS:
        raise ValueError(
            f"the model's item vectors differ from those in {export} by up to {worst:.1%}: load the weights "
            "of that export, and embed with its features and in its precision"
        )


def _check_every_row(
    export: str | PathLike[str], batches: Iterable[Any] | None, directory: Path, manifest: Manifest
) -> None:
    rows = read_rows(export)
    order, compared = np.argsort(rows.ids), np.zeros(len(rows.ids), bool)
    sorted_ids = rows.ids[order]
    if batches is None:
        batches = (np.array(batch.ids) for batch in rows.batches(_LARGEST_BATCH))
    with closing(Child(Loaded, directory, manifest, ["item"])) as child:
        for batch in batches:
            found = child.call("embed_items", batch)
            places = order[np.searchsorted(sorted_ids, found.ids).clip(max=len(order) - 1)]
            if (in_export := rows.ids[places] == found.ids).any():
                (due := rows[places[in_export]]).check()
                _check_same(export, found.vectors[in_export], due.vectors)
                compared[places[in_export]] = True
    if len(left := rows.ids[~compared]):
        raise ValueError(f"all_items lacks {len(left)} of the items in {export}, such as {left[0]}")


def _is_finished(
    directory: Path,
    code: ModuleType,
    model: Any,
    id_column: str | None,
    due_id: str | None,
    may_read: list[str],
) -> bool:
    """Whether it is already a checkpoint of just these files, this code and this model."""
    try:
        manifest = Manifest.read(directory)
        if manifest.id_column != id_column or due_id not in (None, manifest.checkpoint_id):
            return False
        if manifest.may_read != may_read or not all(starmap(is_unchanged, manifest.outside_files.items())):
            return False
        if (directory / CODE).read_bytes() != _source_of(code):
            return False
        Watch(directory, manifest).check_all()
        items, users = known.Known(directory, "item"), known.Known(directory, "user")
        with evaluating(model):
            items.check(embed_batch(code, model, items.inputs(), id_column)[1])
            users.check(np.stack([embed_request(code, model, Request(**it)) for it in users.inputs()]))
    except (FileNotFoundError, LookupError, ValueError):
        return False
    return True


@contextmanager
def _unfinished(directory: Path) -> Iterator[None]:
    """If it was finished before, a run may need it. So a failure puts that back."""
    own = directory / OWN
    earlier = {file: file.read_bytes() for file in own.glob("*.*") if (directory / MANIFEST).exists()}
    own.mkdir(exist_ok=True)
    (directory / MANIFEST).unlink(missing_ok=True)
    try:
        yield
    except BaseException:
        for file, content in earlier.items():
            file.write_bytes(content)
        raise


def finish_checkpoint(
    directory: str | PathLike[str],
    model: Any,
    *,
    code: ModuleType | str,
    items: Any,
    histories: Iterable[Request],
    id_column: str | None = None,
    same_items_as: str | PathLike[str] | None = None,
    all_items: Iterable[Any] | None = None,
    may_read: Iterable[str | PathLike[str]] = (),
) -> Checkpoint:
    """Makes a checkpoint of the files in `directory`, where the trainer has just saved `model`.

    `code` is a module, or its name, whose file is copied into the checkpoint. It has four functions:

        load(directory)             builds the model from the files there
        embed_items(model, batch)   gives a row of floats for each item, in the batch's order
        embed_user(model, request)  gives a user's vector as training does
        export_tower(model, path)   saves the user tower as ONNX

    The checkpoint also gets the vectors that `model` gives some `items` and `histories` in eval mode. Each
    process that loads it must reproduce them, and one does so now.

    `items` are the catalog's ids. If a batch has more than ids, they are one batch of about 256 items from
    all over the catalog, with the ids in `items[id_column]`.

    `same_items_as` is an earlier export whose item vectors this model gives too. The checkpoint then takes
    that export's id, so that its rows and towers fit that run. Every row is compared. An export has no
    features, so with an `id_column`, `all_items` must give the batches from which it was made.

    Files outside `directory` that the code reads now must stay as they are, and it may read no others later.
    `may_read` names the files and directories that are exempt, such as the items' own images.

    A checkpoint that is already finished with these files, this code and this model stays as it is.
    """
    if same_items_as is not None and id_column is not None and all_items is None:
        raise ValueError(
            "same_items_as compares every row, and an export has no features: pass the batches from which it "
            "was made as all_items"
        )
    if isinstance(may_read, str | PathLike):
        raise TypeError(f"may_read is a list of paths: pass [{str(may_read)!r}]")
    exempt = sorted(os.path.abspath(path) for path in may_read)
    path = Path(directory).resolve()
    code = importlib.import_module(code) if isinstance(code, str) else code
    source = _source_of(code)
    if not path.is_dir() or all(Path(name).is_relative_to(OWN) for name in file_names(path)):
        raise FileNotFoundError(f"{directory} is no directory with files: save the model in one of its own")
    item_inputs = known.packed(_sample_of_items(items, id_column))
    users = files.sample_of(histories, _tower_inputs)
    if not users:
        raise ValueError("histories is empty: pass real requests")
    user_inputs = known.packed(users)
    with evaluating(model):
        ids, item_vectors = embed_batch(code, model, pickle.loads(item_inputs), id_column)
        user_vectors = [embed_request(code, model, Request(**it)) for it in pickle.loads(user_inputs)]
    earlier_id = None if same_items_as is None else _id_of_export(same_items_as, ids, item_vectors)
    if _is_finished(path, code, model, id_column, earlier_id, exempt):
        return Checkpoint(path)

    with _unfinished(path):
        (path / LOADS_DIFFER).unlink(missing_ok=True)
        (path / CODE).write_bytes(source)
        known.save(path, "item", item_inputs, item_vectors)
        known.save(path, "user", user_inputs, np.stack(user_vectors))
        name = code.__spec__.name if code.__spec__ else code.__name__  # These differ under `python -m`.
        manifest = Manifest(name, id_column, earlier_id, digests_of(path, file_names(path)), may_read=exempt)
        with closing(Child(Trial, path, manifest)) as trial:
            loads_differ = trial.call("loads_differ")
            manifest = replace(manifest, outside_files=trial.call("outside_files"))
        if same_items_as is not None:
            _check_every_row(same_items_as, all_items, path, manifest)
        if loads_differ:
            (path / LOADS_DIFFER).write_text("load leaves some weights random, so each job loads twice.\n")
            manifest = replace(manifest, files=manifest.files | digests_of(path, [LOADS_DIFFER.as_posix()]))
    written = [path / name for name in manifest.files]
    files.sync([*written, *{file.parent for file in written}, path.parent])
    with files.replacing(path / OWN, MANIFEST.name) as out:
        (out / MANIFEST.name).write_text(manifest.text)
    return Checkpoint(path)
