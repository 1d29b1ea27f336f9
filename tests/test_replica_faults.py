"""Replicas die, pause, are cut off, and return with bad disks, each under load."""

import contextlib
import hashlib
import signal
import subprocess
import time

import numpy as np
import pytest
from outcomes import assert_all_complete, events_in, publish_until, replicas_of, wait_for_missing, window

from harness import faults
from harness.cable import Cable
from harness.checker import checked_load
from harness.program import wait_until
from harness.record import latency_ms, read_exchanges


def zone_of(cluster, roles=("etcd", "controller", "replica")):
    zone = cluster.nodes("replica")[0].zone
    return [node for node in cluster.nodes() if node.zone == zone and node.role in roles]


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("extent", ["replica", "zone"])
def test_losing_a_replica_or_a_zone_fails_no_request_and_no_rollout(serving, exports, fault, extent):
    lost = zone_of(serving) if extent == "zone" else serving.nodes("replica")[:1]
    with checked_load(serving, exports[0]) as load:
        getattr(serving, fault)(*lost)
        new = serving.publish(exports[1])
        (serving.restart if fault == "kill" else serving.resume)(*lost)
        serving.wait_until_ready()
        healed = window()
    assert_all_complete(load)
    assert_all_complete(load, healed, generation=new)


@pytest.mark.parametrize("directions", [(), ("requests",), ("replies",)], ids=["both", "requests", "replies"])
def test_a_zone_cut_off_fails_no_request_and_no_rollout(serving, exports, directions):
    with Cable() as cable:
        for node in zone_of(serving, ["replica"]):
            faults.put_behind(cable, serving, node)
        serving.wait_until_ready()
        with checked_load(serving, exports[0]) as load:
            cable.cut(*directions)
            serving.publish(exports[1])
            cable.mend()
            serving.wait_until_ready()
    assert_all_complete(load)


def test_lost_shards_are_named_exactly_and_losing_all_is_a_refusal(start_serving, exports):
    cluster = start_serving(shards=8)
    order = np.random.default_rng(0).permutation(cluster.shards).tolist()
    windows = []
    with checked_load(cluster, exports[0]) as load:
        for lost in (order[:1], order[: cluster.shards // 2], order[:-1]):
            cluster.kill(*replicas_of(cluster, lost))
            wait_for_missing(cluster, lost)
            windows.append((sorted(lost), window()))
        assert cluster.query({"require_complete": True})[0] == 503
        cluster.kill(*cluster.nodes("replica"))
        none_left = window()
        cluster.restart(*cluster.nodes("replica"))
        wait_for_missing(cluster, [])
        healed = window()
    exchanges = list(read_exchanges(load.record))
    for lost, (start, end) in windows:
        events = events_in(load, (start, end))
        assert np.all((events["code"] == 0) & (events["missing"] == len(lost)) & (latency_ms(events) < 1000))
        named = [e.response.missing_shards for e in exchanges if start < e.sent_ns and e.received_ns < end]
        assert {tuple(sorted(shards)) for shards in named} == {tuple(lost)}
    assert np.all(events_in(load, none_left)["code"] != 0)
    assert_all_complete(load, healed)


def test_a_silent_shard_gives_partial_answers_before_the_deadline(serving, exports):
    silent = replicas_of(serving, [1])
    with checked_load(serving, exports[0]) as load:
        serving.pause(*silent)
        paused_ns = time.time_ns()
        serving.wait_for_status(
            "the replicas to be given up",
            lambda status: not any(node["live"] and node.get("shard") == 1 for node in status["nodes"]),
        )
        given_up = window()
        serving.resume(*silent)
        wait_for_missing(serving, [])
    assert np.all(load.events()["code"] == 0)
    assert np.all(events_in(load, given_up)["missing"] == 1)
    # Until the gateway knows, a query that has no need of the shard is rightly answered as complete.
    of_shard = np.load(exports[0].ids)[np.load(serving.index(exports[0]) / "item_shards.npy") == 1]
    for exchange in read_exchanges(load.record):
        if paused_ns < exchange.sent_ns and exchange.received_ns < given_up[1]:
            assert exchange.response.missing_shards in ([], [1])
            assert not np.isin(exchange.response.item_ids, of_shard).any()


@contextlib.contextmanager
def not_in_the_store(cluster, exports, shard):
    """So that no other replica can take the shard over, however long it is lost."""
    hidden = {}
    for export in exports:
        content = sorted(cluster.index(export).glob("shard*"))[shard].read_bytes()
        stored = cluster.directory / "store/default/files" / hashlib.sha256(content).hexdigest()
        hidden[stored] = stored.rename(cluster.directory / stored.name)
    yield
    for stored, aside in hidden.items():
        aside.rename(stored)


def test_a_cutover_waits_for_a_shard_lost_in_mid_rollout(serving, exports, long):
    old, lost = serving.status()["serving"], replicas_of(serving, [2])
    with checked_load(serving, exports[0]) as load:
        rollout = publish_until(serving, exports[1], "files")
        serving.pause(*lost)  # So that they cannot load the generation before they die.
        serving.wait_for_status("staging", lambda status: status["staged"])
        with not_in_the_store(serving, exports, 2):
            serving.kill(*lost)
            serving.wait_for_status("shard 2 to be named", lambda status: "shard 2" in status["waiting_for"])
            waiting = window(120 if long else 10)
            assert serving.status()["serving"] == old
            assert not rollout.done()
        serving.restart(*lost)
        new = rollout.generation()
        wait_for_missing(serving, [])
        healed = window()
    events = events_in(load, waiting)
    assert np.all((events["generation"] == old) & (events["missing"] == 1))
    assert not load.events()["partial"][load.events()["generation"] == new].any()
    assert_all_complete(load, healed, generation=new)


@pytest.mark.parametrize("damage", [faults.restore_disk, faults.wipe_disk, faults.corrupt_disk])
def test_nodes_catch_up_from_a_bad_disk_before_they_answer(start_serving, exports, damage):
    cluster = start_serving("--gateways", 2)
    # A whole shard returns, so that no healthy replica can hide a wrong one.
    nodes = [*replicas_of(cluster, [0]), cluster.nodes("gateway")[1]]
    for node in nodes:
        faults.save_disk(node)
    with checked_load(cluster, exports[0]) as load:
        new = cluster.publish(exports[1])
        cluster.kill(*nodes)
        for node in nodes:
            damage(node)
        cluster.restart(*nodes)
        cluster.wait_until_ready()
        wait_for_missing(cluster, [])
        healed = window()
    assert_all_complete(load, healed, generation=new)


def test_a_full_disk_is_reported_and_the_node_catches_up_once_there_is_room(serving, exports):
    if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
        pytest.skip("a disk of its own needs a mount namespace")
    name = serving.nodes("replica")[0].name
    filler = faults.on_small_disk(serving, serving.node(name), megabytes=32) / "filler"
    serving.wait_until_ready()
    with checked_load(serving, exports[0]) as load:
        with contextlib.suppress(OSError):
            filler.write_bytes(bytes(32 << 20))
        rollout = serving.start_publish(exports[1])
        serving.wait_for_status(
            "the full disk to be reported",
            lambda status: any(name in problem and "space" in problem for problem in status["problems"]),
        )
        filler.unlink()
        rollout.generation()
        serving.wait_until_ready()
    assert_all_complete(load)


@pytest.mark.parametrize("stranger", ["shard", "cluster"])
def test_a_node_that_takes_anothers_address_never_answers_for_it(start_serving, exports, stranger):
    cluster = start_serving()
    # The other cluster serves the same files under the same id, so only the cluster's id differs.
    home, shard = (cluster, 1) if stranger == "shard" else (start_serving(), 0)
    lost = replicas_of(cluster, [0])
    with checked_load(cluster, exports[0]) as load:
        # Without etcd the gateway goes on believing that the dead replica is at its address.
        cluster.kill(*cluster.nodes("etcd"))
        cluster.kill(*lost)
        address = {"--listen": lost[0].grpc, "--advertise": lost[0].grpc}
        thief = home.relaunch(replicas_of(home, [shard])[0], address)
        wait_until(thief.ready, "the stranger to be ready")
        wait_for_missing(cluster, [0])
        taken = window(4)
    assert np.all(events_in(load, taken)["missing"] == 1)


def test_stopping_each_node_in_turn_fails_no_request(start_serving, exports):
    cluster = start_serving("--gateways", 2)
    nodes = [node for node in cluster.nodes() if node.shard in (None, 0, 1)]
    with checked_load(cluster, exports[0]) as load:
        for node in nodes:
            cluster.kill(node, number=signal.SIGTERM)
            cluster.restart(node)
            cluster.wait_until_ready()
            time.sleep(2 if node.role == "gateway" else 0)  # Clients reconnect before the next one goes.
    assert_all_complete(load)
