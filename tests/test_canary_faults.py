"""A canary keeps its keys, and is guarded, whatever else fails."""

import hashlib
import os
import signal
from contextlib import suppress

import numpy as np
from arms import (
    RARE,
    asking,
    gateway_behind,
    generation,
    generations,
    keyed,
    model,
    picky,
    wait_for_generations,
    with_canary,
)

from harness import faults
from harness.cable import Cable
from harness.program import wait_until


def test_a_failure_counts_against_a_canary_whatever_the_min_generation(start_cluster, tmp_path):
    _, gateway = with_canary(start_cluster, tmp_path)
    wait_until(lambda: gateway.query(keyed(0, **RARE, min_generation=2))[0] == 400, "its refusal")
    wait_until(lambda: 3 in generations(gateway), "the retreat")


def test_a_bake_does_not_take_a_gateways_silence_for_health(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 2)
    cluster.publish(model(tmp_path, 0))
    with Cable() as cable, asking(cluster.nodes("gateway")[0], keyed):
        unheard = gateway_behind(cable, cluster)
        rollout = cluster.start_publish(picky(tmp_path, 1), "--canary", 50, "--bake", 90)
        wait_for_generations(unheard, {1, 2})
        cable.cut()
        generations(unheard, **RARE)
        assert "failed on a live request" in rollout.result().stderr


def test_a_new_leader_closes_a_failing_canary_without_the_store(start_cluster, tmp_path):
    cluster, gateway = with_canary(start_cluster, tmp_path)
    first = cluster.status()["controller"]
    with faults.away(cluster.directory / "store"):
        cluster.kill(cluster.node(first))
        cluster.wait_for_status("a new leader", lambda status: status["controller"] not in (first, "", None))
        generations(gateway, **RARE)
        wait_for_generations(gateway, {1})


def test_a_rollback_closes_a_canary_while_the_store_is_not_mounted(start_cluster, tmp_path):
    cluster, gateway = with_canary(start_cluster, tmp_path)
    with faults.away(store := cluster.directory / "store"):
        store.mkdir()
        done = cluster.run("rollback", "--to", 1, "--timeout", 15, check=False)
        assert "has not begun" in done.stderr, done
        wait_for_generations(gateway, {1})
        store.rename(store.with_suffix(".empty"))
    wait_for_generations(gateway, {3})


def test_a_gateway_without_etcd_loads_a_canary_after_a_cutover(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 2)
    cluster.publish(model(tmp_path, 0))
    with Cable() as cable:
        gateway = gateway_behind(cable, cluster)
        cable.cut()
        cluster.publish(model(tmp_path, 1))
        wait_for_generations(gateway, {2})
        cluster.publish(model(tmp_path, 2), "--canary", 50)
        wait_for_generations(gateway, {2, 3})


def test_another_models_held_generation_keeps_no_canary_from_loading(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    cluster.run("model create", "wide")
    hollow = model(tmp_path, 1)
    np.save(hollow.vectors, np.load(hollow.vectors) * (np.load(hollow.ids) < 1500)[:, None])
    assert cluster.start_publish(hollow, "--model", "wide", "--leave-held").result().returncode != 0
    assert cluster.publish(model(tmp_path, 2), "--canary", 50) == 3
    [gateway] = cluster.nodes("gateway")
    cluster.kill(gateway, *cluster.nodes("controller"))
    faults.wipe_disk(gateway)
    cluster.restart(gateway)
    wait_for_generations(gateway, {1, 3})


def test_a_replica_is_not_ready_before_it_has_the_canary(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    files = cluster.directory / "store/default/files"
    of_the_floor = set(files.iterdir())
    cluster.publish(model(tmp_path, 1), "--canary", 50)
    [replica] = cluster.nodes("replica")
    cluster.kill(replica)
    faults.wipe_disk(replica)
    # Its read of the canary's shard does not end.
    shard = max(set(files.iterdir()) - of_the_floor, key=lambda path: path.stat().st_size)
    shard.unlink()
    os.mkfifo(shard)
    cluster.restart(replica)
    cluster.wait_for_status(
        "the replica to load the canary",
        lambda status: any(
            [(held["generation"], held["state"] == "ready") for held in node["generations"]]
            == [(1, True), (2, False)]
            for node in status["nodes"]
        ),
    )
    assert not replica.ready()
    cluster.kill(cluster.node(replica.name))


def test_a_restarting_tower_moves_none_of_the_canarys_keys(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    [gateway] = cluster.nodes("gateway")
    earlier = set(gateway.family())
    cluster.publish(picky(tmp_path, 1), "--canary", 50)
    request = next(keyed(key) for key in range(100) if generation(gateway, keyed(key)) == 2)
    for pid in set(gateway.family()) - earlier:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    assert 1 not in {generation(gateway, request) for _ in range(500)}
    wait_for_generations(gateway, {1, 2})


def test_a_gateway_that_cannot_load_the_canary_counts_against_it(start_cluster, tmp_path):
    cluster, gateway = with_canary(start_cluster, tmp_path)
    weights = next(tmp_path.glob("*-run1/tower.data")).read_bytes()
    cluster.kill(gateway)
    faults.wipe_disk(gateway)
    (cluster.directory / "store/default/files" / hashlib.sha256(weights).hexdigest()).unlink()
    cluster.restart(gateway)
    gateway.wait_until_ready()
    wait_until(lambda: "load the canary" in generation(gateway, keyed(0, min_generation=2)), "its refusal")
    assert gateway.total("genpin_canary_failed_total") > 0
