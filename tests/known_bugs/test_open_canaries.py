"""Open bugs of canaries."""

from arms import with_canary
from open_bug import shows

from harness import faults
from harness.program import wait_until


@shows("B2106")
def test_status_keeps_why_a_canary_retreated_when_etcd_was_wiped(start_cluster, tmp_path):
    cluster, _ = with_canary(start_cluster, tmp_path)
    members = cluster.nodes("etcd")
    cluster.kill(*members)
    for member in members:
        faults.wipe_disk(member)
    cluster.restart(*members)
    wait_until(lambda: cluster.run("recover", check=False).returncode == 0, "the recovery")
    cluster.wait_for_status("the retreat", lambda status: status["acknowledged"] == 3)
    wait_until(lambda: any(one["retreat_reason"] for one in cluster.status()["history"]), "the reason", 12)
