"""No old picture of the cluster costs an answer, or passes for the present."""

import json
import os
import signal
import socket
import subprocess
from contextlib import ExitStack

import pytest
from outcomes import assert_all_complete, wait_for_missing, window
from test_control_faults import etcdctl

from harness import faults, program
from harness.cable import Cable
from harness.checker import checked_load
from harness.program import wait_until
from harness.quiet_watches import QuietWatches


@pytest.fixture
def start_small(start_cluster, exports):
    def start(shards, replicas, *flags):
        cluster = start_cluster(shards, replicas, "--gateways", 1, *flags)
        cluster.publish(exports[0])
        cluster.wait_until_ready()
        return cluster

    return start


def leader_and_standby(cluster):
    leader = cluster.wait_for_status("a leader", lambda now: now["controller"])["controller"]
    return sorted(cluster.nodes("controller"), key=lambda node: node.name != leader)


def moved(cluster, replica):
    """Starts it again at another address, as a pod is. Returns once the cluster knows."""
    listen, peer = (f"127.0.0.2:{port}" for port in free_ports("127.0.0.2", 2))
    cluster.relaunch(replica, {"--listen": listen, "--advertise": listen, "--peer-listen": peer})
    cluster.wait_for_status("the move", lambda now: listen in addresses(now))
    return listen


def free_ports(host, count):
    with ExitStack() as stack:
        return [stack.enter_context(socket.create_server((host, 0))).getsockname()[1] for _ in range(count)]


def addresses(status):
    return {node["address"] for node in status["nodes"] if node["role"] == "replica" and not node["draining"]}


def test_a_controller_that_has_missed_a_reshard_takes_over_and_unloads_nothing(start_small, exports):
    cluster = start_small(2, 1, "--hosts", 2)
    leader, standby = leader_and_standby(cluster)
    cluster.shards = 4
    cluster.index(exports[1])
    with QuietWatches() as way, checked_load(cluster, exports[0]) as load:
        standby = faults.put_behind(way, cluster, standby)
        wait_until(standby.ready, "the standby to read etcd")
        way.quiet = True
        cluster.publish(exports[1], "--accept-cost")
        cluster.kill(leader, number=signal.SIGTERM)
        cluster.wait_for_status("the takeover", lambda now: now["controller"] == standby.name)
        cluster.rollback(1)
    assert_all_complete(load)


def test_a_gateway_whose_watch_is_quiet_finds_the_replica_that_takes_over(start_small, exports):
    cluster = start_small(1, 1, "--hosts", 2)
    first, second = cluster.nodes("replica")
    with QuietWatches() as way:
        faults.put_behind(way, cluster, cluster.nodes("gateway")[0])
        cluster.wait_until_ready()
        way.quiet = True
        with checked_load(cluster, exports[0]) as load:
            moved(cluster, second)
            cluster.run("drain", first.name)
            cluster.kill(first)
            window()
    assert_all_complete(load)


def test_a_restored_etcds_addresses_displace_no_link_that_answers(start_small, exports):
    cluster = start_small(1, 1)
    replica, members = cluster.nodes("replica")[0], cluster.nodes("etcd")
    cluster.pause(*members)
    for member in members:
        faults.save_disk(member)
    cluster.resume(*members)
    address = moved(cluster, replica)
    wait_for_missing(cluster, [])
    with checked_load(cluster, exports[0]) as load:
        cluster.kill(*members)
        for member in members:
            faults.restore_disk(member)
        cluster.restart(*members)
        cluster.wait_for_status("the present", lambda now: addresses(now) == {address})
        window()
    assert_all_complete(load)


@pytest.mark.parametrize("gateway", ["running", "restarted"])
def test_without_etcd_a_gateway_finds_a_replica_that_was_stopped(start_small, gateway):
    cluster = start_small(2, 1)
    replica = cluster.nodes("replica")[0]
    command = replica.command()
    cluster.kill(replica, number=signal.SIGTERM)
    cluster.wait_for_status("its leaving", lambda now: not all(node["live"] for node in now["nodes"]))
    window()  # The leader stores the addresses twice a second.
    cluster.kill(*cluster.nodes("etcd"))
    if gateway == "restarted":
        wait_until(cluster.relaunch(cluster.nodes("gateway")[0], {}).ready, "the gateway")
    with subprocess.Popen(command, env=program.ENVIRONMENT, stderr=subprocess.DEVNULL) as again:
        try:
            wait_for_missing(cluster, [])
        finally:
            again.kill()


def test_a_controller_without_etcd_shows_nothing_of_the_past(start_cluster):
    cluster = start_cluster(1, 1)
    with Cable() as cable:
        controller = faults.put_behind(cable, cluster, leader_and_standby(cluster)[1])
        wait_until(controller.ready, "the controller to read etcd")
        cable.cut()
        wait_until(lambda: not controller.ready(), "the controller to be unready")
        assert "cannot read etcd" in json.loads(controller.fetch("/status.json")[1])["problems"][0]
        assert "genpin_shards" not in controller.metrics()
        cable.mend()
        wait_until(controller.ready, "the controller to be ready again")
        assert controller.metrics()["genpin_shards"] == 1


def test_an_idle_leader_whose_store_hangs_gives_way_and_says_why(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    first, second = cluster.nodes("controller")
    link, hung = tmp_path / "store", tmp_path / "hung"
    link.symlink_to(cluster.directory / "store")
    (hung / "default").mkdir(parents=True)
    os.mkfifo(hung / "default/cluster.json")
    cluster.kill(second, number=signal.SIGTERM)
    cluster.relaunch(first, {"--store": link, "--name": "cut-off"})
    cluster.wait_for_status("its lead", lambda now: now["controller"] == "cut-off")
    link.unlink()
    link.symlink_to(hung)
    status = cluster.wait_for_status("its problem", lambda now: "cut-off: cannot" in str(now["problems"]))
    assert status["controller"] == "cut-off", "there is nobody to give way to"
    cluster.restart(second)
    cluster.wait_for_status("another leader", lambda now: now["controller"] == second.name)


def test_a_replica_that_waits_for_its_old_name_serves_meanwhile(start_small):
    cluster = start_small(1, 1)
    replica = cluster.nodes("replica")[0]
    cluster.pause(replica)
    # As if its last process still held the name, however long this takes.
    etcdctl(cluster, "put", f"/genpin/default/names/{replica.name}", "elsewhere")
    listen = f"127.0.0.2:{free_ports('127.0.0.2', 1)[0]}"
    cluster.relaunch(replica, {"--listen": listen, "--advertise": listen})
    wait_for_missing(cluster, [])


def test_the_lead_comes_to_rest_if_no_controller_can_store_the_roster(start_cluster):
    cluster = start_cluster(1, 1)
    rosters = cluster.directory / "store/default/rosters"
    wait_until(lambda: list(rosters.glob("0*")), "the first roster")
    with faults.away(rosters):
        rosters.write_text("no directory")
        moved(cluster, cluster.nodes("replica")[0])
        cluster.wait_for_status("both to say so", lambda now: str(now["problems"]).count("cannot store") == 2)
        rosters.unlink()
    cluster.wait_for_status("both to be fit", lambda now: "cannot store" not in str(now["problems"]))


def test_a_leader_keeps_the_lead_while_etcd_answers_slowly(start_cluster):
    cluster = start_cluster(1, 1)
    first, second = cluster.nodes("controller")
    cluster.kill(second, number=signal.SIGTERM)

    def lead():
        return etcdctl(cluster, "get", "--write-out=simple", "/genpin/default/leader")

    cluster.wait_for_status("its lead", lambda now: now["controller"] == first.name)
    of_last_process = lead()
    with Cable() as cable:
        faults.put_behind(cable, cluster, first)
        before = wait_until(lambda: (key := lead()) != of_last_process and key, "its new lead")
        cable.reply_delay_s = 0.75
        window(10)
        assert lead() == before
