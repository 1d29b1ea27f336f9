"""Open bugs in what nodes report, fetch and keep."""

from arms import model
from open_bug import shows
from test_artifacts import forget_artifacts

from harness.footprint import fetched_bytes


@shows("B815")
def test_without_a_controller_one_copy_of_a_shard_reads_the_store(start_cluster, tmp_path):
    cluster = start_cluster(1, 3, "--gateways", 1)
    cluster.publish(model(tmp_path, 0))
    cluster.wait_until_ready()
    replicas = cluster.nodes("replica")
    cluster.kill(*cluster.nodes("controller"), *replicas)
    for replica in replicas:
        forget_artifacts(replica)
    cluster.restart(*replicas)
    for replica in replicas:
        replica.wait_until_ready()
    assert sum(fetched_bytes([replica], "store") > 100_000 for replica in replicas) == 1
