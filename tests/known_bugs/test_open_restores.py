"""Open bugs in backups and recoveries."""

import json

from arms import model
from open_bug import shows
from test_backup import follow, passes, steps
from test_stored_formats import STORED, unpack
from test_stores_of_releases import opened, taken_down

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


@shows("B2466: a wrong digit in the settings of a backup from before 0.7.0 is believed")
def test_a_wrong_digit_in_an_old_backup_loses_no_takedown(tmp_path):
    config = unpack(STORED / "store-0.6.0.tar.xz", tmp_path) / "store/default/cluster.json"
    own = json.loads(config.read_text())["cluster_id"]
    config.write_text(config.read_text().replace(own, own[:-1] + "01"[own[-1] == "0"]))
    with opened(tmp_path) as cluster:
        assert cluster.status()["serving"] and taken_down(cluster)
