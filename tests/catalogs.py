"""Catalogs of any size and dimension, for tests that follow them through the item log."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from towers import ITEMS, TOPIC, tower, write_export


def topical(rng, items, dim, spread=1):
    """The first rows suit towers.histories."""
    centres = rng.standard_normal((ITEMS // TOPIC, dim), np.float32)
    topics = np.arange(items) // TOPIC % len(centres)
    return (centres[topics] + spread * rng.standard_normal((items, dim), np.float32)) / 8


def publish_catalog(cluster, directory, vectors, ids, attributes, *flags):
    """Publishes these items of the run `run` at the log's end, despite any hold. Returns the generation."""
    model = tower(output=f"float[batch,{vectors.shape[1]}] user_vector", table=vectors[:ITEMS])
    export = write_export(directory, model)
    np.save(export.vectors, vectors)
    np.save(export.ids, ids)
    pq.write_table(pa.table({"item_id": ids} | attributes), export.attributes)
    position = cluster.run("items position").stdout.split()[-1]
    index = export.build_index(cluster.shards, directory / "index", "--position", position)
    files = "--tower", export.tower, "--index", index, "--histories", export.histories
    before = cluster.status()["serving"]
    cluster.run("publish", *files, *export.flags, *flags, "--allow-weak-pair", "--no-wait")

    def goes_live(status):
        if reasons := set(status.get("held_for", [])) - {"fresh-gap", "copies"}:
            cluster.run("accept", status["staged"], "--for", ",".join(reasons), check=False)
        return status["serving"] != before

    return cluster.wait_for_status("the export to go live", goes_live)["serving"]
