"""A recovery from a damaged store changes nothing that was whole."""

import json

import pytest
from arms import model
from small_jobs import Jobs
from test_backup_beside_commands import add, attributed_model

from harness import faults
from harness.program import wait_until


def test_mending_the_logs_end_appends_nothing_again(start_cluster, tmp_path):
    cluster, export = start_cluster(1, 1), attributed_model(tmp_path, 0)
    cluster.publish(export)
    for item in range(5000, 5003):
        add(cluster, 0, item, tmp_path)
    position = cluster.run("items position").stdout.strip()
    index = export.build_index(1, tmp_path / "index", "--position", position)
    files = ["--tower", export.tower, "--index", index, "--histories", export.histories]
    cluster.run("publish", *files, "--no-wait")
    cluster.wait_for_status("the hold", lambda status: status["held_for"] == ["lost-writes"])
    cluster.run("accept", 2, "--for", "lost-writes")
    cluster.wait_for_status("the cutover", lambda status: status["acknowledged"] == 2)
    log = cluster.directory / "store/default/items"
    (log / "entries/0000000003").unlink()
    cluster.run("recover", "--adopt-store")
    cluster.restart(*cluster.nodes("controller"))
    add(cluster, 0, 5003, tmp_path)
    assert len(list(log.glob("segments/*/0*"))) == 4


def test_a_wrong_digit_in_the_settings_loses_no_generation(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(model(tmp_path, 0))
    config = cluster.directory / "store/default/cluster.json"
    wait_until(config.with_name("cluster-spare").exists, "the spare")
    members = cluster.nodes("etcd")
    cluster.kill(*cluster.nodes("controller"), *cluster.nodes("gateway"), *cluster.nodes("replica"), *members)
    own = json.loads(config.read_text())["cluster_id"]
    config.write_text(config.read_text().replace(own, own[:-1] + "01"[own[-1] == "0"]))
    for member in members:
        faults.wipe_disk(member)
    cluster.restart(*members)
    wait_until(lambda: cluster.run("recover", check=False).returncode == 0, "the recovery")
    assert cluster.status()["serving"] == 1
    assert json.loads(config.read_text())["cluster_id"] == own


@pytest.mark.parametrize("has_spare", [True, False])
def test_a_wrong_digit_in_a_live_store_does_not_reach_the_spare(start_cluster, tmp_path, has_spare):
    cluster = start_cluster(1, 1)
    cluster.publish(model(tmp_path, 0))
    config = cluster.directory / "store/default/cluster.json"
    wait_until(config.with_name("cluster-spare").exists, "the spare")
    sound = json.loads(config.read_text())
    (tmp_path / "wrong").write_text(json.dumps(sound | {"permit_ms": 1000}))
    (tmp_path / "wrong").replace(config)
    if not has_spare:  # As 0.6.0 leaves it.
        config.with_name("cluster-spare").unlink()
    cluster.run("keep", 1)  # It calls for a clean-up.
    cluster.wait_for_status("the damage", lambda status: "cluster.json is damaged" in str(status["problems"]))
    wait_until(config.with_name("cluster-spare").exists, "the spare")
    cluster.run("recover")
    assert json.loads(config.read_text()) == sound


def test_a_lost_marker_costs_no_rollback_target(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    for seed in range(2):
        cluster.publish(model(tmp_path, seed))
    cluster.kill(*(controllers := cluster.nodes("controller")))
    for marker in (cluster.directory / "store/default/floors").glob("0*"):
        if int(marker.name.partition("-")[0]) == 1:
            marker.unlink()
    cluster.restart(*controllers)
    cluster.run("keep", 2)  # It calls for a clean-up.
    assert cluster.rollback(1) == 3


def lose_with_etcd(cluster, pattern, folder="default"):
    """Deletes those objects from the store while etcd loses its disks, and recovers."""
    controllers, members = cluster.nodes("controller"), cluster.nodes("etcd")
    cluster.kill(*controllers, *members)
    for path in list((cluster.directory / "store" / folder).glob(pattern)):
        path.unlink()
    for member in members:
        faults.wipe_disk(member)
    cluster.restart(*members, *controllers)
    wait_until(lambda: cluster.run("recover", check=False).returncode == 0, "the recovery")


def test_a_marker_that_is_lost_with_etcd_costs_no_rollback_target(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    for seed in range(2):
        cluster.publish(model(tmp_path, seed))
    lose_with_etcd(cluster, "floors/0000000001-*")
    cluster.run("keep", 2)  # It calls for a clean-up.
    cluster.wait_for_status("the target", lambda status: 1 in status["rollback_targets"])
    assert cluster.rollback(1) == 3


def test_a_later_models_marker_that_is_lost_with_etcd_costs_no_rollback_target(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(model(tmp_path, 0))
    cluster.run("model create", "wide")
    for seed in 1, 2:
        cluster.publish(model(tmp_path, seed), "--model", "wide")
    lose_with_etcd(cluster, "floors/0000000002-*", "wide")
    cluster.run("keep", 1)  # It calls for a clean-up.
    rollback = ("rollback", "--to", 2, "--model", "wide")
    wait_until(lambda: cluster.run(*rollback, check=False).returncode == 0, "the rollback")


def test_a_rollback_whose_claim_is_lost_with_etcd_holds_what_it_undid(start_cluster, tmp_path):
    jobs = Jobs(start_cluster(1, 1), tmp_path)
    jobs.go_live(*jobs.export("a"))
    jobs.go_live(*(bad := jobs.export("b")))
    jobs.cluster.run("rollback", "--to", 1)
    lose_with_etcd(jobs.cluster, "claims/0000000003")
    assert "rolled-back" in jobs.publish(*bad, "--dry-run")["holds"]
