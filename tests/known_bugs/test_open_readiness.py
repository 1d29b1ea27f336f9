"""Gateways that a balancer should leave out."""

from arms import model
from open_bug import shows

from harness.program import wait_until


@shows("B2310: any replica counts, whatever it holds")
def test_a_gateway_that_reaches_only_a_drained_replica_is_not_ready(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1, "--hosts", 2)
    cluster.publish(model(tmp_path, 0))
    [gateway], [drained, serving] = cluster.nodes("gateway"), cluster.nodes("replica")
    cluster.run("drain", drained.name)
    cluster.pause(*cluster.nodes("controller"), serving)
    wait_until(lambda: gateway.fetch("/readyz")[0] != 200, "a balancer to be told", 20)
