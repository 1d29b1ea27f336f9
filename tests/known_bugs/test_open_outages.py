"""Open bugs that refuse requests while the store, etcd or a region is away."""

import os
import signal
import time
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
from arms import bucket_behind, model, wait_for_generations
from open_bug import shows, through_link, wait_until_down

from harness.cable import Cable
from harness.program import wait_until


@shows("B1824", race=True)
def test_takedowns_stop_no_gateway_of_a_zone_without_the_store(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 8, "--store", "s3")
    cluster.publish(model(tmp_path, 0))
    with Cable() as cable:
        bucket_behind(cable, cluster, cluster.nodes("gateway")[:4])
        cable.cut()
        for item in range(1, 9):
            cluster.takedown("add", [item])
            wait_until_down(cluster.nodes("gateway"), item, 10)


@shows("B1820")
def test_filters_are_answered_in_part_if_the_reader_of_a_change_dies(start_cluster, attributed, tmp_path):
    cluster = start_cluster(2, 2, "--gateways", 1)
    cluster.publish(attributed[0])
    cluster.refresh()
    behind, level = cluster.nodes("replica", 0)
    pq.write_table(pa.table({"item_id": [7], "creator": [-7]}), tmp_path / "change.parquet")
    with Cable() as cable:
        etcd = ",".join(cable.lead_to(member.grpc) for member in cluster.nodes("etcd"))
        behind = cluster.relaunch(behind, {"--etcd": etcd})
        behind.wait_until_ready()
        through_link(cluster, [behind], tmp_path / "link")
        cable.cut()
        (tmp_path / "link").unlink()
        cluster.run("items set", "--attributes", tmp_path / "change.parquet")
        cluster.kill(*cluster.nodes("controller"), level)  # No controller places the shard again.
        code, answer = cluster.query({"filter": [{"attribute": "creator", "none_of_ints": [-7]}]})
        assert code == 200 and answer["partial"], answer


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
