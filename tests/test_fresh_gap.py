"""No publish drops what was added after its position, whichever run it was added to."""

import pytest
from small_jobs import VIDEOS, Jobs

OLD, NEW = VIDEOS[:-5], VIDEOS[-5:]


@pytest.fixture
def jobs(start_cluster, tmp_path):
    jobs = Jobs(start_cluster(1, 1), tmp_path)
    jobs.go_live(*jobs.export("a", OLD))
    return jobs


def test_a_slow_export_is_held_for_what_the_serving_run_has_from_its_own_export(jobs):
    slow = jobs.export("c", OLD, jobs.position())
    jobs.add("a", NEW)
    jobs.go_live(*jobs.export("b", VIDEOS, jobs.position()))
    for run, export in ("b", jobs.export("b", OLD)), ("c", slow):
        assert jobs.held_for(*export) == ["fresh-gap"]
        assert jobs.missing(run) == NEW.tolist()
    position = jobs.add("c", NEW)
    jobs.cluster.wait_for_status("the cutover", lambda status: status["acknowledged"] == 4)
    assert jobs.serves(NEW[0], position)


def test_an_index_with_another_position_is_no_retry(jobs):
    right = jobs.export("a", OLD[1:], jobs.position())
    position = jobs.add("a", NEW)
    jobs.go_live(*jobs.export("a", OLD[1:], jobs.position()), "--if-serving", 1)
    assert jobs.publish(*right, "--if-serving", 1)["outcome"] == "refused"
    jobs.go_live(*right, "--if-serving", 2)
    assert jobs.serves(NEW[0], position)


def test_an_addition_names_the_runs_of_other_models(jobs):
    jobs.cluster.run("model create", "wide")
    jobs.go_live(*jobs.export("w"), "--model", "wide")
    jobs.publish(*jobs.export("x", VIDEOS[:900]), "--model", "wide")
    notes = jobs.cluster.run("items add", *jobs.items("a", NEW)[1]).stderr
    assert '"w" serves in the model wide' in notes and '"x" is staged in the model wide' in notes


def test_a_lost_manifest_of_another_model_stops_no_addition(jobs):
    manifests = jobs.cluster.directory / "store/default/manifests"
    before = set(manifests.iterdir())
    jobs.cluster.run("model create", "wide")
    jobs.go_live(*jobs.export("w"), "--model", "wide")
    assert jobs.publish(*jobs.export("x", VIDEOS[:900]), "--model", "wide")["outcome"] == "held"
    for path in set(manifests.iterdir()) - before:
        path.unlink()
    assert jobs.serves(NEW[0], jobs.add("a", NEW))
