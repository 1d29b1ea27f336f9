"""etcd, the store, controllers and publishers fail, each under load."""

import json
import socket
import subprocess
import time

import pytest
from outcomes import assert_all_complete, publish_held_by, publish_until, wait_for_missing, window

from harness import faults
from harness.checker import checked_load
from harness.program import wait_until

WATCHERS = "etcd_debugging_mvcc_watcher_total"


@pytest.fixture
def serving(start_serving):
    """Each replica process holds several shards here, and one in the tests of replicas' faults."""
    return start_serving("--hosts", 4)


def etcdctl(cluster, *args):
    endpoints = ",".join(member.grpc for member in cluster.nodes("etcd"))
    command = ["etcdctl", f"--endpoints={endpoints}", "--write-out=json", *map(str, args)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def etcd_leader(cluster):
    members = json.loads(etcdctl(cluster, "endpoint", "status"))
    leader = next(m for m in members if m["Status"]["leader"] == m["Status"]["header"]["member_id"])
    return next(node for node in cluster.nodes("etcd") if node.grpc == leader["Endpoint"])


def files_on_disk(cluster):
    """A node that dropped or fetched a file again would change this."""
    nodes = cluster.nodes("replica") + cluster.nodes("gateway")
    return {path: path.stat().st_ino for node in nodes for path in node.data_dir.rglob("*") if path.is_file()}


def is_committed(status):
    return status["serving"] != status["acknowledged"]


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("step", ["idle", "staged", "committed"])
def test_another_controller_takes_over_at_each_step(serving, exports, fault, step):
    leader = serving.node(serving.status()["controller"])
    laggard = serving.nodes("replica")[0]
    serving.index(exports[1])
    with checked_load(serving, exports[0]) as load:
        rollout = (
            publish_held_by(serving, exports[1], laggard)
            if step == "staged"
            else serving.start_publish(exports[1])
        )
        if step != "idle":
            serving.wait_for_status(step, is_committed if step == "committed" else lambda now: now["staged"])
        getattr(serving, fault)(leader)
        lost_at = time.monotonic()
        serving.resume(laggard)
        serving.wait_for_status("a new leader", lambda status: status["controller"] not in ("", leader.name))
        assert time.monotonic() - lost_at < 10
        new = rollout.generation()
        (serving.restart if fault == "kill" else serving.resume)(leader)
        returned = window()
    assert_all_complete(load)
    assert_all_complete(load, returned, generation=new)
    assert serving.status()["acknowledged"] == new


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("members", [1, 2, 3], ids=["leader", "quorum", "all"])
def test_an_etcd_outage_fails_no_request_and_stops_no_node(serving, exports, long, fault, members):
    leader = etcd_leader(serving)
    lost = sorted(serving.nodes("etcd"), key=lambda node: node != leader)[:members]
    others, files = [node for node in serving.nodes() if node not in lost], files_on_disk(serving)
    with checked_load(serving, exports[0]) as load:
        getattr(serving, fault)(*lost)
        time.sleep(600 if long else 15)  # Longer than a permit and a lease together.
        (serving.restart if fault == "kill" else serving.resume)(*lost)
        serving.wait_until_ready()
        assert files_on_disk(serving) == files
        serving.publish(exports[1])
    assert_all_complete(load)
    assert all(node.running() for node in others)


def test_a_leader_whose_probes_get_no_answer_says_so_and_gives_way(start_cluster, exports):
    cluster = start_cluster(2, 1, "--gateways", 1)
    leader = cluster.wait_for_status("a leader", lambda now: now["controller"])["controller"]
    with socket.create_server(("127.0.0.2", 0), backlog=1000) as silent:
        port = silent.getsockname()[1]
        flags = {"--advertise": f"127.0.0.2:{port}", "--peer-listen": f"127.0.0.1:{port}"}
        gateway = cluster.relaunch(cluster.nodes("gateway")[0], flags)
        rollout = cluster.start_publish(exports[0])
        cluster.wait_for_status("the probe", lambda now: "no answer to a probe" in now["waiting_for"])
        cluster.wait_for_status("another leader", lambda now: now["controller"] not in (leader, "", None))
    cluster.relaunch(gateway, {"--advertise": gateway.grpc})
    assert rollout.generation() == 1


def test_nodes_follow_etcds_leader(cluster):
    def watching():
        return [member.name for member in cluster.nodes("etcd") if member.total(WATCHERS)]

    first = etcd_leader(cluster)
    wait_until(lambda: watching() == [first.name], "every node to call the leader")
    cluster.kill(first)
    cluster.wait_for_status("an election", lambda status: True)
    cluster.restart(first)
    wait_until(lambda: watching() == [etcd_leader(cluster).name], "every node to call the new leader")


def test_watchers_that_slept_through_a_compaction_catch_up(start_serving, exports):
    cluster = start_serving("--gateways", 2)
    leader = cluster.status()["controller"]
    standby = next(node for node in cluster.nodes("controller") if node.name != leader)
    sleepers = [cluster.nodes("gateway")[0], cluster.nodes("replica")[0], standby]
    with checked_load(cluster, exports[0]) as load:
        cluster.pause(*sleepers)
        cluster.publish(exports[1])
        revision = json.loads(etcdctl(cluster, "put", "compaction", ""))["header"]["revision"]
        etcdctl(cluster, "compact", "--physical", revision)
        # A live connection would deliver the missed events from its buffer.
        cluster.kill(*cluster.nodes("etcd"), cluster.node(leader))
        cluster.restart(*cluster.nodes("etcd"))
        cluster.resume(*sleepers)
        new = cluster.publish(exports[0])
        cluster.wait_until_ready()
        healed = window()
    assert_all_complete(load, healed, generation=new)


@pytest.mark.parametrize("damage", [faults.wipe_disk, faults.restore_disk])
def test_a_wiped_or_restored_etcd_brings_back_no_generation_and_no_id(start_serving, exports, damage):
    cluster = start_serving("--gateways", 2)
    cluster.pause(*cluster.nodes("etcd"))
    for member in cluster.nodes("etcd"):
        faults.save_disk(member)
    cluster.resume(*cluster.nodes("etcd"))
    sleeper = cluster.nodes("gateway")[1]
    with checked_load(cluster, exports[0], "--gateway", cluster.nodes("gateway")[0].grpc) as load:
        cluster.pause(sleeper)  # It wakes with the old generation, to an etcd that may agree.
        second = cluster.publish(exports[1])
        cluster.kill(*cluster.nodes("etcd"))
        for member in cluster.nodes("etcd"):
            damage(member)
        cluster.restart(*cluster.nodes("etcd"))
        cluster.resume(sleeper)
        for _ in range(100):
            code, response = sleeper.query({})
            assert code != 200 or int(response["generation"]) == second
            time.sleep(0.1)
        cluster.run("recover", "--same-cluster")
        assert cluster.publish(exports[0]) > second
        cluster.wait_until_ready()
    assert_all_complete(load)


def test_serving_outlasts_the_store_and_the_rollout_finishes_afterwards(serving, exports, long):
    controllers = serving.nodes("controller")
    with checked_load(serving, exports[0]) as load:
        serving.pause(*controllers)  # So that the store goes before the rollout can end.
        rollout = serving.start_publish(exports[1])
        serving.wait_for_status("staging", lambda status: status["staged"])
        with faults.away(serving.directory / "store"):
            serving.resume(*controllers)
            time.sleep(60 if long else 12)
            assert not rollout.done()
        new = rollout.generation()
        healed = window()
    assert_all_complete(load)
    assert_all_complete(load, healed, generation=new)


def test_a_publisher_killed_at_each_step_can_be_run_again(serving, exports):
    with checked_load(serving, exports[0]) as load:
        for step in ("files", "manifests", "claims", "floors"):
            rollout = publish_until(serving, exports[1], step)
            rollout.process.kill()
            assert rollout.result().returncode <= 0
        new = serving.publish(exports[1])
        healed = window()
    assert_all_complete(load)
    assert_all_complete(load, healed, generation=new)


def test_two_publishers_at_once_leave_one_whole_generation_serving(serving, exports):
    serving.index(exports[1])
    with checked_load(serving, exports[0]) as load:
        # The older export may be staged after the newer one has begun to serve.
        rollouts = [serving.start_publish(exports[0], "--allow-older"), serving.start_publish(exports[1])]
        for result in (rollout.result() for rollout in rollouts):
            assert result.returncode == 0 or "supersede" in result.stderr
        winners = [rollout.generation() for rollout in rollouts if rollout.result().returncode == 0]
        healed = window()
    assert len(set(winners)) == len(winners) > 0
    assert_all_complete(load)
    assert_all_complete(load, healed, generation=max(winners))


@pytest.mark.parametrize("step", ["idle", "committed"])
def test_the_cluster_returns_by_itself_when_every_process_dies(serving, exports, step):
    with checked_load(serving, exports[0]) as load:
        rollout = serving.start_publish(exports[1])
        if step == "idle":
            rollout.generation()
        floor = serving.wait_for_status(step, lambda now: step == "idle" or is_committed(now))["serving"]
        rollout.process.kill()
        serving.kill(*serving.nodes())
        serving.restart(*serving.nodes())
        serving.wait_for_status("the acknowledgement", lambda status: status["acknowledged"] == floor)
        serving.wait_until_ready()
        wait_for_missing(serving, [])
        time.sleep(3)  # The client reconnects.
        healed = window()
    assert_all_complete(load, healed, generation=floor)
