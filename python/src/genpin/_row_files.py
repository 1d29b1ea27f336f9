"""Writes and reads a sealed catalog."""

import json
from collections.abc import Iterable
from itertools import chain
from os import PathLike
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from genpin._export_files import replacing
from genpin._rows import Rows, as_ids, catalog_seal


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

    with replacing(Path(directory), "item_vectors.seal.json") as out:
        ids, tags = [], []
        with (out / "item_vectors.npy").open("wb") as file:
            shape = len(catalog), first.vectors.shape[1]
            header = {"descr": first.vectors.dtype.str, "fortran_order": False, "shape": shape}
            np.lib.format.write_array_header_1_0(file, header)
            for batch in chain([first], batches):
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
    checkpoint, steps = seal["checkpoint"], tuple(seal.get("steps", ()))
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
