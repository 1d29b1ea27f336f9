"""Open bugs in what the store and etcd keep."""

from arms import model
from open_bug import shows


@shows("B241: four later runs that served as long push out a good model that nobody has kept")
def test_a_good_model_outlasts_four_bad_runs(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    for seed in range(5):
        cluster.publish(model(tmp_path, seed))
    cluster.run("keep", 5)  # It returns after a clean-up.
    assert 1 in cluster.status()["rollback_targets"]
