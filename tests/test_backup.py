"""The runbook's steps for a backup work as written, and a command that is given a copy does no harm."""

import json
import os
import re
import shutil
import subprocess
from contextlib import ExitStack

import numpy as np
import pytest
from arms import model

from harness.cluster import Cluster, local_cluster
from harness.program import ENVIRONMENT, GENPIN, ROOT, finish, genpin, wait_until
from harness.uploads import add_items, items_of, without


def steps(language="sh"):
    """The manual's commands: one list to take a copy, and one to restore it. A bucket's are in bash."""
    section = (ROOT / "docs/tasks/back-up.md").read_text().partition("## With your own tools")[2]
    return [block.splitlines() for block in re.findall(rf"```{language}\n(.*?)```", section, re.DOTALL)]


def passes():
    return [step for step in steps()[0] if step.startswith("tar ")]


def test_the_steps_of_a_backup_mean_the_same_in_any_shell():
    for step in passes():
        words = [
            subprocess.check_output([shell, "-c", f"tar() {{ echo $@; }}; {step}"])
            for shell in ("sh", "bash")
        ]
        assert words[0] == words[1]


def follow(step, directory):
    env = ENVIRONMENT | {"PATH": f"{GENPIN.parent}{os.pathsep}{os.environ['PATH']}"}
    subprocess.run(["bash", "-euc", step], cwd=directory, env=env, check=True, timeout=900)


def test_a_backup_has_every_model(tmp_path):
    keys = ["default/floors/1", "default/lineups/1", "default/inventory/1", "exp/floors/2"]
    for path in (tmp_path / "out/cluster/store" / key for key in keys):
        path.parent.mkdir(parents=True)
        path.touch()
    for step in passes():
        follow(step, tmp_path)
    follow(steps()[1][0], tmp_path)
    assert [key for key in keys if not (tmp_path / "out/restored/store" / key).exists()] == []


def test_a_backup_has_no_route_that_is_newer_than_its_floors(tmp_path):
    store = tmp_path / "out/cluster/store/default"
    (store / "floors").mkdir(parents=True)
    first, *later = passes()
    follow(first, tmp_path)
    (store / "lineups").mkdir()
    (store / "lineups/1").touch()
    for step in [*later, steps()[1][0]]:
        follow(step, tmp_path)
    assert not (tmp_path / "out/restored/store/default/lineups/1").exists()


def answer(cluster, **request):
    cluster.wait_until_ready()
    code, reply = cluster.query({"item_ids": [], "return_user_vector": True, **request})
    assert code == 200, reply
    return reply


def test_a_backup_that_is_taken_during_a_publish_is_restored_by_the_runbook(tmp_path, exports, indexes):
    (*early, last), restore = passes(), steps()[1]
    with local_cluster(tmp_path / "out/cluster", 1, 1, indexes=indexes) as lost:
        lost.publish(exports[0])
        item = answer(lost)["itemIds"][0]
        lost.run("takedown add", "--", item)
        store, jobs = lost.directory / "store/default", []
        for number in range(1, 25):
            jobs.append(lost.start("takedown add", "--", -number))
            wait_until((store / f"takedowns/{number + 1:010}").exists, "a version of its own")
        for job in jobs:
            finish(job)
        before = answer(lost)
        for step in early:
            follow(step, tmp_path)
        lost.publish(exports[1])
        wait_until(lambda: any(store.glob("takedown-checkpoints/0*")), "the list's checkpoint")
        # The clean-up would wait hours with this.
        (store / "takedowns/0000000001").unlink()
        # As if this pass had gone by the checkpoints just before that.
        follow(last.replace(" --exclude", " --exclude=takedown-checkpoints --exclude", 1), tmp_path)
        seen = lost.rollback(2)
    with ExitStack() as stack:
        restored = Cluster(tmp_path / "out/restored", 1)
        stack.callback(restored.down)
        for step in restore:
            follow(step, tmp_path)
        after = answer(restored, min_generation=seen)
    assert int(after["generation"]) > seen
    assert (after["itemIds"], after["userVector"]) == (before["itemIds"], before["userVector"])
    assert item not in after["itemIds"]


def test_a_copy_without_a_hold_has_what_served_during_its_first_pass(tmp_path):
    *early, last = passes()
    with local_cluster(tmp_path / "out/cluster", 1, 1) as lost:
        lost.publish(model(tmp_path, 0))
        before = answer(lost)
        follow(early[0], tmp_path)
        for seed in range(1, 5):
            lost.publish(model(tmp_path, seed))
        lost.wait_for_status("the release", lambda status: status["rollback_targets"] == [4, 3, 2])
        for step in *early[1:], last:
            follow(step, tmp_path)
    with ExitStack() as stack:
        restored = Cluster(tmp_path / "out/restored", 1)
        stack.callback(restored.down)
        for step in steps()[1]:
            follow(step, tmp_path)
        assert answer(restored)["userVector"] == before["userVector"]


def test_a_copy_with_a_marker_and_nothing_else_of_it_names_its_newest_whole_generation(
    tmp_path, exports, indexes
):
    copy = tmp_path / "restored/store"
    with local_cluster(tmp_path / "lost", 1, 1, indexes=indexes) as lost:
        lost.publish(exports[0])
        before = answer(lost)
        shutil.copytree(
            lost.directory / "store", copy, ignore=shutil.ignore_patterns(".*", "rosters", "room-check")
        )
        lost.publish(exports[1])
    shutil.copytree(lost.directory / "store/default/floors", copy / "default/floors", dirs_exist_ok=True)
    with ExitStack() as stack:
        restored = Cluster(copy.parent, 1)
        stack.callback(restored.down)
        assert "genpin rollback --to 1" in genpin("cluster", "up", "--dir", copy.parent).stderr
        assert restored.run("rollback", "--to", 1).stdout.split() == ["3"]
        assert answer(restored)["userVector"] == before["userVector"]


@pytest.mark.parametrize("level", [False, True], ids=["behind", "level"])
def test_a_rollback_through_a_copy_is_refused_and_never_serves(start_cluster, exports, tmp_path, level):
    cluster = start_cluster(1, 1)
    for export in exports:
        cluster.publish(export)
        if export is exports[level]:
            ignored = shutil.ignore_patterns(".*", "rosters", "sweeps", "room-check")
            shutil.copytree(cluster.directory / "store", tmp_path / "copy", ignore=ignored)
    slip = cluster.run("rollback", "--store", tmp_path / "copy", "--to", 1, "--json", check=False)
    assert json.loads(slip.stdout)["outcome"] == "refused" and "--store" in slip.stderr
    assert cluster.status()["serving"] == 2
    assert cluster.rollback(1) == (4 if level else 3)


def test_a_position_from_after_the_backup_hides_no_addition_to_the_restored_cluster(tmp_path, exports):
    ids = np.load(exports[0].ids)[:2]
    catalog = without(exports[0], ids, tmp_path / "catalog")
    early, late = (items_of(exports[0], ids[[row]], tmp_path / f"items{row}") for row in range(2))
    with local_cluster(tmp_path / "lost", 1, 1) as lost:
        lost.publish(catalog)
        lost.pause(*lost.nodes("controller"))
        shutil.copytree(lost.directory / "store", tmp_path / "restored/store")
        lost.resume(*lost.nodes("controller"))
        add_items(lost, early)
        position = lost.run("items position").stdout.strip()
    index = catalog.build_index(1, tmp_path / "index", "--position", position)
    with local_cluster(tmp_path / "restored", 1, 1) as restored:
        assert position.startswith(f"{add_items(restored, late)}@")
        restored.run("publish", "--tower", catalog.tower, "--index", index, "--histories", catalog.histories)
        assert answer(restored, explain_item_id=int(ids[1]))["explanation"]["reason"] != "UNKNOWN"
