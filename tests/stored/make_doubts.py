"""Makes doubts-0.7.0.tar.xz for test_attributes_in_doubt.py. Run it as make_store.py, with only ARCHIVE."""

import shutil
import sys
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa
import pyarrow.parquet as pq
from stored.make_store import CATALOG, PASSING, plain_export, publish

from harness.cluster import local_cluster


def table(cluster, ids, **columns):
    path = cluster.directory / "attributes.parquet"
    pq.write_table(pa.table({"item_id": ids} | {name: [it] * len(ids) for name, it in columns.items()}), path)
    return "--attributes", path


def publish_with(cluster, seed, *flags, **columns):
    export = plain_export(cluster.directory / f"export-{seed}", seed)
    return publish(cluster, export, table(cluster, CATALOG, **columns), "--unsealed", *flags)


def make(cluster):
    publish_with(cluster, 0, topScore=0)
    cluster.run("items set", *table(cluster, [101], topScore=4))
    publish_with(cluster, 1, AgeRating=0, creator="ann", top_score=0)
    cluster.run("items set", *table(cluster, [100], AgeRating=18))
    publish_with(cluster, 2, age_rating=0, creator=0, top_score=0, zone=0, views=0)
    cluster.run("items set", *table(cluster, [102], creator=7))
    cluster.run("forget", 1)  # Only the log has `topScore` now.
    cluster.run("model create", "wide")
    publish_with(cluster, 3, "--model", "wide", zone=0, Zone=1)


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        with local_cluster(Path(scratch) / "cluster", 2, 1, hosts=1) as made:
            make(made)
        shutil.copytree(made.directory / "store", Path(scratch) / "store", ignore=PASSING)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(Path(scratch) / "store", "store")
