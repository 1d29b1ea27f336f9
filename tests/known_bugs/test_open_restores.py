"""Open bugs in backups and recoveries."""

import pytest
from arms import model
from open_bug import shows
from test_backup import follow, passes, steps

from harness import faults
from harness.cluster import local_cluster
from harness.program import wait_until


@shows("B2274: without `backup begin`, the clean-up deletes what a copy under way still needs")
def test_a_backup_has_what_served_during_its_first_pass(tmp_path):
    *early, last = passes()
    with local_cluster(tmp_path / "out/cluster", 1, 1) as cluster:
        cluster.publish(model(tmp_path, 0))
        needed = [path.name for path in (cluster.directory / "store/default/files").iterdir()]
        for step in early:
            follow(step, tmp_path)
        cluster.publish(model(tmp_path, 1))
        cluster.run("forget", 1)
        follow(last, tmp_path)
    follow(steps()[1][0], tmp_path)
    assert all((tmp_path / "out/restored/store/default/files" / name).exists() for name in needed)


@shows("B2371: a drain that is made on a restored etcd, while the store is away, is undone")
def test_a_drain_without_the_store_outlasts_an_earlier_restore(start_cluster):
    cluster = start_cluster(1, 1, "--hosts", 2)
    first, second = (node.name for node in cluster.nodes("replica"))

    def with_etcd_stopped(action):
        cluster.kill(*(members := cluster.nodes("etcd")))
        for member in members:
            action(member)
        cluster.restart(*members)
        cluster.wait_for_status("etcd", lambda _: True)

    with_etcd_stopped(faults.save_disk)
    wait_until(lambda: cluster.run("drain", first, check=False).returncode == 0, "a drain")
    cluster.run("drain", "--undo", first)
    with faults.away(cluster.directory / "store"):
        with_etcd_stopped(faults.restore_disk)
        wait_until(lambda: cluster.run("drain", second, check=False).returncode == 0, "a drain")
    cluster.run("recover")
    assert cluster.status()["drained"] == [second]


@shows("B2373: a controller that starts on an empty mount point says that it is ready")
def test_a_controller_on_an_empty_mount_point_is_not_ready(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    controller = cluster.relaunch(cluster.nodes("controller")[0], {"--store": tmp_path})
    with pytest.raises(TimeoutError):
        wait_until(controller.ready, "its readiness", 40)
