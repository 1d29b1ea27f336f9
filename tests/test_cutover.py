"""When a rollout waits, on a real cluster: the trial on live traffic, holds, spare copies and capacity."""

import os
import signal
import subprocess
import time
from contextlib import contextmanager

import numpy as np
import pytest
import towers
from towers import DIM, ITEMS

from harness.program import wait_until

# Costs the square of the history's length, and changes no vector.
ATTENTION = """
    turned = Transpose<perm=[0,2,1]>(views)
    logits = MatMul(views, turned)
    shares = Softmax(logits)
    mean = ReduceMean<keepdims=0>(shares, one)
    total = ReduceMean(mean, one)
    nothing = Mul(total, naught)
    user_vector = Add(pooled, nothing)
"""


@pytest.fixture
def export(tmp_path):
    def write(run, **tower):
        made = towers.write_export(tmp_path / run, towers.tower(**tower))
        towers.rename(made, f"{tmp_path.name}-{run}")
        return made

    return write


def start_traffic(cluster, export, rate, requests=None):
    if requests:
        towers.write_lines(export.requests, requests)
    load = cluster.start_load(export, rate, 600)
    cluster.wait_for_status("the traffic", lambda status: status["requests_per_second"] > 0.8 * rate)
    return load


@contextmanager
def busy(cpu, processes):
    spin = ["taskset", "-c", str(cpu), "sh", "-c", "while :; do :; done"]
    spinning = [subprocess.Popen(spin) for _ in range(processes)]
    try:
        yield
    finally:
        for process in spinning:
            process.kill()
            process.wait()


def hold(cluster):
    status = cluster.wait_for_status("a verdict", lambda status: status["held"] or not status["staged"])
    assert status["held"], "the generation went live"
    return status["waiting_for"]


@pytest.mark.quiet
def test_a_tower_that_is_slow_only_on_live_histories_is_held_until_cores_are_added(start_cluster, export):
    cluster = start_cluster(2, 1)
    gateway = cluster.relaunch(cluster.nodes("gateway")[0], {"--cores": 0.5, "--host": "small"})
    plain, slow = export("plain"), export("slow", body=ATTENTION, naught=np.float32(0))
    cluster.publish(plain)
    long = {"item_ids": list(range(1500))}
    load = start_traffic(cluster, plain, 1000, [*towers.histories(30), *[long] * 10])
    rollout = cluster.start_publish(slow)
    cluster.wait_for_status("the staging", lambda status: status["staged"] or rollout.done())
    assert "costs the gateways" in hold(cluster)

    # Neither the trough nor new controllers release it.
    load.stop()
    assert set(load.events()["generation"]) <= {0, 1}
    cluster.wait_for_status("the trough", lambda status: status["requests_per_second"] == 0)
    controllers = cluster.nodes("controller")
    cluster.kill(*controllers)
    cluster.wait_for_status("the lease to end", lambda status: not status["controller"])
    cluster.restart(*controllers)
    cluster.wait_for_status("a leader", lambda status: status["controller"])
    time.sleep(3)
    assert "costs the gateways" in hold(cluster)

    cluster.relaunch(gateway, {"--cores": 64})
    assert rollout.generation() == 2


def test_a_gateway_that_is_stopped_in_a_trial_stays_until_a_controller_can_see_that(start_cluster, export):
    cluster = start_cluster(1, 1, "--gateways", 1)
    (gateway,) = cluster.nodes("gateway")
    plain = export("plain")
    cluster.publish(plain)
    cluster.wait_for_traffic(cluster.start_load(plain, 15, 600, "--http"))  # so few that the trial lasts
    cluster.publish(export("next"), "--no-wait")
    log = cluster.directory / f"logs/{gateway.name}.log"
    wait_until(lambda: "trying generation 2" in log.read_text(), "the trial")
    cluster.pause(*cluster.nodes("controller"))
    began = time.monotonic()
    cluster.kill(gateway, number=signal.SIGINT)  # which waits for no balancer
    assert time.monotonic() - began >= 1


def test_a_tower_that_refuses_live_requests_is_held_and_a_sound_one_passes(start_cluster, export):
    cluster = start_cluster(2, 1, "--gateways", 2)
    plain = export("plain")
    needy = export(
        "needy",
        inputs=f"{towers.history_inputs()}, float[batch,{DIM}] taste",
        body="user_vector = Add(pooled, taste)",
    )
    taste = {"features": {"taste": {"floats": [0] * DIM}}}
    towers.write_lines(needy.histories, [request | taste for request in towers.histories()])
    cluster.publish(plain)
    # A client of both gateways would probe the slower with copies, which they count and it does not.
    loads = [cluster.start_load(plain, 150, 600, gateway=node.grpc) for node in cluster.nodes("gateway")]
    cluster.wait_for_status("the traffic", lambda status: status["requests_per_second"] > 240)
    cluster.publish(needy, "--no-wait")
    reason = hold(cluster)
    assert "live requests that the serving one answers" in reason and "taste" in reason

    assert cluster.publish(export("sound")) == 3
    logs = [(cluster.directory / f"logs/{node.name}.log").read_text() for node in cluster.nodes("gateway")]
    assert sum("trying generation 2" in log for log in logs) == 1
    assert sum("trying generation 3" in log for log in logs) == 2
    for load in loads:
        load.stop()
        assert set(load.events()["generation"]) <= {0, 1, 3}
    # Mirrored requests show in no figure.
    assert cluster.total("gateway", "genpin_requests_total") <= sum(load.summary()["sent"] for load in loads)


def test_a_catalog_of_under_half_is_held_until_it_is_accepted(start_cluster, export):
    cluster = start_cluster(2, 1)
    cluster.publish(export("whole"))
    part = export("part")
    for path in (part.vectors, part.ids):
        np.save(path, np.load(path)[: ITEMS * 2 // 5])
    cluster.publish(part, "--no-wait")
    assert "has 800 items, under half of the serving one's 2000" in hold(cluster)
    cluster.run("accept")
    assert (cluster.status()["serving"], cluster.status()["items"]) == (2, 800)


def test_accept_releases_only_the_generation_and_the_reason_that_were_shown(start_cluster, export):
    cluster = start_cluster(2, 1)
    whole = export("whole")
    part = export(
        "part",
        inputs=f"{towers.history_inputs()}, float[batch,{DIM}] taste",
        body="user_vector = Add(pooled, taste)",
    )
    taste = {"features": {"taste": {"floats": [0] * DIM}}}
    towers.write_lines(part.histories, [request | taste for request in towers.histories()])
    for path in (part.vectors, part.ids):
        np.save(path, np.load(path)[: ITEMS * 2 // 5])
    cluster.publish(whole)
    start_traffic(cluster, whole, 300)

    def wait_for(command):
        cluster.wait_for_status(command, lambda status: f"`{command}`" in status["waiting_for"])

    for generation in (2, 3):
        cluster.publish(part, "--no-wait")
        wait_for(f"genpin accept {generation} --for small,quality")
    assert "generation 2 was held too" in cluster.run("accept", "--no-wait", check=False).stderr
    assert "generation 2 is not staged" in cluster.run("accept", 2, "--no-wait", check=False).stderr
    cluster.run("accept", "--for", "small,quality", 3, "--no-wait")
    wait_for("genpin accept 3 --for refusals")
    assert "have changed" in cluster.run("accept", 3, "--no-wait", check=False).stderr
    assert cluster.status()["serving"] == 1


def test_a_wait_for_a_rollout_says_what_it_is_for(start_cluster, export):
    cluster = start_cluster(1, 1)
    cluster.kill(*cluster.nodes("gateway"))
    rollout = cluster.start_publish(export("first"))
    cluster.wait_for_status("the wait", lambda status: "gateway" in status["waiting_for"])
    with pytest.raises(TimeoutError, match="gateway"):
        rollout.result(timeout=1)


def test_the_last_spare_copy_is_spent_only_when_accepted_and_the_straggler_keeps_the_old(
    start_cluster, export
):
    cluster = start_cluster(1, 2)
    cluster.publish(export("first"))
    stuck = cluster.nodes("replica")[0]
    # It has no room for a directory of that name.
    (stuck.data_dir / "generations/2").touch()
    cluster.publish(export("second"), "--no-wait")
    assert f"{stuck.name} to be ready on generation 2" in hold(cluster)
    cluster.run("accept")
    wait_until(lambda: cluster.nodes("gateway")[0].total("genpin_resident_generations") == 1, "the unloading")
    assert stuck.total("genpin_resident_generations") == 1


@pytest.mark.parametrize("command", ["rollback", "publish"])
def test_saturated_replicas_load_at_a_priority_that_gets_them_cpu(start_cluster, exports, command):
    cluster = start_cluster(1, 2)
    cluster.publish(exports[0])
    cluster.publish(exports[1])
    cpu = max(os.sched_getaffinity(0))
    for replica in cluster.nodes("replica"):
        cluster.relaunch(replica, {}, wrapper=["taskset", "-c", cpu])
    cluster.wait_until_ready()
    with busy(cpu, processes=8):
        time.sleep(4)
        # At idle priority they would get a 3,000th of the core, and minutes would pass.
        rollout = cluster.start_rollback(1) if command == "rollback" else cluster.start_publish(exports[0])
        assert rollout.generation(timeout=90) == 3
