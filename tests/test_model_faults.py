"""What befalls one model or generation leaves the others alone."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from arms import (
    bucket_behind,
    generation,
    model,
    wait_for_generations,
)

from harness import faults
from harness.cable import Cable
from harness.program import wait_until


def copies_of_shard(cluster, export):
    """On the disk of the only replica."""
    shard = next(cluster.index(export).glob("shard-*")).read_bytes()
    [replica] = cluster.nodes("replica")
    copies = [path for path in replica.data_dir.glob("files/*") if path.read_bytes() == shard]
    assert copies
    return copies


def test_route_set_refuses_a_model_that_has_no_record_yet(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    controllers = cluster.nodes("controller")
    cluster.kill(*controllers)
    cluster.run("model create", "wide", check=False)
    lineups = cluster.directory / "store/default/lineups"
    before = set(lineups.iterdir())
    command = cluster.start("route set", "feed", "default=50", "wide=50")
    wait_until(lambda: command.poll() is not None or set(lineups.iterdir()) != before, "its checks")
    cluster.restart(*controllers)
    assert "serves nothing" in command.communicate(timeout=120)[1]


def test_without_etcd_a_slow_store_serves_many_models(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1, "--store", "s3")
    cluster.publish(model(tmp_path, 0))
    with ThreadPoolExecutor(7) as pool:
        list(pool.map(lambda number: cluster.run("model create", f"arm{number}"), range(7)))
    with Cable() as cable:
        [gateway] = bucket_behind(cable, cluster, cluster.nodes("gateway"))
        cluster.kill(*cluster.nodes("etcd"))
        cable.reply_delay_s = 0.6
        for _ in range(200):  # Over three permits.
            assert "cannot confirm" not in str(generation(gateway, {}))
            time.sleep(0.1)


def test_deleting_a_model_leaves_the_others_rollback_files(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(first := model(tmp_path, 0))
    cluster.run("model create", "wide")
    cluster.publish(model(tmp_path, 1))
    kept = copies_of_shard(cluster, first)
    cluster.run("model delete", "wide")
    cluster.run("model create", "deep")  # Its fence gives the replica time.
    assert all(path.exists() for path in kept)


def test_a_silent_store_in_a_rollout_does_not_delay_a_new_tower(start_cluster, tmp_path):
    body = "turned = Atan(pooled) user_vector = Add(pooled, turned)"  # It needs processes of its own.
    cluster = start_cluster(1, 1, "--gateways", 1, "--store", "s3")
    cluster.publish(model(tmp_path, 0, body))
    with Cable() as cable:
        [gateway] = bucket_behind(cable, cluster, cluster.nodes("gateway"))
        cable.cut()
        cluster.publish(model(tmp_path, 1, body), "--no-wait")
        cluster.wait_for_status(
            "the replica to load it",
            lambda status: any(
                (held["generation"], held["state"]) == (2, "ready")
                for node in status["nodes"]
                for held in node["generations"]
            ),
        )
        for pid in gateway.family()[1:]:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        wait_for_generations(gateway, {1}, 30)  # The read would give up after 40 s.


def test_forget_clears_the_nodes_of_files_that_a_withdrawn_generation_shared(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    cluster.publish(bad := model(tmp_path, 1))
    cluster.rollback(1)
    assert "rolled back" in cluster.start_publish(bad, "--leave-held").result().stderr
    cluster.run("abort")
    kept = copies_of_shard(cluster, bad)
    cluster.run("forget", 2)
    wait_until(lambda: not any(path.exists() for path in kept), "the replica to delete them")


def test_a_restart_deletes_no_files_of_another_model(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.run("model create", "wide")
    cluster.publish(previous := model(tmp_path, 0), "--model", "wide")
    cluster.publish(model(tmp_path, 1), "--model", "wide")
    cluster.publish(model(tmp_path, 2))
    kept = copies_of_shard(cluster, previous)
    with Cable() as cable:
        cable.reply_delay_s = 0.3  # It hears of `wide` one exchange later.
        with faults.away(cluster.directory / "store"):
            faults.put_behind(cable, cluster, *cluster.nodes("replica")).wait_until_ready()
    assert all(path.exists() for path in kept)
