"""A generation that gives up the floor says so, and is audited by the mean that it promises."""

from test_cutover import start_traffic
from towers import histories, tower, write_run

from harness.program import wait_until


def test_status_and_the_audit_follow_each_generations_promise(start_cluster, exports):
    cluster = start_cluster(2, 1)
    gateway = cluster.nodes("gateway")[0]
    guaranteed = cluster.publish(exports[0])
    cluster.publish(exports[0], "--mean-recall", 0.7)
    assert cluster.status()["mean_recall"] == 0.7
    assert "a mean of 0.7" in cluster.run("status").stdout

    load = cluster.start_load(exports[0], 1000, 600)
    wait_until(lambda: gateway.metrics().get("genpin_live_recall_worst", 1) < 0.95, "an answer under 0.95")
    wait_until(lambda: gateway.total("genpin_audited_total") >= 128, "a mean to be judged", timeout=300)
    load.stop()
    assert gateway.total("genpin_answers_under_floor_total") == 0

    cluster.rollback(guaranteed)
    assert "mean_recall" not in cluster.status()


def test_short_answers_are_audited(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    gateway = cluster.nodes("gateway")[0]
    export = write_run(tmp_path, tower())
    cluster.publish(export)
    start_traffic(cluster, export, 200, [request | {"count": 10} for request in histories()])
    wait_until(lambda: gateway.total("genpin_audited_total"), "an audit")
    assert gateway.total("genpin_answers_under_floor_total") == 0
