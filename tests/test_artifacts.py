"""How generations reach nodes: what leaves the store, what stays on disk, and what fits in memory."""

import os
import shutil
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path

import grpc
import pytest

from harness import faults
from harness.checker import check_answers
from harness.cluster import local_cluster
from harness.export import reference_export
from harness.footprint import disk_bytes, fetched_bytes, holders, stored_bytes
from harness.program import CommandError, genpin, wait_until


def problems_of(status, name):
    node = next(node for node in status["nodes"] if node["name"] == name)
    return " ".join(held["problem"] for held in node["generations"])


def forget_artifacts(node):
    for part in ("files", "generations"):
        shutil.rmtree(node.data_dir / part)


def largest_file(node):
    return max((node.data_dir / "files").iterdir(), key=lambda path: path.stat().st_size)


def rot(path):
    """Damages a file as a disk does, with no change of its size or time."""
    before = path.stat()
    with path.open("r+b") as file:
        file.write(b"rot")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def disk_is_sound(node):
    """Whether it has a manifest and what that lists for it, each matching its name."""
    try:
        files = list((node.data_dir / "files").iterdir())
        return len(files) >= 2 and all(sha256(path.read_bytes()).hexdigest() == path.name for path in files)
    except FileNotFoundError:
        return False


def assert_right_answers(cluster, export):
    requests = [request | {"return_user_vector": True} for request in export.first_requests(20)]
    check_answers(cluster, [(request, cluster.query(request)[1]) for request in requests]).require_pass()


def test_each_byte_leaves_the_store_about_once_and_a_rollback_needs_none(start_serving, exports):
    cluster = start_serving("--gateways", 2)
    nodes, first = holders(cluster), cluster.status()["serving"]
    stored, read = stored_bytes(cluster), fetched_bytes(nodes, "store")
    cluster.publish(exports[1])
    cluster.wait_until_ready()
    size = stored_bytes(cluster) - stored
    assert size <= fetched_bytes(nodes, "store") - read <= 1.1 * size

    read, copied = fetched_bytes(nodes, "store"), fetched_bytes(nodes, "peer")
    cluster.rollback(first)
    cluster.wait_until_ready()
    assert (fetched_bytes(nodes, "store"), fetched_bytes(nodes, "peer")) == (read, copied)
    assert_right_answers(cluster, exports[0])


def test_gateways_pass_a_file_on_as_it_arrives_and_outlive_its_reader(start_cluster, tmp_path):
    export = reference_export(tmp_path, 100_000, requests=100)
    cluster = start_cluster(1, 1, "--gateways", 3)
    for controller in cluster.nodes("controller"):
        cluster.relaunch(controller, {"--store-rate": 1})
    gateways = cluster.nodes("gateway")
    rollout = cluster.start_publish(export)

    def all_have_a_part():
        with suppress(FileNotFoundError):
            parts = [node.data_dir.glob("files/*.part") for node in gateways]
            return all(any(part.stat().st_size > 2 << 20 for part in own) for own in parts)

    wait_until(all_have_a_part, "all gateways to be in the middle of one file")
    reader, *others = sorted(gateways, key=lambda node: -fetched_bytes([node], "store"))
    cluster.kill(reader)
    wait_until(lambda: fetched_bytes(others, "store") > 0, "another to go on reading")
    for controller in cluster.nodes("controller"):
        cluster.relaunch(controller, {"--store-rate": 1000})
    cluster.restart(reader)
    rollout.generation()
    cluster.wait_until_ready()
    assert all(map(disk_is_sound, gateways))
    assert_right_answers(cluster, export)


def test_a_generation_that_does_not_fit_is_held_with_its_sizes(start_cluster, exports):
    cluster = start_cluster(2, 1)
    small = cluster.relaunch(cluster.nodes("replica")[0], {"--memory-limit": "16MiB"})
    rollout = cluster.start_publish(exports[0])
    status = cluster.wait_for_status("the sizes", lambda status: "16 MiB" in problems_of(status, small.name))
    assert status["serving"] is None
    assert small.running()
    cluster.relaunch(small, {"--memory-limit": "4GiB"})
    rollout.generation()
    assert_right_answers(cluster, exports[0])


def test_nodes_catch_up_with_neither_etcd_nor_a_controller(serving):
    nodes = [serving.nodes("replica")[0], serving.nodes("gateway")[0]]
    serving.kill(*serving.nodes("etcd"), *serving.nodes("controller"), *nodes)
    for node in nodes:
        forget_artifacts(node)
    serving.restart(*nodes)
    replica, gateway = (serving.node(node.name) for node in nodes)
    wait_until(replica.ready, "the replica to catch up")
    wait_until(gateway.ready, "the gateway to catch up")
    assert fetched_bytes([replica], "store") > 0
    wait_until(lambda: gateway.query({"require_complete": True})[0] == 200, "a complete answer")


def test_without_a_controller_only_the_serving_generation_is_read_from_the_store(serving, exports):
    repaired, *others = holders(serving)
    stored, read = stored_bytes(serving), fetched_bytes(others, "store")
    serving.kill(*serving.nodes("controller"), repaired)
    serving.wait_for_status("the lead to lapse", lambda status: not status["controller"])
    staged = serving.publish(exports[1], "--no-wait")
    forget_artifacts(repaired)
    serving.restart(repaired)
    # It began to wait for a controller last, so by then the patience of all others has run out too.
    wait_until(serving.node(repaired.name).ready, "the repair")
    assert fetched_bytes(others, "store") == read

    serving.restart(*serving.nodes("controller"))
    serving.wait_for_status("the cutover", lambda status: status["acknowledged"] == staged)
    assert fetched_bytes(others, "store") - read <= 1.1 * (stored_bytes(serving) - stored)


def test_a_paused_peer_is_passed_over_for_the_store(serving):
    node, *peers = serving.nodes("replica", shard=0)
    serving.kill(node)
    forget_artifacts(node)
    serving.pause(*peers)
    serving.restart(node)
    serving.wait_until_ready(serving.node(node.name))
    assert fetched_bytes([serving.node(node.name)], "store") > 0


def test_a_replica_catches_up_from_its_peers_while_the_store_is_away(serving):
    node = serving.nodes("replica")[0]
    serving.kill(node)
    forget_artifacts(node)
    with faults.away(serving.directory / "store"):
        serving.restart(node)
        serving.wait_until_ready(serving.node(node.name))
    assert fetched_bytes([serving.node(node.name)], "peer") > 0


def test_peers_whose_files_are_damaged_are_passed_over_and_told(serving, exports):
    node, *peers = serving.nodes("replica", shard=0)
    serving.kill(node)
    forget_artifacts(node)
    for peer in peers:
        rot(largest_file(peer))
    read_before = fetched_bytes(peers, "store")
    serving.restart(node)
    serving.wait_until_ready(serving.node(node.name))
    wait_until(lambda: all(map(disk_is_sound, peers)), "the peers to hear of it, and repair their copies")
    # A peer that has repaired its copy may pass it on, so any of the three may be the one to read the store.
    assert fetched_bytes([serving.node(node.name), *peers], "store") > read_before
    assert disk_is_sound(node)
    serving.kill(*peers)
    assert_right_answers(serving, exports[0])


def test_files_damaged_under_a_running_node_are_reported_and_fetched_again(serving, exports):
    gateway, (cut, wiped, _) = serving.nodes("gateway")[0], serving.nodes("replica", shard=0)
    os.truncate(largest_file(cut), 4096)
    forget_artifacts(wiped)
    with largest_file(gateway).open("ab") as file:
        file.write(b"x")
    for node in (gateway, cut, wiped):
        serving.wait_for_status(
            "the report", lambda status, name=node.name: f"{name}: " in " ".join(status["problems"])
        )
    for node in (gateway, cut, wiped):
        wait_until(partial(disk_is_sound, node), f"{node.name} to repair its disk")
        assert node.total("genpin_damaged_files_total") >= 1
        assert node.metrics()['genpin_loads_total{outcome="ready"}'] == 1
    serving.wait_for_status("the problems to pass", lambda status: not status["problems"])


def test_a_damaged_file_is_not_reused_for_a_rollback(start_cluster, exports):
    cluster = start_cluster(1, 1)
    cluster.publish(exports[0])
    replica = cluster.nodes("replica")[0]
    first = largest_file(replica)
    cluster.publish(exports[1])
    wait_until(lambda: replica.total("genpin_resident_generations") == 1, "the unloading")
    rot(first)
    rollout = cluster.start_rollback(1)
    cluster.wait_for_status("the report", lambda status: "was damaged" in " ".join(status["problems"]))
    rollout.generation()
    assert_right_answers(cluster, exports[0])


def test_an_index_that_its_build_stored_is_stored_again_only_by_a_second_publish(
    start_cluster, exports, tmp_path
):
    cluster, export = start_cluster(2, 1), exports[0]
    store = cluster.directory / "store"
    index = export.build_index(2, tmp_path / "index", "--store", store)
    kept, lost = (
        store / "default/files" / sha256(path.read_bytes()).hexdigest() for path in index.glob("shard-*")
    )
    built = tmp_path / "built"
    built.hardlink_to(kept)
    lost.unlink()
    files = ["--tower", export.tower, "--index", index, "--histories", export.histories]
    cluster.run("publish", *files)
    assert kept.samefile(built) and lost.exists()
    assert not list(store.glob("default/reservations/*"))
    cluster.run("publish", *files, "--no-wait")
    assert not kept.samefile(built)


def test_publishing_a_stored_index_again_replaces_a_damaged_tower(start_cluster, exports, tmp_path):
    cluster = start_cluster(1, 1)
    export, store = exports[0], cluster.directory / "store"
    index = export.build_index(1, tmp_path / "index", "--store", store)
    files = ["--tower", export.tower, "--index", index, "--histories", export.histories]
    cluster.run("publish", *files)
    whole = (export.directory / "tower.data").read_bytes()
    [stored] = (path for path in (store / "default/files").iterdir() if path.read_bytes() == whole)
    faults.flip_byte(stored)
    export.build_index(1, index, "--store", store)
    cluster.run("publish", *files, "--no-wait")
    assert stored.read_bytes() == whole


def test_a_build_for_a_store_without_a_cluster_is_refused_at_once(exports, tmp_path):
    with pytest.raises(CommandError, match="--store must be that of a cluster"):
        exports[0].build_index(2, tmp_path / "index", "--store", tmp_path)
    assert not list(tmp_path.iterdir())


def test_a_disk_holds_no_more_than_three_generations(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    sizes = []
    for generation in range(1, 6):
        cluster.publish(reference_export(tmp_path, 2_000, generation, requests=100))
        sizes.append([disk_bytes(node.data_dir / "files") for node in holders(cluster)])
    for first, last in zip(sizes[0], sizes[-1], strict=True):
        assert 2.5 * first < last < 3.5 * first


def test_with_tls_peers_copy_from_each_other_and_admit_no_client(tmp_path, indexes, exports):
    certs = tmp_path / "certs"
    genpin("certs", "--out", certs, "--client-certificates")
    with local_cluster(tmp_path, 1, 2, "--tls", indexes=indexes) as cluster:
        cluster.publish(exports[0])
        peer = next(node["peer"] for node in cluster.description()["nodes"] if node["role"] == "replica")

        def probe(identity):
            files = (certs / identity / name for name in ("ca.pem", "key.pem", "cert.pem"))
            with grpc.secure_channel(
                peer, grpc.ssl_channel_credentials(*map(Path.read_bytes, files))
            ) as channel:
                return channel.unary_unary("/genpin.pb.Peer/Probe")(b"", timeout=60)

        assert b"replica" in probe("node")
        with pytest.raises(grpc.RpcError):
            probe("client")
        logs = "".join(path.read_text() for path in (tmp_path / "logs").glob("replica*"))
        assert logs.count("is ready") == 2
        assert "cannot copy" not in logs
