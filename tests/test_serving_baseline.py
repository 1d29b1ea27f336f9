"""An export is held against all that serves at its cutover: additions, attributes and takedowns included."""

import json
import signal

import numpy as np
import pytest
from small_jobs import VIDEOS, Jobs

from harness.program import wait_until

AGES = VIDEOS % 18


@pytest.fixture
def jobs(start_cluster, tmp_path):
    return Jobs(start_cluster(1, 1), tmp_path)


def test_an_export_is_compared_again_if_another_goes_live_during_its_publish(jobs):
    jobs.go_live(*jobs.export("a", blur=3))
    good, late = jobs.export("b"), jobs.export("c", blur=3)
    # A publish stores nothing while a clean-up of any file is announced.
    notice = jobs.cluster.directory / "store/default/sweeps/test"
    notice.parent.mkdir(exist_ok=True)
    notice.touch()
    with jobs.cluster.start("publish", *late, "--leave-held", "--json") as slow:
        try:
            next(line for line in slow.stderr if line.startswith("Quality"))
            slow.send_signal(signal.SIGSTOP)
            notice.unlink()
            jobs.go_live(*good)
        finally:
            slow.send_signal(signal.SIGCONT)
        report = json.loads(slow.communicate()[0])
    assert (report["outcome"], report.get("holds")) == ("held", ["quality"]), report


def test_an_export_that_lacks_most_uploads_is_held(jobs):
    jobs.go_live(*jobs.export("a", VIDEOS[:700]))
    jobs.add("a", VIDEOS[600:])
    position = jobs.position()
    assert jobs.publish(*jobs.export("b", VIDEOS, position), "--dry-run")["outcome"] == "checked"
    outdated = jobs.export("b", VIDEOS[:700], position)
    assert jobs.publish(*outdated, "--dry-run")["items_removed"] == 1300
    assert jobs.held_for(*outdated) == ["small", "lost-writes", "quality"]


@pytest.mark.parametrize("cut", [701, 1999])
def test_the_uploads_still_count_if_the_store_has_lost_one(jobs, cut):
    jobs.go_live(*jobs.export("a", VIDEOS[:700]))
    jobs.add("a", VIDEOS[700:cut])
    [segment] = (jobs.cluster.directory / "store/default/items/segments").glob("*/0*")
    jobs.add("a", VIDEOS[cut:])
    jobs.add("a", VIDEOS[:700])  # Repeats make up for none.
    segment.unlink()
    outdated = jobs.export("b", VIDEOS[:700], jobs.position())

    def held():
        return "small" in jobs.publish(*outdated, "--dry-run").get("holds", [])

    assert held() if cut == 701 else wait_until(held, "the replicas to report what they serve")


def test_an_export_may_leave_out_what_is_taken_down(jobs):
    jobs.go_live(*jobs.export("a"))
    jobs.cluster.takedown("add", VIDEOS[900:])
    assert "small" in jobs.publish(*jobs.export("a", VIDEOS[600:]), "--dry-run").get("holds", [])
    jobs.go_live(*jobs.export("a", VIDEOS[:900]))


def test_sizes_are_compared_alike_if_the_serving_files_are_lost(jobs):
    jobs.go_live(*jobs.export("a", VIDEOS[:700]))
    jobs.add("a", VIDEOS[700:])
    jobs.cluster.takedown("add", VIDEOS[300:])
    for file in (jobs.cluster.directory / "store/default/files").iterdir():
        file.unlink()
    for ids, is_small in (VIDEOS[:700], True), (VIDEOS, False):
        report = jobs.publish(*jobs.export("b", ids, jobs.position()), "--dry-run")
        assert ("small" in report.get("holds", [])) == is_small, report


def test_a_canarys_flags_stay_out_once_it_is_deleted(jobs):
    export = jobs.export("a")
    jobs.go_live(*export)
    assert jobs.publish(*export, "--exact", "--canary", 50)["outcome"] == "canary"
    jobs.cluster.run("rollback", "--to", 1)
    jobs.cluster.run("forget", 2)
    assert jobs.publish(*export, "--exact", "--dry-run").get("holds") == ["rolled-back"]


@pytest.mark.parametrize("wrong", ["flags", "ages", "one age", "no ages", "shards"])
def test_an_upload_lets_no_job_bring_back_what_was_rolled_back(jobs, wrong):
    def job(ids, fault=None):
        jobs.cluster.shards = 2 if fault == "shards" else 1
        ages = {"ages": 0 * AGES, "one age": np.where(VIDEOS == 5, 99, AGES)}.get(fault, AGES)
        export = jobs.export("a", ids, jobs.position(), None if fault == "no ages" else ages[ids])
        return *export, "--accept-cost", *["--exact"] * (fault == "flags")

    jobs.go_live(*job(VIDEOS[1:]))
    jobs.go_live(*job(VIDEOS[1:], wrong))
    jobs.cluster.run("rollback", "--to", 1)
    jobs.add("a", VIDEOS[:1])
    assert jobs.publish(*job(VIDEOS, wrong), "--dry-run").get("holds") == ["rolled-back"]


def test_attributes_that_were_rolled_back_stay_out(jobs):
    jobs.go_live(*jobs.export("a", ages=AGES))
    wrong = jobs.export("a", ages=0 * AGES)
    jobs.go_live(*wrong)
    jobs.cluster.run("rollback", "--to", 1)
    assert jobs.held_for(*wrong) == ["rolled-back"]
    assert jobs.held_for(*wrong, "--exact") == ["rolled-back"]
    assert jobs.publish(*jobs.export("b", ages=AGES), "--dry-run")["outcome"] == "checked"
    assert jobs.held_for(*jobs.export("a", ages=AGES + 1)) == ["rolled-back"]
    jobs.cluster.run("accept", jobs.cluster.status()["staged"], "--for", "rolled-back")
    jobs.go_live(*jobs.export("a", VIDEOS[9:], ages=AGES[9:]))
    assert jobs.publish(*wrong, "--allow-older", "--dry-run").get("holds") == ["rolled-back"]


def test_a_retry_brings_back_no_attributes_that_were_replaced_or_have_retreated(jobs):
    first, canary = jobs.export("a", ages=0 * AGES), jobs.export("a", ages=AGES + 1)
    jobs.go_live(*first)
    jobs.go_live(*jobs.export("a", ages=AGES))
    assert jobs.publish(*first, "--dry-run").get("holds") == ["older"]
    assert jobs.publish(*canary, "--canary", 50)["outcome"] == "canary"
    jobs.cluster.run("rollback", "--to", 2)
    assert jobs.held_for(*canary) == ["rolled-back"]


def test_wrong_attributes_stay_out_once_their_manifest_is_gone(jobs):
    jobs.go_live(*jobs.export("a", ages=AGES))
    manifests = jobs.cluster.directory / "store/default/manifests"
    before, wrong = set(manifests.iterdir()), jobs.export("a", ages=0 * AGES)
    jobs.go_live(*wrong)
    [manifest] = set(manifests.iterdir()) - before
    jobs.cluster.run("rollback", "--to", 1)
    manifest.unlink(missing_ok=True)
    assert jobs.held_for(*wrong) == ["rolled-back"]


def test_a_later_export_may_return_to_earlier_attributes(jobs):
    jobs.go_live(*jobs.export("a", VIDEOS, jobs.position(), AGES))
    for ages in np.where(VIDEOS == 5, 99, AGES), AGES:
        jobs.cluster.run("items set", *jobs.ages([5], [ages[5]]))
        jobs.go_live(*jobs.export("a", VIDEOS, jobs.position(), ages))


def test_another_models_addition_holds_no_replacement_of_a_lost_manifest(start_cluster, tmp_path):
    jobs = Jobs(start_cluster(1, 1), tmp_path)
    export = jobs.export("a", VIDEOS[1:])
    jobs.go_live(*export)
    [manifest] = (jobs.cluster.directory / "store/default/manifests").iterdir()
    jobs.cluster.run("model create", "wide")
    jobs.go_live(*jobs.export("w", VIDEOS[1:]), "--model", "wide")
    jobs.add("w", VIDEOS[:1])
    manifest.unlink()
    assert jobs.publish(*export)["outcome"] == "acknowledged"


def lose_a_later_models_manifest(jobs):
    """Its catalog has video 0 only if that was added before it."""
    manifests = jobs.cluster.directory / "store/default/manifests"
    before = set(manifests.iterdir())
    jobs.cluster.run("model create", "wide")
    ids = VIDEOS[1:] if jobs.position().startswith("0@") else VIDEOS
    jobs.go_live(*jobs.export("w", ids, jobs.position()), "--model", "wide")
    (set(manifests.iterdir()) - before).pop().unlink()


def test_a_lost_catalog_may_have_what_was_added_before_its_model(jobs):
    jobs.go_live(*jobs.export("a", VIDEOS[1:]))
    jobs.add("a", VIDEOS[:1])
    lose_a_later_models_manifest(jobs)
    assert jobs.publish(*jobs.export("x", VIDEOS[1:]), "--model", "wide")["outcome"] == "held"


def test_a_lost_catalog_has_nothing_that_another_model_got_later(jobs):
    jobs.go_live(*jobs.export("a", VIDEOS[1:]))
    lose_a_later_models_manifest(jobs)
    jobs.add("a", VIDEOS[:1])
    assert jobs.publish(*jobs.export("x", VIDEOS[1:]), "--model", "wide")["outcome"] == "acknowledged"


def test_a_refresh_that_was_read_before_the_serving_one_is_held(jobs):
    jobs.go_live(*jobs.export("a", VIDEOS[1:]))
    late = jobs.export("a", VIDEOS[2:], jobs.position())
    jobs.add("a", VIDEOS[:1])
    jobs.go_live(*jobs.export("a", VIDEOS[:-20], jobs.position()))
    assert jobs.held_for(*late) == ["older"]


def test_a_bare_position_is_believed_only_where_it_loses_nothing(jobs):
    jobs.go_live(*jobs.export("a", VIDEOS[1:], ages=AGES[1:]))
    jobs.add("a", VIDEOS[:1])
    bare = int(jobs.cluster.run("items set", *jobs.ages([5], [99])).stdout)
    changed = np.where(VIDEOS == 5, 99, AGES)

    def error(ids, position, ages):
        return jobs.publish(*jobs.export("a", ids, position, ages[ids]), "--dry-run").get("error", "")

    for absorbed in False, True:
        if absorbed:
            jobs.go_live(*jobs.export("a", VIDEOS, bare, changed))
        assert "drop the added item 0" in error(VIDEOS[1:], bare, changed)
        assert "undo the change of item 5's age" in error(VIDEOS, bare, AGES)
    assert not error(VIDEOS[2:], jobs.position(), AGES)
    jobs.attribute = "Age"
    assert "an attribute keeps its name and type" in error(VIDEOS, bare, AGES)


def test_a_publish_that_is_repeated_with_above_is_no_retry(jobs):
    export = *jobs.export("a"), "--if-serving", 0
    assert jobs.go_live(*export) == jobs.go_live(*export) == 1
    assert jobs.publish(*export, "--above", 1000)["outcome"] == "refused"


def test_a_rollback_whose_claim_is_lost_still_holds_what_it_undid(jobs):
    jobs.go_live(*jobs.export("a"))
    jobs.go_live(*(bad := jobs.export("b")))
    jobs.cluster.run("rollback", "--to", 1)
    claim = jobs.cluster.directory / "store/default/claims/0000000003"
    claim.unlink()
    jobs.cluster.run("keep", 3)  # It calls for a clean-up.
    assert jobs.publish(*bad, "--dry-run").get("holds") == ["rolled-back"]
