"""Stores that releases made with their own programs open whole. stored/make_store.py says what each holds."""

import json
import re
import time

import numpy as np
import pytest
from stored import make_store as made
from test_stored_formats import STORED, unpack
from towers import ITEMS

from harness.cluster import local_cluster
from harness.export import Export
from harness.program import ENVIRONMENT, wait_until


def opened(directory):
    return local_cluster(directory, 2, 1, hosts=1)


def served(cluster, seed, **fields):
    """All ids, whose scores must be those of this model."""
    answer = wait_until(
        lambda: (reply := cluster.query(made.USER | fields))[0] == 200 and reply[1], "an answer"
    )
    ids, vectors = np.array(answer["itemIds"], int), made.vectors_of(seed)
    assert np.allclose(answer["scores"], vectors[ids % ITEMS] @ vectors[1], atol=1e-4)
    return set(ids.tolist())


def taken_down(cluster):
    return set(map(int, cluster.run("takedown list").stdout.split()))


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def test_generations_and_takedowns(tmp_path, release):
    with opened(unpack(STORED / f"store-{release}.tar.xz", tmp_path)) as cluster:
        assert served(cluster, 0, min_generation=3) == set(made.CATALOG) - made.TAKEN_DOWN
        assert taken_down(cluster) == made.TAKEN_DOWN
        # Generation 3 rolled back from this run.
        left = made.plain_export(tmp_path / "left", 1)
        index = left.build_index(2, tmp_path / "index")
        files = "--tower", left.tower, "--index", index, "--histories", left.histories
        report = cluster.run("publish", *files, "--dry-run", "--json", check=False)
        assert "rolled-back" in json.loads(report.stdout)["holds"]
        assert cluster.run("rollback", "--to", 2).stdout.split() == ["4"]
        assert served(cluster, 1) == set(made.CATALOG) - made.TAKEN_DOWN


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0"])
def test_models_a_route_a_lease_and_a_repaired_item_log(tmp_path, monkeypatch, release):
    with opened(unpack(STORED / f"store-{release}.tar.xz", tmp_path)) as cluster:
        facts = json.loads((tmp_path / "facts.json").read_text())
        lease = "genpin_takedown_lease_timestamp_seconds"
        wait_until(lambda: cluster.nodes("gateway")[0].total(lease) == facts["lease"], "the stored lease")
        cluster.run("takedown lease", "--until", int(time.time()) + 3600)
        assert taken_down(cluster) == made.TAKEN_DOWN

        for model, seed, added in ("default", 0, made.ADDED), ("exp", 1, [made.ADDED_TO_EXP]):
            items = {*made.CATALOG, *added} - made.TAKEN_DOWN - {made.GIVEN_UP}
            assert served(cluster, seed, model=model) == items
            for rating in 0, 12, 13, 16, 18:
                wanted = {item for item in items if made.RATINGS.get(item, 0) == rating}
                condition = {"attribute": "rating", "any_of_ints": [rating]}
                assert served(cluster, seed, model=model, filter=[condition]) == wanted
        assert not cluster.status()["drained"]
        wait_until(lambda: "exp=50" in cluster.run("route history", "feed").stdout, "the route's versions")
        assert made.arms(cluster) == facts["arms"]
        assert "has given up the additions to run0 at: 2." in cluster.run("items repair").stderr
        cluster.wait_for_status("no problem", lambda status: status["kept"] == [1] and not status["problems"])

        monkeypatch.delitem(ENVIRONMENT, "GENPIN_UNSEALED")
        flags = [*made.unrated(cluster), "--schema=rating=int64", *made.position(cluster)]
        assert made.publish(cluster, Export(tmp_path / "export"), flags, "--no-wait") == 4
        # The export lacks the old log's changes and uploads, though its position is later.
        cluster.wait_for_status("the hold", lambda status: status["held_for"] == ["lost-writes"])
        cluster.run("accept", 4, "--for", "lost-writes")
        assert served(cluster, 2, min_generation=4) == set(made.CATALOG) - made.TAKEN_DOWN


def has_what_was_confirmed_after_the_restore(cluster):
    made.add(cluster, 0, 6000)  # It follows whatever the leader appends again.
    rated = {"attribute": "rating", "any_of_ints": [12]}
    latest = {"min_position": made.position(cluster)[1].partition("@")[0]}
    added = served(cluster, 0, **latest) - set(made.CATALOG)
    return added == {*made.ADDED[:3], 6000} and served(cluster, 0, filter=[rated], **latest) == {100}


def test_what_a_restored_cluster_of_0_6_0_confirmed_and_ignored_comes_back(tmp_path):
    with opened(unpack(STORED / "restored-by-0.6.0.tar.xz", tmp_path)) as cluster:
        assert has_what_was_confirmed_after_the_restore(cluster)


def test_in_a_copy_without_times_it_is_named(tmp_path):
    for path in unpack(STORED / "restored-by-0.6.0.tar.xz", tmp_path).rglob("*"):
        path.touch()
    with opened(tmp_path) as cluster:
        cluster.wait_for_status(
            "the positions", lambda status: "may ignore the additions" in str(status["problems"])
        )
        assert not has_what_was_confirmed_after_the_restore(cluster)
        (command,) = re.findall(
            "`genpin (items repair --repeat-from [0-9]+)`", str(cluster.status()["problems"])
        )
        for position in 0, 1000:
            assert cluster.run("items repair", "--repeat-from", position, check=False).returncode != 0
        cluster.run(command)
        assert has_what_was_confirmed_after_the_restore(cluster)


@pytest.mark.parametrize("field", ["cluster_id", "shards", "permit_ms"])
def test_a_wrong_digit_in_an_old_backup_is_set_right(tmp_path, field):
    config = unpack(STORED / "store-0.6.0.tar.xz", tmp_path) / "store/default/cluster.json"
    sound = json.loads(config.read_text())
    wrong = {"cluster_id": sound["cluster_id"][:-1] + "0", "shards": 3, "permit_ms": 1000}
    config.write_text(json.dumps(sound | {field: wrong[field]}))
    with opened(tmp_path) as cluster:
        assert cluster.status()["serving"] == 3 and taken_down(cluster) == made.TAKEN_DOWN
        # The conversion ends by giving the settings a format that earlier releases refuse.
        wait_until(config.with_name("converted-0.8").exists, "the conversion")
        assert json.loads(config.read_text()) == sound | {"format": 2}
