"""Open bugs in what the store and etcd keep."""

from arms import model
from open_bug import shows
from small_jobs import Jobs
from test_fresh_gap import NEW, OLD, trim


@shows("B241: four later runs that served as long push out a good model that nobody has kept")
def test_a_good_model_outlasts_four_bad_runs(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    for seed in range(5):
        cluster.publish(model(tmp_path, seed))
    cluster.run("keep", 5)  # It returns after a clean-up.
    assert 1 in cluster.status()["rollback_targets"]


@shows("B2422: the old index of a run that 0.6.0 has forgotten goes live without its additions")
def test_an_old_index_of_a_run_that_0_6_0_forgot_is_refused(start_cluster, tmp_path):
    jobs = Jobs(start_cluster(1, 1), tmp_path)
    jobs.go_live(*(old := jobs.export("a", OLD)))
    position = jobs.add("a", NEW)
    jobs.go_live(*jobs.export("b", position=position))
    jobs.cluster.run("forget", 1)
    trim(jobs.cluster, "a", f"{position} forget: true")  # With no record of its ids, as 0.6.0 did.
    jobs.add("b", NEW)  # It queues behind the trim.
    jobs.cluster.run("model create", "wide")
    report = jobs.publish(*old, "--model", "wide")
    assert (
        report["outcome"] != "acknowledged"
        or jobs.cluster.query({"model": "wide", "like_item_ids": [int(NEW[0])], "timeout_ms": 10_000})[0]
        == 200
    )
