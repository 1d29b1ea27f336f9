"""The Python writer, with each write in the cluster's timeline for the checker."""

import time
from tempfile import NamedTemporaryFile
from typing import Any

import numpy as np
import pyarrow as pa
from pyarrow import parquet

from genpin import LogState, Writer, seal
from harness.cluster import Cluster
from harness.export import Export
from harness.timeline import Addition, AttributeChange


class RecordingWriter(Writer):
    """Its items come from whole exports with attributes, one for each run."""

    def __init__(self, cluster: Cluster, exports: list[Export]) -> None:
        super().__init__([str(node.grpc) for node in cluster.nodes("controller")], timeout=300)
        self._cluster, self._exports = cluster, {export.training_run: export for export in exports}

    def embed(self, run: str, ids: np.ndarray) -> tuple[seal.Rows, Any]:
        export = self._exports[run]
        rows = export.rows_of(ids)
        return seal.read_rows(export.directory)[rows], parquet.read_table(export.attributes).take(rows)

    def add(self, training_run: str, rows: seal.Rows, attributes: Any = None) -> LogState:
        export = self._exports[training_run]
        entry = Addition(training_run, str(export.directory), rows.ids.tolist(), time.time_ns())
        entry.attributes = "" if attributes is None else str(export.attributes)
        self._cluster.timeline.additions.append(entry)
        state = super().add(training_run, rows, attributes)
        entry.position = state.position
        return state

    def set_attributes(self, item_ids: Any, attributes: Any) -> LogState:
        with NamedTemporaryFile(dir=self._cluster.directory, suffix=".parquet", delete=False) as file:
            parquet.write_table(pa.table({"item_id": item_ids, **attributes}), file)
        entry = AttributeChange(file.name, time.time_ns())
        self._cluster.timeline.changes.append(entry)
        state = super().set_attributes(item_ids, attributes)
        entry.ended_ns, entry.position = time.time_ns(), state.position
        return state
