"""A confirmed write outlasts an export that never saw it."""

import time

import numpy as np
import pytest
from small_jobs import VIDEOS, Jobs

from harness.program import genpin

OLD, NEW = VIDEOS[:-5], VIDEOS[-5:]
AGES = np.zeros(len(OLD), int)
RATED = 7


@pytest.fixture
def jobs(start_cluster, tmp_path):
    """After the snapshot of OLD and AGES, a video is rated 18 and some are uploaded."""
    jobs = Jobs(start_cluster(1, 1), tmp_path)
    jobs.go_live(*jobs.export("a", OLD, ages=AGES))
    rate(jobs)
    jobs.add("a", NEW)
    return jobs


def rate(jobs):
    jobs.cluster.run("items set", *jobs.ages([RATED], [18]))


def for_adults(jobs, model=""):
    request = {"item_ids": [1], "filter": [{"attribute": "age", "min": 18}], "model": model}
    code, answer = jobs.cluster.query(request)
    assert code == 200, answer
    return list(map(int, answer.get("itemIds", [])))


def test_a_late_position_is_held_through_a_change_of_leader_until_the_writes_are_repeated(jobs):
    cluster, late = jobs.cluster, jobs.export("b", OLD, jobs.position(), AGES)
    assert jobs.publish(*late, "--dry-run")["holds"] == ["lost-writes"]
    assert jobs.held_for(*late) == ["lost-writes"]
    status = cluster.status()
    assert f"undo 1 confirmed change (item {RATED}'s age) and drop 5 uploads" in status["waiting_for"]
    assert jobs.missing("b") == []  # Only an operator can tell whether they were dropped on purpose.

    [leader] = [node for node in cluster.nodes("controller") if node.name == status["controller"]]
    cluster.kill(leader)
    cluster.run("takedown add", *NEW[1:])
    position = jobs.add("b", NEW[:1])
    cluster.wait_for_status("the rest", lambda status: "'s age) that no export" in status["waiting_for"])
    assert cluster.status()["serving"] == 1
    rate(jobs)
    cluster.wait_for_status("the cutover", lambda status: status["acknowledged"] == 2)
    assert for_adults(jobs) == [RATED] and jobs.serves(NEW[0], position)


def test_the_position_that_the_hold_names_loses_nothing(jobs):
    assert jobs.held_for(*jobs.export("a", OLD, jobs.position(), AGES)) == ["lost-writes"]
    named = jobs.cluster.status()["waiting_for"].split("`--position ")[1].split("`")[0]
    jobs.go_live(*jobs.export("a", OLD, named, AGES))
    assert for_adults(jobs) == [RATED] and jobs.serves(NEW[0])


def test_a_first_generation_is_held_too_until_it_is_accepted(jobs):
    jobs.cluster.run("model create", "arm")
    report = jobs.publish(*jobs.export("b", OLD, jobs.position(), AGES), "--model", "arm")
    assert (report["outcome"], report["holds"]) == ("held", ["lost-writes"])
    jobs.cluster.run("accept", report["generation"], "--for", "lost-writes", "--model", "arm")
    assert (for_adults(jobs), for_adults(jobs, "arm")) == ([RATED], [])


def test_the_time_of_the_job_keeps_the_writes_of_the_last_minutes(jobs):
    jobs.go_live(*jobs.export("a", OLD[1:], ages=AGES[1:], as_of=time.time()))
    assert for_adults(jobs) == [RATED] and jobs.serves(NEW[0]) and not jobs.serves(OLD[0])


def test_sound_exports_are_not_held_but_an_earlier_snapshot_is_older(jobs):
    jobs.go_live(*jobs.export("a", VIDEOS, jobs.position(), 18 * (VIDEOS == RATED)))
    jobs.go_live(*jobs.export("a", OLD[:-1], jobs.position(), AGES[:-1]))
    assert for_adults(jobs) == [] and not jobs.serves(NEW[0])
    now = time.time()
    jobs.go_live(*jobs.export("a", OLD[1:], ages=AGES[1:], as_of=now))  # whose position is lower
    assert jobs.held_for(*jobs.export("a", OLD[2:], ages=AGES[2:], as_of=now - 1)) == ["older"]


def test_a_later_addition_holds_nothing_while_another_model_has_a_generation_staged(jobs):
    cluster = jobs.cluster
    cluster.run("model create", "arm")
    jobs.go_live(*jobs.export("w", ages=np.zeros_like(VIDEOS)), "--model", "arm")
    small = np.r_[OLD[:900], NEW]
    report = jobs.publish(*jobs.export("b", small, ages=np.zeros_like(small)))
    assert "small" in report["holds"] and "fresh-gap" not in report["holds"]
    assert (
        jobs.publish(*jobs.export("x", small, ages=np.zeros_like(small)), "--model", "arm")["outcome"]
        == "held"
    )
    out, files = jobs.items("a", NEW[:1])
    np.save(out / "ids.npy", [-1])
    cluster.run("items add", *files)
    assert jobs.missing("b") == [-1]
    cluster.run("accept", report["generation"], "--for", ",".join(report["holds"]), "--no-wait")
    status = cluster.wait_for_status(
        "its fate", lambda status: "fresh-gap" in status["held_for"] or status["serving"] != 1
    )
    assert status["serving"] == report["generation"], status["waiting_for"]


@pytest.mark.parametrize(
    ("flags", "error"),
    [
        (["--as-of", "2020-01-31 08:00:00"], "has no time zone"),
        (["--as-of", ""], "is not a time"),
        (["--as-of", "1580457600", "--position", "1"], "excludes"),
    ],
)
def test_a_bad_time_builds_nothing(tmp_path, flags, error):
    out, files = Jobs(None, tmp_path).items("a", OLD)
    done = genpin("index", "build", *files, *flags, "--out", out / "index", check=False)
    assert done.returncode != 0 and "--as-of" in done.stderr and error in done.stderr
    assert not (out / "index").exists()
