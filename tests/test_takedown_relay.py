"""Gateways without the store get each version of the takedown list from other nodes."""

from arms import bucket_behind, model, wait_for_generations

from harness import faults
from harness.cable import Cable
from harness.program import wait_until


def serves(gateway, item):
    """Whether a user who has viewed the item gets it, or None if the request is refused."""
    code, answer = gateway.query({"item_ids": [item]})
    return str(item) in answer["itemIds"] if code == 200 else None


def wait_until_down(cluster, item):
    def all_answer():
        seen = [serves(gateway, item) for gateway in cluster.nodes("gateway")]
        assert True not in seen
        return None not in seen

    wait_until(all_answer, f"answers without {item}", 10)


def test_takedowns_stop_no_gateway_of_a_zone_without_the_store(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 8, "--store", "s3")
    cluster.publish(model(tmp_path, 0))
    with Cable() as cable:
        bucket_behind(cable, cluster, cluster.nodes("gateway")[:4])
        assert all(serves(cluster.nodes("gateway")[0], item) for item in range(1, 9))
        cable.cut()
        for item in range(1, 9):
            cluster.takedown("add", [item])
            wait_until_down(cluster, item)


def test_a_gateway_that_has_missed_versions_catches_up_from_a_replica_for_every_model(
    start_cluster, tmp_path
):
    cluster = start_cluster(1, 1, "--gateways", 2, "--store", "s3")
    cluster.publish(model(tmp_path, 0))
    cluster.run("model create", "wide")
    cluster.publish(model(tmp_path, 1), "--model", "wide")
    cluster.publish(model(tmp_path, 2), "--model", "wide", "--canary", 50)
    well, lacking = cluster.nodes("gateway")
    [replica] = cluster.nodes("replica")
    with Cable() as cable:
        faults.hide_from_peers(cluster, well, replica)
        [lacking] = bucket_behind(cable, cluster, [lacking])
        assert serves(lacking, 1) and serves(lacking, 2)
        cable.cut()
        for item in 1, 2:
            cluster.takedown("add", [item])
            assert serves(lacking, item) is None
        cluster.kill(cluster.node(replica.name))
        cluster.restart(replica)
        for item in 1, 2:
            wait_until_down(cluster, item)
        wait_for_generations(lacking, {2, 3}, model="wide")
