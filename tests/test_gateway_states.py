"""What a gateway says and does while it starts, or lacks its replicas, its lease or its traffic."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from hashlib import sha256

import pytest
from arms import RARE, asking, generation, keyed, model, picky, wait_for_generations

from harness import faults
from harness.program import wait_until


def test_a_gateway_is_ready_only_while_it_reaches_a_replica(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    [gateway], [replica] = cluster.nodes("gateway"), cluster.nodes("replica")
    for fault, mend in (cluster.pause, cluster.resume), (cluster.kill, cluster.restart):
        fault(replica)
        wait_until(lambda: "reaches no replica" in gateway.fetch("/readyz")[1], "a balancer to be told", 30)
        mend(replica)
        gateway.wait_until_ready()  # No request helps it.


def test_a_gateway_that_reaches_only_a_drained_replica_is_not_ready(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1, "--hosts", 2)
    cluster.publish(model(tmp_path, 0))
    [gateway], [drained, serving] = cluster.nodes("gateway"), cluster.nodes("replica")
    cluster.run("drain", drained.name)
    cluster.pause(*cluster.nodes("controller"), serving)
    wait_until(lambda: "reaches no replica" in gateway.fetch("/readyz")[1], "a balancer to be told", 20)
    cluster.resume(*cluster.nodes("controller"))
    cluster.run("drain", "--undo", drained.name)
    gateway.wait_until_ready()


def test_a_drained_replica_makes_no_gateway_ready_while_etcd_is_away(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1, "--hosts", 2)
    cluster.publish(model(tmp_path, 0))
    [gateway], [drained, serving] = cluster.nodes("gateway"), cluster.nodes("replica")
    cluster.run("drain", drained.name)
    wait_until(lambda: drained.total("genpin_resident_generations") == 0, "its shard to leave")
    cluster.pause(*cluster.nodes("etcd"))
    time.sleep(7)  # Until a lease has passed, the gateway goes by etcd's list.
    gateway.wait_until_ready()
    cluster.pause(serving)
    wait_until(lambda: "reaches no replica" in gateway.fetch("/readyz")[1], "a balancer to be told", 60)
    cluster.resume(serving)
    gateway.wait_until_ready()


def test_a_region_whose_lease_has_ended_can_publish(start_cluster, tmp_path):
    """Its queue has the next lease behind uploads to runs that it has missed."""
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    [gateway] = cluster.nodes("gateway")
    wait_until(
        lambda: cluster.run("takedown lease", "--until", int(time.time()) + 8, check=False).returncode == 0,
        "a lease",
    )
    wait_until(lambda: "lease" in str(generation(gateway, {})), "the lease to end")
    cluster.publish(model(tmp_path, 1), "--timeout", 40)
    assert "lease" in generation(gateway, {}) and not gateway.ready()


def test_a_model_that_is_staged_in_a_lull_gets_its_trial(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(export := model(tmp_path, 0))
    cluster.run("model create", "wide")
    cluster.publish(export, "--model", "wide")
    [gateway] = cluster.nodes("gateway")
    with asking(gateway, lambda number: keyed(number, model="wide", **RARE)):
        cluster.wait_for_status("the day's peak", lambda status: status["peak_requests_per_second"] > 2)
    cluster.wait_for_status("a lull", lambda status: not status["requests_per_second"])
    cluster.publish(picky(tmp_path, 1), "--model", "wide", "--no-wait")
    wait_until(lambda: "have ceased" in cluster.run("status", "--model", "wide").stdout, "the trial", 15)
    with asking(gateway, lambda number: keyed(number, model="wide", **RARE)):
        wait_until(
            lambda: json.loads(cluster.run("status", "--model", "wide", "--json").stdout)["held"], "a hold"
        )


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_gateway_that_starts_in_a_retreat_takes_the_canarys_min_generation(start_cluster, tmp_path, disk):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    cluster.publish(picky(tmp_path, 1), "--canary", 50)
    [gateway] = cluster.nodes("gateway")
    cluster.kill(gateway)
    cluster.start_rollback(1)
    cluster.wait_for_status("the retreat", lambda status: status["staged"] == 3)
    cluster.pause(*cluster.nodes("controller"))
    if disk == "empty":
        faults.wipe_disk(gateway)
    cluster.restart(gateway)
    wait_until(lambda: isinstance(generation(gateway, {}), int), "an answer")
    assert generation(gateway, {"min_generation": 2}) in (2, 3)
    cluster.resume(*cluster.nodes("controller"))
    wait_for_generations(gateway, {3}, min_generation=2)


def test_a_gateway_that_starts_in_a_named_models_retreat_lets_it_end(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.run("model create", "wide")
    cluster.publish(model(tmp_path, 0), "--model", "wide")
    cluster.publish(picky(tmp_path, 1), "--model", "wide", "--canary", 50)
    [gateway] = cluster.nodes("gateway")
    cluster.kill(gateway)
    cluster.start_rollback(1)
    wait_until(
        lambda: json.loads(cluster.run("status", "--model", "wide", "--json").stdout)["staged"] == 3,
        "the retreat",
    )
    cluster.restart(gateway)
    wait_for_generations(gateway, {3}, 60, model="wide", min_generation=2)


def test_a_gateway_that_serves_only_a_named_model_keeps_its_stop_delay(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.run("model create", "wide")
    gateway = cluster.relaunch(cluster.nodes("gateway")[0], {"--stop-delay": 60})
    cluster.publish(model(tmp_path, 0), "--model", "wide")
    wait_until(lambda: generation(gateway, {"model": "wide"}) == 1, "an answer")
    gateway.signal(signal.SIGTERM)
    time.sleep(4)  # longer than it takes to stop
    assert "stop" in gateway.fetch("/readyz")[1]
    cluster.kill(gateway)


def test_a_gateway_that_serves_only_a_named_model_is_in_service_for_its_trial(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.run("model create", "wide")
    cluster.publish(model(tmp_path, 0), "--model", "wide")
    cluster.publish(model(tmp_path, 2), "--model", "wide")
    # An idle cluster gets a trial only if its gateways are out of service.
    assert not any(
        "tried generation" in log.read_text() for log in cluster.directory.glob("logs/controller*")
    )
    with asking(cluster.nodes("gateway")[0], lambda number: keyed(number, model="wide", **RARE)):
        cluster.wait_for_status("traffic", lambda status: status["peak_requests_per_second"] > 2)
        cluster.start_publish(picky(tmp_path, 1), "--model", "wide", "--leave-held").result()
    assert json.loads(cluster.run("status", "--model", "wide", "--json").stdout)["held_for"] == ["refusals"]


def test_a_gateway_that_cannot_load_the_canary_still_names_it(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    cluster.publish(canary := picky(tmp_path, 1), "--canary", 50)
    [gateway] = cluster.nodes("gateway")
    cluster.kill(gateway)
    faults.wipe_disk(gateway)
    [tower] = (cluster.directory / "store").rglob(f"*{sha256(canary.tower.read_bytes()).hexdigest()}*")
    tower.unlink()
    cluster.kill(*cluster.nodes("controller"))  # They would end the canary.
    cluster.restart(gateway)
    gateway.wait_until_ready()
    currency = wait_until(lambda: gateway.query({"return_currency": True})[1].get("currency"), "an answer")
    assert currency.get("canary") == "2"


def test_what_a_lost_canary_has_refused_is_not_answered_below_its_min_generation(start_cluster, tmp_path):
    def kill(pids):
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0, "turned = Atan(pooled) user_vector = Add(pooled, turned)"))
    [gateway] = cluster.nodes("gateway")
    stable = set(gateway.family()[1:])
    cluster.publish(picky(tmp_path, 1), "--canary", 50)
    wait_for_generations(gateway, {1, 2})
    canary = set(gateway.family()[1:]) - stable
    kill(stable)
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(generation, gateway, keyed(0, min_generation=2, **RARE))
        time.sleep(0.01)  # in which the canary refuses it, and it waits for the stable tower
        kill(canary)
    assert outcome.result() != 1


def test_a_complete_answer_explains_nothing_by_a_missing_shard(start_cluster, tmp_path):
    cluster = start_cluster(2, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    replica = cluster.nodes("replica")[0]
    with ThreadPoolExecutor(40) as pool:
        for _ in range(5):
            cluster.pause(replica)
            replies = []
            for _ in range(35):
                replies.append(pool.submit(cluster.query, {"item_ids": [1], "explain_item_id": -5}))
                time.sleep(0.02)
            cluster.resume(replica)
            for code, answer in (reply.result() for reply in replies):
                assert code != 200 or answer.get("partial") or answer["explanation"]["reason"] == "UNKNOWN"
