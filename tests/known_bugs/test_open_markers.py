"""Open bugs in the clean-up of a damaged store."""

from arms import model
from open_bug import shows

from harness import faults
from harness.program import wait_until


@shows("B2465: a generation is cleaned up if its marker is lost together with etcd")
def test_a_marker_that_is_lost_with_etcd_costs_no_rollback_target(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    for seed in range(2):
        cluster.publish(model(tmp_path, seed))
    controllers, members = cluster.nodes("controller"), cluster.nodes("etcd")
    cluster.kill(*controllers, *members)
    for marker in (cluster.directory / "store/default/floors").glob("0*"):
        if int(marker.name.partition("-")[0]) == 1:
            marker.unlink()
    for member in members:
        faults.wipe_disk(member)
    cluster.restart(*members, *controllers)
    wait_until(lambda: cluster.run("recover", check=False).returncode == 0, "the recovery")
    cluster.run("keep", 2)  # It calls for a clean-up.
    assert cluster.rollback(1) == 3
