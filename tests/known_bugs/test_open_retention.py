"""Open bugs in what the store and etcd keep."""

from arms import model
from open_bug import shows

from harness import faults
from harness.program import wait_until


@shows("B241: four later runs that served as long push out a good model that nobody has kept")
def test_a_good_model_outlasts_four_bad_runs(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    for seed in range(5):
        cluster.publish(model(tmp_path, seed))
    cluster.run("keep", 5)  # It returns after a clean-up.
    assert 1 in cluster.status()["rollback_targets"]


@shows("B2275: a restored etcd brings back a drain that was undone")
def test_a_drain_stays_undone_when_etcd_is_restored(start_cluster):
    cluster = start_cluster(1, 1, "--hosts", 2)
    name = cluster.nodes("replica")[0].name

    def with_etcd_stopped(action):
        members = cluster.nodes("etcd")
        cluster.kill(*members)
        for member in members:
            action(member)
        cluster.restart(*members)
        wait_until(lambda: cluster.run("recover", check=False).returncode == 0, "a recovery")

    cluster.run("drain", name)
    with_etcd_stopped(faults.save_disk)
    cluster.run("drain", "--undo", name)
    with_etcd_stopped(faults.restore_disk)
    assert not cluster.status()["drained"]
