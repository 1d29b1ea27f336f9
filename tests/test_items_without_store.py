"""While the store is away, a replica loads its added items from its own disk, or from a peer's."""

import shutil

import numpy as np
import pytest
from arms import bucket_behind
from test_item_attributes import marked, set_creators
from test_stored_formats import STORED, unpack

from harness import faults, program
from harness.cable import Cable
from harness.cluster import local_cluster
from harness.export import Export
from harness.uploads import add_items, items_of, without


def await_complete(cluster, position):
    request = {"require_complete": True, "min_position": position}
    program.wait_until(lambda: cluster.query(request)[0] == 200, "a complete answer")


@pytest.fixture
def fill(attributed, tmp_path):
    def publish_and_add(cluster):
        ids = np.load(attributed[0].ids)[:30]
        cluster.publish(without(attributed[0], ids, tmp_path / "catalog"))
        for part in range(3):
            add_items(cluster, items_of(attributed[0], ids[part::3], tmp_path / f"items{part}"))
        return set(ids), set_creators(cluster, ids, [-7] * len(ids))

    return publish_and_add


def test_a_replica_that_has_gained_shards_restarts(start_cluster, fill):
    cluster = start_cluster(2, 1, "--hosts", 2)
    ids, position = fill(cluster)
    leaving, staying = cluster.nodes("replica")
    cluster.run("drain", leaving.name)
    cluster.kill(leaving, staying)
    with faults.away(cluster.directory / "store"):
        cluster.restart(staying)
        await_complete(cluster, position)
        assert marked(cluster) == ids


@pytest.mark.parametrize("after_cutover", [False, True])
def test_a_replica_with_an_empty_disk_copies_from_its_peer(start_cluster, fill, tmp_path, after_cutover):
    cluster = start_cluster(1, 2)
    ids, position = fill(cluster)
    empty, peer = cluster.nodes("replica")
    # No relay has the segments in memory then.
    cluster.kill(empty, peer)
    cluster.restart(peer)
    await_complete(cluster, position)
    if after_cutover:
        cluster.restart(empty)
        cluster.publish(Export(tmp_path / "catalog"), "--exact", "--accept-cost")
        cluster.kill(cluster.node(empty.name))
    faults.wipe_disk(empty)
    with faults.away(cluster.directory / "store"):
        cluster.restart(empty)
        cluster.wait_until_ready(empty)
        cluster.kill(cluster.node(peer.name))
        await_complete(cluster, position)
        assert marked(cluster) == ids


def test_a_replica_with_an_index_of_an_earlier_release_restarts(tmp_path):
    export = Export(unpack(STORED / "format-3.tar.xz", tmp_path) / "export")
    shutil.copytree(tmp_path / "store", tmp_path / "cluster/store")
    np.save(tmp_path / "vectors.npy", np.load(export.vectors)[:1])
    flags = "--unsealed", "--vectors", tmp_path / "vectors.npy", "--ids", tmp_path / "ids.npy"
    with local_cluster(tmp_path / "cluster", 2, 1) as cluster:
        for item in (-1, -2):
            np.save(tmp_path / "ids.npy", [item])
            position = int(cluster.run("items add", "--training-run", export.training_run, *flags).stdout)
        await_complete(cluster, position)
        cluster.kill(*cluster.nodes("replica"))
        with faults.away(cluster.directory / "store"):
            cluster.restart(*cluster.nodes("replica"))
            await_complete(cluster, position)


def test_a_replica_of_many_shards_copies_from_its_peer_while_the_store_is_silent(start_cluster, fill):
    cluster = start_cluster(4, 2, "--hosts", 2, "--store", "s3")
    ids, position = fill(cluster)
    with Cable() as cable:
        bucket_behind(cable, cluster, [*cluster.nodes("controller"), cluster.nodes("replica")[0]])
        cluster.takedown("add", [-1])  # By then a leader has named its store, which a new node needs.
        cable.cut()
        empty, peer = cluster.nodes("replica")
        cluster.relaunch(empty, {"--data-dir": cluster.directory / "data/empty"}).wait_until_ready()
        cluster.kill(peer)
        await_complete(cluster, position)
        assert marked(cluster) == ids
