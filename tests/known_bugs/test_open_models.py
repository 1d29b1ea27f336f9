"""Open bugs of further models, and of routes."""

from arms import RARE, asking, keyed, model, picky
from open_bug import shows

from harness import faults
from harness.program import wait_until


def publish_models(cluster, export, *names):
    cluster.publish(export)
    for name in names:
        cluster.run("model create", name)
    for rollout in [cluster.start_publish(export, "--model", name) for name in names]:
        rollout.generation()


@shows("B2084")
def test_a_replica_that_cannot_load_a_model_gets_a_stand_in(start_cluster, exports, tmp_path):
    cluster = start_cluster(2, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    for node in cluster.nodes("replica"):
        cluster.relaunch(node, {"--host": node.name})
    cluster.run("model create", "wide")
    cluster.publish(exports[0], "--model", "wide")
    faults.on_small_disk(cluster, cluster.nodes("replica")[0], 1)
    whole = {"model": "wide", "require_complete": True}
    wait_until(lambda: cluster.query(whole)[0] == 200, "a complete answer", 70)


@shows("B2085", race=True)
def test_a_model_that_is_staged_in_a_lull_gets_its_trial(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    publish_models(cluster, model(tmp_path, 0), "wide")
    [gateway] = cluster.nodes("gateway")
    with asking(gateway, lambda number: keyed(number, model="wide", **RARE)):
        wait_until(lambda: gateway.total("genpin_requests_total") > 1500, "the day's peak")
    cluster.wait_for_status("a lull", lambda status: not status["requests_per_second"])
    cluster.publish(picky(tmp_path, 1), "--model", "wide", "--no-wait")
    wait_until(lambda: "live requests" in cluster.run("status", "--model", "wide").stdout, "the trial", 15)
