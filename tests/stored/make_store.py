"""Makes an archive for tests/test_stores_of_releases.py with a release's own program.

    PYTHONPATH=tools:RELEASE/tests:tests:RELEASE/python/src GENPIN=RELEASE/build/bin/genpin \\
        .env/bin/python tests/stored/make_store.py KIND ARCHIVE

RELEASE is a built checkout. Its Python package and its tests/pipeline.py seal the exports.
For `plain`, leave both out of the path.
"""

import json
import shutil
import sys
import tarfile
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from arms import keyed
from pipeline import NumpyModel, write_items, write_tower
from towers import ITEMS, item_vectors, tower, write_export

from harness.cluster import local_cluster
from harness.export import Export
from harness.program import finish, wait_until

USER = {"item_ids": [1], "count": 2000, "require_complete": True}
CATALOG = np.flatnonzero(np.arange(ITEMS) % 50 < 30)
ADDED = range(5001, 5041)  # at positions 1 to 40
GIVEN_UP = 5002
ADDED_TO_EXP = 6001
RATINGS = {5003: 16} | {item: 12 + item % 2 for item in range(100, 120)}  # The others are 0.
TAKEN_DOWN = {7, 5010}
PASSING = shutil.ignore_patterns(".*", "ballast", "room-check")


def vectors_of(seed):
    return np.round(item_vectors(seed) * 8) / 8  # so that they compress


def sealed_export(directory, seed):
    model = NumpyModel()
    model.update(views=vectors_of(seed), items=vectors_of(seed))
    write_tower(directory, model, 0, f"run{seed}")
    write_items(directory, model, CATALOG)
    return Export(directory)


def plain_export(directory, seed):
    export = write_export(directory, tower(run=f"run{seed}", table=vectors_of(seed)), run=f"run{seed}")
    np.save(export.vectors, vectors_of(seed)[CATALOG])
    np.save(export.ids, CATALOG)
    return export


def rated(cluster, ratings):
    path = cluster.directory / "ratings.csv"
    path.write_text("item_id,rating\n" + "".join(f"{item},{value}\n" for item, value in ratings.items()))
    return "--attributes", path


def publish(cluster, export, build_flags, *flags):
    index = export.build_index(2, cluster.directory / f"index-{export.training_run}", *build_flags)
    files = "--tower", export.tower, "--index", index, "--histories", export.histories
    return int(cluster.run("publish", *files, "--accept-cost", *flags).stdout)


def unrated(cluster):
    return rated(cluster, dict.fromkeys(CATALOG, 0))


def add(cluster, seed, *items):
    np.save(vectors := cluster.directory / "vectors.npy", vectors_of(seed)[np.array(items) % ITEMS])
    np.save(ids := cluster.directory / "ids.npy", items)
    files = "--vectors", vectors, "--ids", ids, *rated(cluster, dict.fromkeys(items, 0))
    cluster.run("items add", "--training-run", f"run{seed}", *files, "--unsealed")


def position(cluster):
    return "--position", cluster.run("items position").stdout.strip()


def arms(cluster):
    return [cluster.query(keyed(key, model="feed"))[1].get("model") for key in range(100)]


def plain(scratch, out):
    """All that releases before 0.6.0 can store."""
    with local_cluster(scratch / "cluster", 2, 1) as cluster:
        for seed in 0, 1:
            publish(cluster, plain_export(scratch / str(seed), seed), [])
        cluster.run("rollback", "--to", 1)
        cluster.takedown("add", [*TAKEN_DOWN, 8])
        cluster.takedown("remove", [8])
    shutil.copytree(cluster.directory / "store", out / "store", ignore=PASSING)


def full(scratch, out):
    """Two models, a route, a lease, packs, changed attributes and a repair. And an export to publish next."""
    sealed_export(out / "export", 2)
    with local_cluster(scratch / "cluster", 2, 1, hosts=2) as cluster:
        cluster.run("drain", "replica-0")
        segments = cluster.directory / "store/default/items/segments"
        publish(cluster, sealed_export(scratch / "0", 0), unrated(cluster))
        cluster.run("model create", "exp")
        publish(cluster, sealed_export(scratch / "1", 1), unrated(cluster), "--model", "exp")
        cluster.run("rollback", "--to", 1)
        cluster.run("keep", 1)
        for share in 50, 30:
            cluster.route("feed", default=100 - share, exp=share)
        for item in ADDED:
            add(cluster, 0, item)
            if item == GIVEN_UP:
                next(segments.glob("*/0000000002-*")).unlink()
        cluster.run("items repair")
        add(cluster, 1, ADDED_TO_EXP)
        jobs = []
        for item, value in [*dict.fromkeys(RATINGS, 18).items(), *RATINGS.items()]:
            jobs.append(cluster.start("items set", *rated(cluster, {item: value})))
            wait_until(lambda: len(list(segments.glob("attributes/0*"))) == len(jobs), "a segment of its own")
        for job in jobs:
            finish(job)
        cluster.takedown("add", [*TAKEN_DOWN, 8])
        cluster.takedown("remove", [8])
        wait_until(
            lambda: len({path.parent for path in segments.glob("*/pack-*")}) == 2, "packs of both kinds"
        )
        facts = {"arms": arms(cluster), "lease": int(time.time()) + 60}
        cluster.run("takedown lease", "--until", facts["lease"])
        (out / "facts.json").write_text(json.dumps(facts))
    shutil.copytree(cluster.directory / "store", out / "store", ignore=PASSING)


def restored(scratch, out):
    """A log of one entry beside a generation of position 3. It then gets a change and three additions."""
    copy = scratch / "restored/store"
    with local_cluster(scratch / "lost", 2, 1, hosts=1) as lost:
        publish(lost, sealed_export(scratch / "1", 1), unrated(lost))
        add(lost, 1, 7001)
        shutil.copytree(lost.directory / "store/default/items", copy / "default/items")
        for item in 7002, 7003:
            add(lost, 1, item)
        publish(lost, sealed_export(scratch / "0", 0), [*unrated(lost), *position(lost)])
    shutil.copytree(
        lost.directory / "store", copy, ignore=shutil.ignore_patterns("items"), dirs_exist_ok=True
    )
    with local_cluster(copy.parent, 2, 1, hosts=1) as cluster:
        cluster.wait_until_ready()
        add(cluster, 0, ADDED[0])
        cluster.run("items set", *rated(cluster, {100: 12}))
        for item in ADDED[1:3]:
            add(cluster, 0, item)
    shutil.copytree(copy, out / "store", ignore=PASSING)


def titled(cluster, titles):
    path = cluster.directory / "titles.csv"
    path.write_text("item_id,title,rating\n" + "".join(f"{item},{text},7\n" for item, text in titles.items()))
    return "--attributes", path


def strings(scratch, out):
    """An index and a log with only the hashes of strings. Item 100 is set to "common", and 101 to "gone"."""
    with local_cluster(scratch / "cluster", 2, 1, hosts=1) as cluster:
        publish(cluster, sealed_export(scratch / "0", 0), titled(cluster, dict.fromkeys(CATALOG, "old")))
        cluster.run("items set", *titled(cluster, {100: "common", 101: "gone"}))
    shutil.copytree(cluster.directory / "store", out / "store", ignore=PASSING)


if __name__ == "__main__":
    kind, name = sys.argv[1:]
    with TemporaryDirectory() as scratch, TemporaryDirectory() as out:
        kinds = {"plain": plain, "full": full, "restored": restored, "strings": strings}
        kinds[kind](Path(scratch), Path(out))
        with tarfile.open(name, "w:xz") as archive:
            for path in Path(out).iterdir():
                archive.add(path, path.name)
