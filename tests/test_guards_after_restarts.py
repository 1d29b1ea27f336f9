"""What guards a rollout outlasts restarts, changes of leader, and a gateway's loss of etcd."""

import json

import pytest
from arms import RARE, gateway_behind, generations, model, picky, wait_for_generations, with_canary
from test_control_faults import etcdctl

from harness import faults
from harness.cable import Cable
from harness.program import wait_until

FILTERED = {"item_ids": [1], "filter": [{"attribute": "creator", "any_of_ints": [7]}]}


def wait_for_a_loss(cluster):
    cluster.wait_for_status("a node's loss", lambda status: not all(node["live"] for node in status["nodes"]))


def test_controllers_that_restart_without_the_store_close_a_failing_canary(start_cluster, tmp_path):
    cluster, gateway = with_canary(start_cluster, tmp_path)
    with faults.away(cluster.directory / "store"):
        cluster.kill(*cluster.nodes("controller"))
        cluster.restart(*cluster.nodes("controller"))
        generations(gateway, **RARE)
        wait_for_generations(gateway, {1})


def test_a_canary_fails_on_a_gateway_that_lost_etcd_under_an_earlier_leader(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 2)
    cluster.publish(model(tmp_path, 0))
    with Cable() as cable:
        unheard = gateway_behind(cable, cluster)
        cable.cut()
        wait_for_a_loss(cluster)
        cluster.kill(cluster.node(cluster.status()["controller"]))
        cluster.publish(picky(tmp_path, 1), "--canary", 50)
        wait_for_generations(unheard, {1, 2})
        generations(unheard, **RARE)
        assert "failed on a live request" in cluster.wait_for_retreat(2)


@pytest.mark.parametrize("fault", ["restart", "loss of etcd"])
def test_the_use_of_an_attribute_outlasts_its_gateways(fault, start_cluster, exports, attributed):
    cluster = start_cluster(1, 1, "--gateways", 2)
    cluster.run("model create", "bare")
    cluster.publish(attributed[0])
    cluster.publish(exports[1], "--model", "bare")

    def is_known():
        halves = cluster.run("route set", "feed", "default=50", "bare=50", "--accept-cost", check=False)
        if halves.returncode == 0:
            cluster.run("route delete", "feed")
        return "which requests use" in halves.stderr

    with Cable() as cable:
        gateway = gateway_behind(cable, cluster)
        wait_until(lambda: gateway.query(FILTERED)[0] == 200, "an answer")
        cluster.run("route delete", "feed")  # It lasts as long as several reports.
        wait_until(is_known, "the gateway's report")
        if fault == "restart":
            cluster.kill(gateway)
            wait_for_a_loss(cluster)
            cluster.restart(gateway)
            cluster.wait_until_ready()
        else:
            cable.cut()
            wait_for_a_loss(cluster)
        assert is_known()
        cluster.start_publish(exports[1], "--leave-held", "--accept-cost").result()
        assert "attributes" in cluster.status()["held_for"]


def test_a_leader_leaves_in_etcd_how_long_it_has_waited_for_stragglers(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 2)
    cluster.relaunch(cluster.nodes("gateway")[0], {"--memory-limit": "16MiB"})
    cluster.publish(model(tmp_path, 0), "--no-wait")
    wait_until(lambda: "kvs" in json.loads(etcdctl(cluster, "get", "/genpin/default/waited")), "its note")


def test_status_keeps_why_a_canary_retreated_when_etcd_was_wiped(start_cluster, tmp_path):
    cluster, _ = with_canary(start_cluster, tmp_path)
    members = cluster.nodes("etcd")
    cluster.kill(*members)
    for member in members:
        faults.wipe_disk(member)
    cluster.restart(*members)
    wait_until(lambda: cluster.run("recover", check=False).returncode == 0, "the recovery")
    cluster.wait_for_status("the retreat", lambda status: status["acknowledged"] == 3)
    wait_until(lambda: any(one["retreat_reason"] for one in cluster.status()["history"]), "the reason", 12)
