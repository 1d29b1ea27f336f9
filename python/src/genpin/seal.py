"""Writes sealed exports, whose tower and items prove that they come from one checkpoint.

The trainer saves its model in a directory, and calls `finish_checkpoint`. Any job can then open that as a
`Checkpoint`, to write the tower or to embed items. An item job in many parts calls `Checkpoint.embed` in each
task, and `catalog_seal` in its driver.

Needs the `export` extra, and pyarrow for Parquet.
"""

from typing import NoReturn

from genpin._checkpoint import NEW_FORM, Checkpoint
from genpin._finish import finish_checkpoint
from genpin._row_files import read_rows, write_rows
from genpin._rows import Rows, catalog_seal

__all__ = ["Checkpoint", "Rows", "catalog_seal", "finish_checkpoint", "read_rows", "write_rows"]


def _of_a_live_model(*_: object, **__: object) -> NoReturn:
    raise TypeError(f"a model in memory can no longer be sealed, since it may hold stale state: {NEW_FORM}")


checkpoint_id = embed_rows = write_items = write_tower = _of_a_live_model
