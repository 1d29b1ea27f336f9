"""Rollouts of several models on replicas that lack the memory or the disk for some."""

import json

from arms import model

from harness import faults
from harness.export import reference_export
from harness.program import wait_until

WIDE = "--model", "wide"


def test_a_second_models_first_publish_gets_past_a_full_disk(start_cluster, exports, tmp_path):
    cluster = start_cluster(2, 1, "--gateways", 1, "--hosts", 2)
    cluster.publish(model(tmp_path, 0))
    cluster.run("model create", "wide")
    faults.on_small_disk(cluster, cluster.nodes("replica")[0], 1)
    cluster.publish(exports[0], *WIDE, "--timeout", 120)
    wait_until(
        lambda: cluster.query({"model": "wide", "require_complete": True})[0] == 200, "a complete answer"
    )


def test_a_held_generation_makes_room_and_a_canary_that_has_it_is_named(start_cluster, tmp_path):
    def export(seed):
        return reference_export(tmp_path, 100_000, seed, requests=100)

    def status():
        return json.loads(cluster.run("status", *WIDE, "--json").stdout)

    def shows_hold(wait_reason):
        now = status()
        return (now["wait_reason"], now["held_for"]) == (wait_reason, ["memory"])

    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.relaunch(cluster.nodes("replica")[0], {"--memory-limit": "230MB"})  # for two such generations
    cluster.publish(export(1))
    cluster.run("model create", "wide")
    cluster.publish(second := export(2), *WIDE, "--no-wait")
    wait_until(lambda: shows_hold("operator"), "the hold", 120)

    cluster.publish(second, "--canary", 10, "--timeout", 120)
    wait_until(lambda: "Canary 3 of the model default has the memory" in status()["waiting_for"], "the cause")
    wait_until(lambda: shows_hold("nodes"), "the hold to show while it has no memory")
    advice = "`genpin accept --model wide 2 --for memory` or `genpin abort --model wide`"
    wait_until(lambda: advice in status()["waiting_for"], "commands that name its model")
    cluster.run("promote", 3, "--model", "default")
    wait_until(lambda: shows_hold("operator"), "the hold to be back", 120)
