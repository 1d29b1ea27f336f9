"""Replica processes that hold many shards, and shards that move: joining, draining, resharding."""

import json
import os
import socket
from collections import Counter
from contextlib import contextmanager

import pytest
from outcomes import assert_all_complete, wait_for_missing, window

from harness import faults
from harness.cable import Cable
from harness.checker import checked_load
from harness.footprint import fetched_bytes, holders, stored_bytes
from harness.program import genpin, start, wait_until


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


def test_local_replicas_divide_the_cores(start_cluster):
    cluster = start_cluster(4, 1, "--hosts", 3)
    replicas = [node["args"] for node in cluster.description()["nodes"] if node["role"] == "replica"]
    cores = [int(args[args.index("--cores") + 1]) for args in replicas]
    machine = len(os.sched_getaffinity(0))
    assert len(set(cores)) == 1 and 3 <= sum(cores) <= max(machine + 2, 1.25 * machine)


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


def loads(status):
    return [len(node["shards"]) for node in status["nodes"] if node["role"] == "replica" and node["live"]]


def wait_for_rest(cluster, expected):
    """Until the live replicas own so many shards each, are ready on them, and hold no others."""

    def rests(status):
        return sorted(loads(status)) == expected and all(
            [shard for held in node["generations"] for shard in held["ready_shards"]] == node["shards"]
            for node in status["nodes"]
            if node["live"]
        )

    return cluster.wait_for_status(f"loads of {expected}", rests)


# With one copy of each shard, any gap in a move shows as a partial answer.
@pytest.mark.parametrize("copies", [1, 2])
def test_machines_join_and_are_drained_with_no_partial_answer(start_cluster, exports, copies):
    cluster = start_cluster(12, copies, "--hosts", 2)
    cluster.publish(exports[0])
    first = cluster.node("replica-0")
    with checked_load(cluster, exports[0]) as load:
        genpin("cluster", "add", "--dir", cluster.directory, "--replicas", 2)
        wait_for_rest(cluster, [3 * copies] * 4)
        rollout = cluster.start_publish(exports[1])
        cluster.wait_for_status("staging", lambda status: status["staged"] or status["serving"] == 2)
        assert "replica-0 can be stopped now" in cluster.run("drain", first.name).stderr
        cluster.kill(first)
        new = rollout.generation()
        sets = 3 // copies
        status = wait_for_rest(cluster, [12 // sets] * 3)
        assert ready_copies(status) == dict.fromkeys(range(12), 3 // sets)
        cluster.restart(first)
        assert (
            cluster.node(first.name).shards == ()
            and "drained       replica-0" in cluster.run("status").stdout
        )
        cluster.run("drain", "--undo", first.name)
        wait_for_rest(cluster, [3 * copies] * 4)
        healed = window(3)
    assert_all_complete(load)
    assert_all_complete(load, healed, generation=new)


def replace_the_only_replica(cluster):
    first = cluster.node("replica-0")
    genpin("cluster", "add", "--dir", cluster.directory, "--replicas", 1)
    cluster.run("drain", first.name)
    cluster.kill(first)


def test_a_gateway_without_etcd_follows_shards_that_move(start_cluster, exports):
    cluster = start_cluster(4, 1, "--hosts", 1, "--gateways", 1)
    cluster.publish(exports[0])
    with Cable() as cable:
        faults.put_behind(cable, cluster, cluster.nodes("gateway")[0])
        cluster.wait_until_ready()
        with checked_load(cluster, exports[0]) as load:
            cable.cut()
            replace_the_only_replica(cluster)
            window()
    assert_all_complete(load)


def test_a_gateway_that_slept_through_a_move_gives_no_partial_answer(start_cluster, exports):
    cluster = start_cluster(4, 1, "--hosts", 2, "--gateways", 1)
    cluster.publish(exports[0])
    with Cable() as cable:
        gateway = faults.put_behind(cable, cluster, cluster.nodes("gateway")[0])
        cluster.wait_until_ready()
        wait_for_missing(cluster, [])
        cluster.pause(gateway)
        cable.cut()
        replace_the_only_replica(cluster)
        cluster.resume(gateway)
        answer = wait_until(lambda: (reply := gateway.query({}))[0] == 200 and reply[1], "an answer")
    assert not answer["partial"]


def test_the_row_width_of_a_running_cluster_changes_with_no_partial_answer(start_cluster, exports):
    cluster = start_cluster(12, 1, "--hosts", 6, "--row-width", 2)
    cluster.publish(exports[0])
    with checked_load(cluster, exports[0]) as load:
        for width in (2, 3, 1):
            genpin("cluster", "up", "--dir", cluster.directory, "--row-width", width)
            status = wait_for_rest(cluster, [12 // width] * 6)
            assert ready_copies(status) == dict.fromkeys(range(12), 6 // width)
            assert len({tuple(node["shards"]) for node in status["nodes"] if node["shards"]}) == width
    assert_all_complete(load)


@contextmanager
def further_replica(cluster, directory, name, *flags):
    """One that cluster.json does not know."""
    etcd = ",".join(node.grpc for node in cluster.nodes("etcd"))
    places = ["--etcd", etcd, "--store", cluster.description()["store"], "--data-dir", directory / name]
    with socket.create_server(("127.0.0.1", 0)) as free:
        listen = f"127.0.0.1:{free.getsockname()[1]}"
    ports = ["--listen", listen, "--http-listen", "127.0.0.1:0", "--peer-listen", "127.0.0.1:0"]
    process = start("replica", "--name", name, *places, *ports, *flags)
    try:
        yield listen
    finally:
        process.kill()
        process.communicate()


@pytest.mark.parametrize("proxy", [False, True], ids=["closed-port", "dead-proxy"])
def test_a_joiner_that_gateways_cannot_reach_takes_no_shard_away(start_cluster, exports, tmp_path, proxy):
    cluster = start_cluster(4, 1, "--hosts", 1)
    cluster.publish(exports[0])
    with socket.socket() as closed, checked_load(cluster, exports[0]) as load:
        closed.bind(("127.0.0.1", 0))
        if proxy:
            closed.listen(1000)
        with further_replica(
            cluster, tmp_path, "joiner", "--advertise", f"127.0.0.1:{closed.getsockname()[1]}"
        ):
            cluster.wait_for_status(
                "the problem", lambda now: "gateways cannot connect" in str(now["problems"])
            )
            cluster.wait_for_status("it to load", lambda now: max(ready_copies(now).values()) == 2)
            cluster.publish(exports[1])
            nodes = {node["name"]: node for node in cluster.status()["nodes"]}
    assert nodes["replica-0"]["shards"] == [0, 1, 2, 3]
    assert_all_complete(load)


def test_a_second_replica_of_one_name_waits_until_the_name_is_free(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    (first,) = cluster.nodes("replica")

    def addresses(status):
        return [node["address"] for node in status["nodes"] if node["name"].startswith(first.name)]

    with further_replica(cluster, tmp_path, first.name) as second:
        status = cluster.wait_for_status("the problem", lambda now: "is in use at" in str(now["problems"]))
        assert addresses(status) == [first.grpc, second]
        cluster.kill(first)
        cluster.wait_for_status(
            "the second to serve",
            lambda now: addresses(now) == [second] and ready_copies(now) and not now["problems"],
        )
        wait_for_missing(cluster, [])


def test_a_rollback_to_another_shard_count_goes_on_without_a_lost_replica(start_cluster, exports):
    cluster = start_cluster(4, 2, "--hosts", 4)
    first = cluster.publish(exports[0])
    cluster.shards = 16
    assert "reshards the cluster from 4 shards to 16" in cluster.start_publish(exports[1]).result().stderr
    cluster.kill(cluster.node("replica-1"))
    cluster.wait_for_status("the loss", lambda status: len(loads(status)) == 3)
    cluster.rollback(first, "--timeout", 50)
    wait_for_missing(cluster, [])


def test_a_drain_that_cannot_work_is_refused(start_cluster):
    cluster = start_cluster(1, 2)
    assert "no live replica has the name" in cluster.run("drain", "gateway-0", check=False).stderr
    assert "would leave 1 replica processes" in cluster.run("drain", "replica-0", check=False).stderr
    assert "is not drained" in cluster.run("drain", "--undo", "replica-0", check=False).stderr
    status = cluster.status()
    assert status["drained"] == []
    assert {node["version"] for node in status["nodes"]} == {genpin("--version").stdout.strip()}


def test_publishing_another_shard_count_reshards_and_a_rollback_undoes_it(start_cluster, exports):
    cluster = start_cluster(16, 2, "--hosts", 4)
    first = cluster.publish(exports[0])
    before = {node.name: node.shards for node in cluster.nodes("replica")}
    with checked_load(cluster, exports[0]) as load:
        cluster.shards = 64
        second = cluster.publish(exports[1])
        assert wait_for_rest(cluster, [32] * 4)["shards"] == 64
        assert [len(node.shards) for node in cluster.nodes("replica")] == [32] * 4
        fetched = fetched_bytes(holders(cluster), "store")
        cluster.rollback(first)
        assert wait_for_rest(cluster, [8] * 4)["shards"] == 16
        assert fetched_bytes(holders(cluster), "store") == fetched
        assert {node.name: node.shards for node in cluster.nodes("replica")} == before
        last = cluster.rollback(second)
    assert_all_complete(load)

    # The store alone knows the count.
    cluster.kill(*cluster.nodes())
    for member in cluster.nodes("etcd"):
        faults.wipe_disk(member)
    cluster.refresh()
    status = wait_for_rest(cluster, [32] * 4)
    assert (status["serving"], status["shards"]) == (last, 64)
    wait_for_missing(cluster, [])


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
