"""Open bugs that refuse requests while the store, etcd or a region is away."""

import os
import signal
import time
from contextlib import suppress

from arms import bucket_behind, model, wait_for_generations
from open_bug import shows

from harness.cable import Cable
from harness.program import wait_until


@shows("B2094")
def test_a_region_whose_lease_has_ended_can_publish(start_cluster, tmp_path):
    """Its queue has the next lease behind uploads to runs that it has missed."""
    cluster = start_cluster(1, 1, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    cluster.run("takedown lease", "--until", int(time.time()) + 15)
    wait_until(lambda: "lease" in str(cluster.query({})[1]), "the lease to end")
    cluster.publish(model(tmp_path, 1), "--timeout", 40)


@shows("B2092", race=True)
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
