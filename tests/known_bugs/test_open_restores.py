"""Open bugs in backups and recoveries."""

from arms import model
from open_bug import shows
from test_backup import follow, passes, steps

from harness.cluster import local_cluster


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
