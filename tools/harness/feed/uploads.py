"""The videos that are uploaded during a run, and when each comes. Their ids count from 1."""

from pathlib import Path

import numpy as np
import pyarrow as pa
from pyarrow import compute, parquet

from harness.attribute_workload import NOW
from harness.export import Export
from make_export import CHUNK, DIM, Catalog, draw_model, training_run

ITEMS_FOR_ONE_A_SECOND, LEAST_RATE = 400_000, 5
BURST, BURST_TIMES = range(20, 30), 10  # the seconds of each minute, and so many times as many uploads


def upload_times(items: int, seconds: int) -> np.ndarray:
    """Seconds from the start, for a catalog of that size."""
    rate = max(LEAST_RATE, items // ITEMS_FOR_ONE_A_SECOND)
    counts = rate * np.where(np.isin(np.arange(seconds) % 60, BURST), BURST_TIMES, 1)
    return np.concatenate([second + np.arange(count) / count for second, count in enumerate(counts)])


def write_uploads(
    out: Path, catalog: Catalog, export: Export, generations: tuple[int, ...], seconds: int
) -> None:
    """Each is drawn as a random item of the catalog was, and takes that item's attributes."""
    times, rng = upload_times(catalog.items, seconds), np.random.default_rng([catalog.seed, 12])
    ids, rows = 1 + np.arange(len(times)), rng.integers(catalog.items, size=len(times))
    topics = np.searchsorted(catalog.starts, rows, side="right") - 1
    ranks = rows - catalog.starts[topics]
    np.save(out / "times.npy", times)
    for generation in generations:
        own = Export(out / training_run(catalog.seed, generation))
        own.directory.mkdir()
        np.save(own.ids, ids)
        rotation = draw_model(catalog, generation)["rotation"]
        vectors = np.lib.format.open_memmap(own.vectors, "w+", np.float32, (len(ids), DIM))
        for piece in (slice(first, first + CHUNK) for first in range(0, len(ids), CHUNK)):
            rng = np.random.default_rng([catalog.seed, 13, piece.start])
            vectors[piece] = catalog.draw_vectors(rng, topics[piece], ranks[piece]) @ rotation
        vectors.flush()
    table = _attributes_of(catalog.ids(topics, ranks), export)
    for name, values in ("item_id", ids), ("uploaded", NOW + times.astype(np.int64)):
        table = table.set_column(table.column_names.index(name), name, pa.array(values))
    parquet.write_table(table, out / "attributes.parquet")


def _attributes_of(ids: np.ndarray, export: Export) -> pa.Table:
    batches = parquet.ParquetFile(export.attributes).iter_batches(CHUNK)
    table = pa.Table.from_batches([each.filter(np.isin(each["item_id"].to_numpy(), ids)) for each in batches])
    return table.take(compute.index_in(ids, table["item_id"].combine_chunks()))


class Uploads:
    """Reads what `write_uploads` wrote. Each training run has a directory like an export's."""

    def __init__(self, directory: Path, runs: list[str]) -> None:
        self.directory = directory
        self.times: np.ndarray = np.load(directory / "times.npy")
        self.attributes = directory / "attributes.parquet"
        self.exports = {run: Export(directory / run) for run in runs}
