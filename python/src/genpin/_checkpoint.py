"""A finished checkpoint, from which both halves of an export are made."""

import json
import os
import tempfile
import threading
from collections.abc import Callable, Iterable, Mapping
from contextlib import closing, suppress
from functools import lru_cache, partial
from os import PathLike
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from genpin import _export_files as files
from genpin._checkpoint_files import Manifest, sha256_of
from genpin._child import Child
from genpin._loaded import Loaded
from genpin._messages import Request
from genpin._row_files import write_rows
from genpin._rows import FORMAT, Rows, as_ids

NEW_FORM = """save the model in a directory, and export from that:

    import towers  # your file, with load, embed_items, embed_user and export_tower

    torch.save(model.state_dict(), "checkpoints/7/model.pt")
    with seal.finish_checkpoint("checkpoints/7", model, code=towers, items=ids, histories=histories) as saved:
        saved.write_tower("out/7", training_run="run-7", histories=histories)
        saved.write_items("out/7", item_ids=ids)

Another job opens it with seal.Checkpoint("checkpoints/7"), whose embed(batch) gives sealed rows and whose id
is for catalog_seal. To add items to a run that an earlier release sealed, give finish_checkpoint that run's
export as same_items_as. See "Export your model" in the manual."""


def _new_user(embed: Callable[[Request], np.ndarray]) -> list[files.Answer]:
    """The vector of an empty history, which shows best what padding means. A trainer need not have one."""
    with suppress(Exception):
        _, known = files.read_histories([Request([])], embed)
        return [(sent, vector) for sent, vector in known if np.isfinite(vector).all() and np.any(vector)]
    return []


class Checkpoint:
    """A directory that `finish_checkpoint` has finished. Its model runs only in processes of its own.

    The first `embed` starts one, which lasts until `close`. Threads may share a checkpoint, and take turns.
    It may be pickled, as for a Spark task, if the receiver sees the directory under the same path.
    """

    def __init__(self, directory: str | PathLike[str]) -> None:
        if not isinstance(directory, str | PathLike):
            raise TypeError(f"a checkpoint is a directory, and no {type(directory).__name__}: {NEW_FORM}")
        self.directory = Path(directory).resolve()  # A link such as "latest" may move on.
        self._manifest = Manifest.read(self.directory)
        self.id = self._manifest.checkpoint_id
        # By process, since a fork must use neither its parent's child nor its lock.
        self._children, self._locks = dict[int, Child](), dict[int, threading.Lock]()

    def embed(self, batch: Any) -> Rows:
        """The sealed rows of some ids, or of a batch such as a data frame if there is an `id_column`."""
        if self._manifest.id_column is None:
            batch = as_ids(batch)
        with self._lock():
            child = self._children.get(os.getpid())
            if child is None or not child.is_running:
                child = Child(Loaded, self.directory, self._manifest, ["item"])
                self._children[os.getpid()] = child
            try:
                rows: Rows = child.call("embed_items", batch)
            except Exception:  # A bad batch costs no new load, but a model that it has spoilt does.
                try:
                    child.call("check")
                except Exception:
                    child.close()
                raise
        return rows

    def write_items(
        self, directory: str | PathLike[str], *, item_ids: ArrayLike, batch_size: int = 4096
    ) -> None:
        """Embeds a catalog, and writes it as `write_rows` does."""
        if self._manifest.id_column is not None:
            raise ValueError(
                "this checkpoint embeds batches that have more than ids: "
                "use seal.write_rows(directory, map(checkpoint.embed, batches), item_ids=ids)"
            )
        ids = as_ids(item_ids)
        batches = (ids[first : first + batch_size] for first in range(0, len(ids), batch_size))
        write_rows(self._outside(directory), map(self.embed, batches), item_ids=ids)

    def write_tower(
        self,
        directory: str | PathLike[str],
        *,
        training_run: str,
        histories: Iterable[Request],
        ports: Mapping[str, str | int] | None = None,
    ) -> None:
        """Writes `tower.onnx`, its seal and `histories.jsonl`, in place of any there.

        `histories` are about 10,000 real requests, on which `publish` tunes and checks the search. `ports`
        states what it has flags for, such as `{"ids_input": "sequence", "padding": "left"}`.
        """
        files.check_stamps(training_run, ports)
        with (
            files.replacing(self._outside(directory), "tower.seal.json") as out,
            tempfile.TemporaryDirectory(dir=out) as raw,
        ):
            # An exporter may change the model, so this process embeds no items.
            with closing(Child(Loaded, self.directory, self._manifest, ["user"])) as child:
                embed = partial(child.call, "embed_user")
                sent, known = files.read_histories(histories, embed)
                if not sent:
                    raise ValueError("histories is empty: pass about 10,000 real requests")
                if not any(request.features for request in sent):
                    known = _new_user(embed) + known
                child.call("export_tower", Path(raw) / "tower.onnx")
            files.write_stamped_tower(out, Path(raw) / "tower.onnx", training_run, ports or {})
            files.write_histories(out, sent)
            files.write_user_vectors(out, known)
            (out / "training_run.txt").write_text(training_run + "\n", encoding="utf-8")
            seal = {
                "format": FORMAT,
                "checkpoint": self.id,
                "graph_sha256": sha256_of(out / "tower.onnx"),
                "data_sha256": {path.name: sha256_of(path) for path in out.glob("tower.data")},
                "user_vectors_sha256": sha256_of(out / "tower.vectors.json"),
            }
            (out / "tower.seal.json").write_text(json.dumps(seal) + "\n")

    def close(self) -> None:
        """Frees the model's memory. A later `embed` loads it again."""
        with self._lock():
            if child := self._children.pop(os.getpid(), None):
                child.close()

    def __enter__(self) -> "Checkpoint":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __reduce__(self) -> tuple[Any, ...]:
        return _received, (self.directory, self._manifest.text)

    def _lock(self) -> threading.Lock:
        return self._locks.setdefault(os.getpid(), threading.Lock())

    def _outside(self, directory: str | PathLike[str]) -> Path:
        path = Path(directory).resolve()
        if path.is_relative_to(self.directory):
            raise ValueError(f"{directory} is in the checkpoint, which must not change: export elsewhere")
        return path


@lru_cache(maxsize=1)  # so that a worker's tasks share one loaded model
def _received(directory: Path, manifest: str) -> Checkpoint:
    checkpoint = Checkpoint(directory)
    if checkpoint._manifest.text != manifest:
        raise ValueError(
            f"{directory} is another checkpoint here than where it was opened: never reuse a path"
        )
    return checkpoint
