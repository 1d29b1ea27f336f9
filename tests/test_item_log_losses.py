"""The item log in a store that has lost a part of it, is a copy, or was restored.

stored/repaired-item-log.tar.xz is a store of 0.6.0. The items 1001 to 1043 were added at positions 1 to 43,
and the store lost position 25. That release's `items repair` then gave up the intact pack of 1 to 24 too.
"""

import shutil

import numpy as np
import pytest
from test_item_attributes import marked, set_creators
from test_stored_formats import STORED, unpack

from harness import faults, program
from harness.cluster import Cluster, local_cluster
from harness.uploads import add_items, items_of, without

PASSING = shutil.ignore_patterns(".*", "rosters", "sweeps", "room-check")


@pytest.fixture(scope="module")
def late(attributed):
    return np.intersect1d(*(np.load(one.ids) for one in attributed))[:8]


@pytest.fixture(scope="module")
def catalog(attributed, late, tmp_path_factory):
    return without(attributed[0], late, tmp_path_factory.mktemp("late") / "catalog")


@pytest.fixture
def add(attributed, late, tmp_path_factory):
    return lambda cluster, row, *flags: add_items(
        cluster, items_of(attributed[0], late[[row]], tmp_path_factory.mktemp("upload") / "items"), *flags
    )


def serves(cluster, item):
    code, answer = cluster.query({"explain_item_id": int(item)})
    return code == 200 and answer["explanation"]["reason"] != "UNKNOWN"


def await_problem(cluster, words):
    cluster.wait_for_status(words, lambda status: words in str(status["problems"]))


def test_what_an_earlier_repair_gave_up_wrongly_is_served_again(tmp_path):
    with local_cluster(unpack(STORED / "repaired-item-log.tar.xz", tmp_path), 2, 1) as cluster:
        cluster.wait_until_ready()
        _, answer = cluster.query({"item_ids": [1], "count": 500, "require_complete": True})
        assert {int(item) for item in answer["itemIds"]} >= set(range(1001, 1044)) - {1025}
        assert "has given up the additions to a at: 25." in cluster.run("items repair").stderr


def test_status_names_what_a_running_replica_is_stuck_on_and_attributes_can_still_be_set(
    start_cluster, catalog, late, add
):
    cluster = start_cluster(1, 1)
    cluster.publish(catalog)
    cluster.pause(*cluster.nodes("replica"))
    add(cluster, 0)
    (segment,) = (cluster.directory / "store/default/items/segments").glob("*/0*")
    backup = segment.read_bytes()
    faults.flip_byte(segment)
    cluster.resume(*cluster.nodes("replica"))
    add(cluster, 1)
    await_problem(cluster, "position 1 of the item log is missing or damaged")
    known = np.load(catalog.ids)[:3]
    set_creators(cluster, known, [-7] * 3)
    assert marked(cluster) == set(known)

    assert "at these positions: 1." in cluster.run("items repair").stderr
    program.wait_until(lambda: serves(cluster, late[1]), "the later addition")
    cluster.wait_for_status("the problem to end", lambda status: "item log" not in str(status["problems"]))
    segment.write_bytes(backup)
    assert "are back" in cluster.run("items repair").stderr
    program.wait_until(lambda: serves(cluster, late[0]), "the restored addition")


def test_a_damaged_last_entry_in_a_backup_is_named_and_mended(tmp_path, indexes, catalog, late, add):
    with local_cluster(tmp_path / "lost", 1, 1, indexes=indexes) as lost:
        lost.publish(catalog)
        for row in range(3):
            add(lost, row)
    store = shutil.copytree(lost.directory / "store", tmp_path / "restored/store")
    faults.flip_byte(store / "default/items/entries/0000000003")
    restored = Cluster(store.parent, 1)
    starting = program.start("cluster", "up", "--dir", restored.directory)
    try:
        program.wait_until(
            lambda: "entries/0000000003" in restored.run("status", check=False).stdout, "the damage to show"
        )
        assert restored.query({"require_complete": True})[0] != 200
        restored.run("items repair")
        add(restored, 3)
        program.wait_until(lambda: all(serves(restored, item) for item in late[:4]), "all additions")
    finally:
        program.finish(starting, check=False)
        restored.down()


@pytest.mark.parametrize("ahead", ["generation", "fence"])
def test_a_restored_log_goes_on_after_all_that_refers_to_it(
    tmp_path, indexes, attributed, catalog, late, add, ahead
):
    known, copy = np.load(catalog.ids)[:2], tmp_path / "restored/store"
    with local_cluster(tmp_path / "lost", 1, 1, indexes=indexes) as lost:
        lost.publish(catalog)
        add(lost, 0)
        shutil.copytree(lost.directory / "store/default/items", copy / "default/items", ignore=PASSING)
        for row in range(1, 7):
            add(lost, row)
        if ahead == "fence":
            set_creators(lost, known, [1, 1])
        else:
            position = lost.run("items position").stdout.strip()
            refresh = without(attributed[0], late[7:], tmp_path / "refresh")
            index = refresh.build_index(1, tmp_path / "index", "--position", position)
            lost.run("publish", "--tower", catalog.tower, "--index", index, "--histories", catalog.histories)
    shutil.copytree(
        lost.directory / "store", copy, ignore=shutil.ignore_patterns("items"), dirs_exist_ok=True
    )
    with local_cluster(copy.parent, 1, 1) as restored:
        restored.wait_until_ready()
        position = add(restored, 7)
        set_creators(restored, np.r_[known, late[7]], [-7] * 3)
        assert marked(restored, min_position=position) == {*known, late[7]}


def test_a_controller_on_a_copy_that_lacks_the_logs_end_does_not_lead(
    start_cluster, catalog, late, add, tmp_path
):
    cluster = start_cluster(1, 1)
    cluster.publish(catalog)
    copy = shutil.copytree(cluster.directory / "store", tmp_path / "copy", ignore=PASSING)
    add(cluster, 0)
    wrong, *right = cluster.nodes("controller")
    cluster.kill(*right)
    cluster.relaunch(wrong, {"--store": copy})
    await_problem(cluster, f"{wrong.name}: cannot use the store")
    cluster.restart(*right)
    cluster.wait_for_status("it to give way", lambda status: status["controller"] not in ("", wrong.name))
    add(cluster, 1)
    program.wait_until(lambda: all(serves(cluster, item) for item in late[:2]), "both additions")


def test_a_replica_that_serves_nothing_does_not_vouch_for_a_change(start_cluster, catalog, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(catalog)
    (replica,) = cluster.nodes("replica")
    cluster.kill(replica)
    faults.wipe_disk(replica)
    (tmp_path / "change.csv").write_text(f"item_id,creator\n{np.load(catalog.ids)[0]},-7\n")
    with faults.away(cluster.directory / "store/default/files"):
        cluster.restart(replica)
        await_problem(cluster, f"{replica.name}, generation 1")
        refused = cluster.run("items set", "--attributes", tmp_path / "change.csv", check=False)
    assert "no replica of shard 0" in refused.stderr


def test_a_controller_on_a_level_copy_confirms_no_addition(start_cluster, catalog, add, tmp_path):
    cluster = start_cluster(1, 1)
    cluster.publish(catalog)
    copy = shutil.copytree(cluster.directory / "store", tmp_path / "copy", ignore=PASSING)
    wrong, *right = cluster.nodes("controller")
    cluster.kill(*right)
    cluster.relaunch(wrong, {"--store": copy})
    with pytest.raises(program.CommandError):
        add(cluster, 0, "--store", copy)
