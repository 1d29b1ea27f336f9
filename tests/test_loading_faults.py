"""Nodes that cannot load what they are given."""

import os
import signal
from contextlib import suppress

from arms import bucket_behind, model, wait_for_generations

from harness import faults
from harness.cable import Cable
from harness.program import wait_until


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


def test_a_rollback_that_waits_for_the_store_never_delays_a_new_tower(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1, "--store", "s3")
    for seed in range(3):
        cluster.publish(model(tmp_path, seed, "turned = Atan(pooled) user_vector = Add(pooled, turned)"))
    with Cable() as cable:
        [gateway] = bucket_behind(cable, cluster, cluster.nodes("gateway"))
        cable.cut()
        cluster.rollback(1, "--no-wait")
        for number in range(2):
            cluster.run("model create", f"unused{number}")  # Its fence gives the fetch time to begin.
            for pid in gateway.family()[1:]:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            wait_for_generations(gateway, {3}, 15)
