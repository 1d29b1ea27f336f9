"""A trial tells only what the new generation answered, and nothing stalls a rollout in silence."""

import os
import resource
import signal
from pathlib import Path

from test_tower_life_cycle import hosts, send
from towers import tower, write_run

from harness import faults
from harness.program import wait_until


def test_a_generation_that_answers_nothing_fails_its_trial(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    gateway, replica = cluster.nodes("gateway")[0], cluster.nodes("replica")[0]
    export = write_run(tmp_path, tower())
    cluster.publish(export)
    serving = hosts(gateway)
    faults.hide_from_peers(cluster, replica)  # No commit passes it. A dead one would get a stand-in.
    staged = cluster.publish(export, "--exact", "--no-wait")
    wait_until(lambda: gateway.total("genpin_resident_generations") == 2, "the tower to load")
    # Its host lives, and can start no process to run it.
    (host,) = hosts(gateway) - serving
    resource.prlimit(host, resource.RLIMIT_NOFILE, (3, 3))
    send(signal.SIGKILL, list(map(int, Path(f"/proc/{host}/task/{host}/children").read_text().split())))
    cluster.wait_for_traffic(cluster.start_load(export, 100, 600))
    cluster.wait_for_status(
        "the traffic to show", lambda status: any(node.get("requests_per_second") for node in status["nodes"])
    )
    cluster.kill(cluster.node(replica.name))
    cluster.restart(replica)
    status = cluster.wait_for_status(
        "a verdict", lambda status: status["held"] or status["serving"] == staged
    )
    assert status["serving"] != staged and "--for refusals" in status["waiting_for"]


def test_a_gateway_that_cannot_serve_holds_up_no_trial(start_cluster, tmp_path):
    cluster = start_cluster(2, 1, "--gateways", 2)
    export = write_run(tmp_path, tower())
    cluster.publish(export)
    sound, cut = cluster.nodes("gateway")
    (link := tmp_path / "link").symlink_to(cluster.directory / "store")
    cut = cluster.relaunch(cut, {"--store": link})
    cluster.wait_until_ready()
    link.unlink()
    cluster.pause(cut)  # for longer than its permit, which only the store can then renew
    cluster.takedown("add", [8])
    cluster.resume(cut)
    wait_until(lambda: not cut.ready(), "the gateway to refuse")
    cluster.wait_for_traffic(cluster.start_load(export, 200, 600))
    cluster.publish(export, "--exact", "--timeout", 120)
    assert sound.ready() and not cut.ready()


def test_a_replica_whose_disk_hangs_says_so(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    replica = cluster.nodes("replica")[0]
    export = write_run(tmp_path, tower())
    cluster.publish(export)
    # To open it waits for a reader.
    mark = replica.data_dir / "generations/1/served"
    os.mkfifo(tmp_path / "fifo")
    os.rename(tmp_path / "fifo", mark)
    try:
        rollout = cluster.start_publish(export, "--exact")
        status = cluster.wait_for_status(
            "the cause to show", lambda status: "check the disk" in status["waiting_for"]
        )
        (shown,) = (node for node in status["nodes"] if node["name"] == replica.name)
        assert [(one["state"], bool(one["problem"])) for one in shown["generations"]] == [
            ("ready", False),
            ("pending", True),
        ]
    finally:
        reader = os.open(mark, os.O_RDONLY | os.O_NONBLOCK)
        mark.unlink()
        os.close(reader)
    rollout.generation()
    cluster.wait_for_status("the problem to end", lambda status: not status["problems"])
