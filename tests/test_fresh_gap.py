"""No publish drops what was added after its position, whichever run it was added to."""

import subprocess
from hashlib import sha256

import numpy as np
import pytest
from small_jobs import VIDEOS, Jobs
from test_control_faults import etcdctl
from towers import item_vectors

from genpin import Writer
from harness.footprint import Footprint
from harness.program import ROOT, wait_until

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
    assert jobs.held_for(*jobs.export("a", OLD[1:], jobs.position()), "--if-serving", 1) == ["lost-writes"]
    jobs.cluster.run("accept")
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


def trim(cluster, run, through):
    """Queues what the leader would, hours after the run's last use."""
    encode = ["protoc", "--encode=genpin.pb.ItemChange", "genpin/internal/item_log.proto"]
    text = f'format: 1 training_run: "{run}" trim: {through}'
    change = subprocess.check_output(encode, input=text.encode(), cwd=ROOT / "proto")
    digest = sha256(change).hexdigest()
    folder = cluster.directory / "store/default/items/changes"
    folder.mkdir(exist_ok=True)
    (folder / digest).write_bytes(change)
    etcdctl(cluster, "put", f"/genpin/.items/queue/tickets/{digest}", "")


def test_a_rollback_targets_additions_are_not_trimmed(jobs):
    position = jobs.add("a", NEW)
    jobs.go_live(*jobs.export("b", position=position))
    trim(jobs.cluster, "a", position)
    jobs.add("b", NEW)  # It queues behind the trim.
    jobs.cluster.run("rollback", "--to", 1)
    assert jobs.serves(NEW[0])


def test_a_released_generation_is_neither_kept_nor_rolled_back_to_though_it_has_its_files(jobs):
    cluster = jobs.cluster
    for run in "bcde":
        last = jobs.go_live(*jobs.export(run), "--accept-cost")
    cluster.wait_for_status("run a to go", lambda status: status["rollback_targets"] == [4, 3, 2])
    assert len(list(cluster.directory.glob("store/default/manifests/*"))) == 5
    for command in ("keep", 1), ("rollback", "--to", 1, "--no-wait"):
        done = cluster.run(*command, check=False)
        assert done.returncode == 1 and "generation 1 has been cleaned up" in done.stderr, done
    status = cluster.status()
    assert (status["serving"], status["staged"]) == (last, None)


def test_a_leader_keeps_little_more_of_a_large_gap_than_its_ids(jobs, tmp_path):
    cluster, slow, count = jobs.cluster, jobs.export("c", OLD, jobs.position()), 1_000_000
    name = cluster.status()["controller"]
    [leader] = [node for node in cluster.nodes("controller") if node.name == name]
    before = Footprint.of(leader).memory
    np.save(tmp_path / "ids.npy", np.arange(-count, 0))
    np.save(tmp_path / "vectors.npy", np.tile(item_vectors(ord("a")), (count // len(VIDEOS), 1)))
    files = ["--vectors", tmp_path / "vectors.npy", "--ids", tmp_path / "ids.npy"]
    cluster.run("items add", *files, "--training-run", "a")
    assert "fresh-gap" in jobs.held_for(*slow, "--accept-cost")
    with Writer([leader.grpc]) as writer:
        assert len(writer.missing("c")) == count
    wait_until(lambda: Footprint.of(leader).memory < before + 80 * count, "the leader to free the rest", 30)
