"""Replica processes that hold many shards."""

import json
from collections import Counter

from outcomes import assert_all_complete, wait_for_missing, window

from harness import faults
from harness.checker import checked_load
from harness.footprint import fetched_bytes, holders, stored_bytes
from harness.program import genpin, wait_until


def ready_copies(status):
    """How many live processes are ready on each shard of the serving generation."""
    return Counter(
        shard
        for node in status["nodes"]
        for held in node["generations"]
        if held["generation"] == status["serving"]
        for shard in held["ready_shards"]
    )


def test_hosts_share_all_copies_and_read_each_shard_from_the_store_once(start_cluster, exports):
    cluster = start_cluster(16, 3, "--hosts", 6)
    replicas = cluster.nodes("replica")
    assert [(len(node.shards), node.shard) for node in replicas] == [(8, None)] * 6
    for shard in range(16):
        assert len({node.zone for node in cluster.nodes("replica", shard)}) == 3
    first = cluster.publish(exports[0])
    nodes, stored = holders(cluster), stored_bytes(cluster)
    read = fetched_bytes(nodes, "store")
    with checked_load(cluster, exports[0]) as load:
        cluster.publish(exports[1])
        size, read = stored_bytes(cluster) - stored, fetched_bytes(nodes, "store") - read
        fetched = fetched_bytes(nodes, "store") + fetched_bytes(nodes, "peer")
        cluster.rollback(first)
        assert fetched_bytes(nodes, "store") + fetched_bytes(nodes, "peer") == fetched
    assert_all_complete(load)
    manifest = max(path.stat().st_size for path in (cluster.directory / "store/default/manifests").iterdir())
    assert size <= read <= size + (len(nodes) - 1) * manifest


def test_too_few_hosts_are_refused(tmp_path):
    result = genpin("cluster", "up", "--dir", tmp_path, "--replicas", 3, "--hosts", 2, check=False)
    assert result.returncode == 1 and "--hosts must be at least --replicas" in result.stderr


def test_lost_hosts_cost_exactly_the_shards_that_only_they_held_and_return_to_them(start_cluster, exports):
    cluster = start_cluster(8, 2, "--hosts", 4)
    cluster.publish(exports[0])
    before = {node.name: node.shards for node in cluster.nodes("replica")}
    kept, wiped = cluster.nodes("replica", 0)
    with checked_load(cluster, exports[0]) as load:
        cluster.kill(kept)
        one_lost = window()
        cluster.kill(wiped)
        wait_for_missing(cluster, set(kept.shards) & set(wiped.shards))
        faults.wipe_disk(wiped)
        cluster.restart(kept, wiped)
        cluster.wait_until_ready()
        wait_for_missing(cluster, [])
        healed = window()
    assert_all_complete(load, one_lost)
    assert_all_complete(load, healed)
    cluster.refresh()
    assert {node.name: node.shards for node in cluster.nodes("replica")} == before


def test_a_data_directory_of_the_first_release_keeps_its_shard(start_cluster, exports):
    cluster = start_cluster(2, 1)
    cluster.publish(exports[0])
    node = cluster.nodes("replica", 1)[0]
    cluster.kill(*cluster.nodes("etcd"), node)
    path = node.data_dir / "identity.json"
    path.write_text(
        json.dumps({"format": 1, "cluster_id": json.loads(path.read_text())["cluster_id"], "shard": 1})
    )
    cluster.restart(node)
    wait_until(cluster.node(node.name).ready, "the replica to load its shard")
    wait_for_missing(cluster, [])
