"""Open bugs in the clean-up of a damaged store."""

from arms import model
from open_bug import shows
from small_jobs import Jobs
from test_damaged_restores import lose_with_etcd


@shows("B2465: a generation is cleaned up if its marker is lost with etcd, and the log does not have it yet")
def test_an_unlogged_marker_that_is_lost_with_etcd_costs_no_rollback_target(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    for seed in range(2):
        cluster.publish(model(tmp_path, seed))
    lose_with_etcd(cluster, "*/0000000001-*")  # Its markers, and its entries in the log.
    cluster.run("keep", 2)  # It calls for a clean-up.
    assert cluster.rollback(1) == 3


@shows("B2465: the `rolled-back` hold misses a rollback whose claim is lost together with etcd")
def test_a_rollback_whose_claim_is_lost_with_etcd_holds_what_it_undid(start_cluster, tmp_path):
    jobs = Jobs(start_cluster(1, 1), tmp_path)
    jobs.go_live(*jobs.export("a"))
    jobs.go_live(*(bad := jobs.export("b")))
    jobs.cluster.run("rollback", "--to", 1)
    lose_with_etcd(jobs.cluster, "claims/0000000003")
    assert "rolled-back" in jobs.publish(*bad, "--dry-run")["holds"]
