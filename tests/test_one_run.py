"""A generation is one run's whole export: not half of an earlier run, not overwritten, not left unwritten."""

import fcntl
import hashlib
import json
import os
import signal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import towers
from test_cutover import hold
from towers import DIM, ITEMS, histories, history_inputs, item_vectors, tower

from harness import program
from harness.cluster import local_cluster
from harness.program import wait_until

FIRST = item_vectors()
WARM = FIRST + np.float32(0.05) * item_vectors(1)


def write(directory, run, table, vectors, model=None, requests=None):
    export = towers.write_export(directory, model or tower(run=run, table=table), requests, run)
    np.save(export.vectors, vectors)
    return export


def publish(cluster, export, *flags):
    index = export.build_index(2, export.directory / "index")
    files = ["--tower", export.tower, "--index", index, "--histories", export.histories]
    return cluster.run("publish", *files, *flags, check=False)


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """Serves run-7, whatever the tests do."""
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.publish(write(tmp_path_factory.mktemp("first"), "run-7", FIRST, FIRST))
        yield cluster


@pytest.mark.parametrize(
    "table, vectors, flag", [(WARM, FIRST, "--frozen-item-tower"), (FIRST, WARM, "--frozen-user-tower")]
)
def test_half_of_an_earlier_run_is_refused_unless_it_is_frozen(shared, tmp_path, table, vectors, flag):
    late = write(tmp_path / "late", "run-8", table, vectors)
    refused = publish(shared, late, "--accept-cost")
    assert refused.returncode == 1 and '"run-7"' in refused.stderr and flag in refused.stderr
    assert publish(shared, late, flag, "--dry-run").returncode == 0
    # The name is still free for the whole run.
    whole = publish(shared, write(tmp_path / "whole", "run-8", WARM, WARM), "--dry-run")
    assert whole.returncode == 0 and "run-7" not in whole.stderr


def calibrated(run, step, inputs=None):
    body = "q = QuantizeLinear(pooled, step, nought) user_vector = DequantizeLinear(q, step, nought)"
    return tower(body, inputs, run=run, step=np.float32(step), nought=np.int8(0))


def test_a_late_tower_is_known_though_it_was_calibrated_again(start_cluster, tmp_path):
    def quantised(run, step, vectors):
        return write(tmp_path / run, run, None, vectors, calibrated(run, step))

    cluster = start_cluster(2, 1)
    cluster.publish(quantised("first", 0.1, FIRST))
    assert "--frozen-user-tower" in publish(cluster, quantised("late", 0.11, WARM), "--dry-run").stderr
    assert publish(cluster, quantised("whole", 0.11, FIRST), "--dry-run").returncode == 0


def moved(every):
    return np.where(np.arange(ITEMS)[:, None] % every == 0, WARM, FIRST)


LATE = {
    "as float16": FIRST.astype(np.float16),
    "as bfloat16": ((FIRST.view(np.uint32) + 0x8000) & 0xFFFF0000).view(np.float32),
    "computed again": np.nextafter(FIRST, 0),
    "1% rewritten": np.concatenate([WARM[: ITEMS // 100], FIRST[ITEMS // 100 :]]),
    "5% rewritten, as float16": moved(20).astype(np.float16),
}


@pytest.mark.parametrize("way", LATE)
def test_earlier_vectors_are_known_though_their_bits_differ(shared, tmp_path, way):
    late = write(tmp_path, "run-8", WARM, LATE[way])
    refused = publish(shared, late, "--dry-run")
    assert refused.returncode == 1 and 'item vectors of training run "run-7"' in refused.stderr
    assert publish(shared, late, "--frozen-item-tower", "--dry-run").returncode == 0


@pytest.mark.parametrize("dtype", [np.float32, np.float16])
def test_a_small_step_of_training_passes(shared, tmp_path, dtype):
    stepped = FIRST + np.float32(0.003) * item_vectors(1)
    assert (
        publish(shared, write(tmp_path, "step", stepped, stepped.astype(dtype)), "--dry-run").returncode == 0
    )


def test_training_that_moves_the_tower_and_only_watched_rows_passes(shared, tmp_path):
    requests = list(histories())
    for request in requests:
        request["item_ids"] = [item // 25 * 25 for item in request["item_ids"]]
    model = tower("user_vector = Tanh(pooled)", run="sparse", table=moved(25))
    result = publish(shared, write(tmp_path, "sparse", None, moved(25), model, requests), "--dry-run")
    assert result.returncode == 0 and '"run-7" had too, 9' in result.stderr


def test_vectors_from_two_runs_back_are_known_among_other_items(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "7", "run-7", FIRST, FIRST))
    cluster.publish(write(tmp_path / "8", "run-8", WARM, WARM))
    late = write(tmp_path / "9", "run-9", 2 * WARM - FIRST, np.concatenate([FIRST[100:], WARM[:300]])[::-1])
    np.save(late.ids, np.arange(100, ITEMS + 300)[::-1])
    refused = publish(cluster, late)
    assert refused.returncode == 1 and 'item vectors of training run "run-7"' in refused.stderr


def test_training_that_moves_few_rows_passes_and_says_so(shared, tmp_path):
    result = publish(shared, write(tmp_path, "sparse", moved(20), moved(20)), "--dry-run")
    assert result.returncode == 0 and '"run-7" had too, 9' in result.stderr


def test_the_same_model_with_a_new_feature_passes(shared, tmp_path):
    inputs = f"{history_inputs()}, float[batch,{DIM}] taste"
    model = tower("user_vector = Add(pooled, taste)", inputs, run="tasteful")
    requests = [request | {"features": {"taste": {"floats": [0] * DIM}}} for request in histories()]
    result = publish(shared, write(tmp_path, "tasteful", FIRST, FIRST, model, requests), "--dry-run")
    assert result.returncode == 0 and 'those of training run "run-7"' in result.stderr


def test_a_repair_of_the_graph_is_a_new_model_and_another_export_of_it_is_not(start_cluster, tmp_path):
    def outcome(run, body, inputs=None, requests=None):
        export = write(tmp_path / run, run, None, FIRST, tower(body, inputs, run=run), requests)
        return publish(cluster, export, "--leave-held", "--accept-cost", "--frozen-item-tower")

    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "good", "good", WARM, WARM))
    assert outcome("bad", "user_vector = Identity(pooled)").returncode == 0
    cluster.rollback(1)
    assert "rolled-back" in outcome("renamed", "user_vector = Identity(pooled)").stderr
    assert "rolled-back" in outcome("again", "other = Neg(pooled) user_vector = Neg(other)").stderr
    # Its weights are the same, and so are its answers for a feature of 0.
    requests = [request | {"features": {"boost": {"floats": [0.5]}}} for request in histories()]
    inputs = f"{history_inputs()}, float[batch,1] boost"
    mended = outcome("mended", "more = Mul(pooled, boost) user_vector = Add(pooled, more)", inputs, requests)
    assert mended.returncode == 0, mended.stderr


LEAVE_HELD = ["--leave-held", "--accept-cost", "--frozen-item-tower"]


def rolled_back(start_cluster, tmp_path, model):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "good", "good", WARM, WARM))
    publish(cluster, write(tmp_path / "bad", "bad", None, FIRST, model), *LEAVE_HELD).check_returncode()
    cluster.rollback(1)
    return cluster


def test_a_rolled_back_model_is_held_though_it_was_calibrated_again(start_cluster, tmp_path):
    cluster = rolled_back(start_cluster, tmp_path, calibrated("bad", 0.1))
    again = write(tmp_path / "again", "again", None, FIRST, calibrated("again", 0.101))
    assert "rolled-back" in publish(cluster, again, *LEAVE_HELD).stderr


def with_one_more_item(export):
    np.save(export.vectors, np.concatenate([FIRST, WARM[:1]]))
    np.save(export.ids, np.arange(ITEMS + 1))
    return export


def test_a_bad_calibration_is_held_though_the_good_one_serves_again(start_cluster, tmp_path):
    def export(run, step):
        return write(tmp_path / run, run, None, FIRST, calibrated(run, step))

    cluster = start_cluster(2, 1)
    cluster.publish(export("good", 0.1))
    cluster.publish(export("bad", 0.11))
    cluster.rollback(1)
    assert "rolled-back" in publish(cluster, with_one_more_item(export("renamed", 0.11)), *LEAVE_HELD).stderr


def test_a_rolled_back_model_is_known_among_other_items_once_its_files_are_gone(start_cluster, tmp_path):
    cluster = rolled_back(start_cluster, tmp_path, tower(run="bad"))
    store = cluster.directory / "store"
    manifests = store.glob("*/manifests/*")
    (manifest,) = (it for it in manifests if json.loads(it.read_text())["training_run"] == "bad")
    manifest.unlink()
    renamed = with_one_more_item(write(tmp_path / "renamed", "renamed", FIRST, FIRST))
    # Neither another graph nor another way of feeding it makes another model, if no vector changes.
    twice = tower("other = Neg(pooled) user_vector = Neg(other)", run="rewritten")
    rewritten = write(tmp_path / "rewritten", "rewritten", None, FIRST, twice)
    for export, *flags in [(renamed, "--padding", "left"), (renamed, "--padding-id", 7), (rewritten,)]:
        assert "rolled-back" in publish(cluster, export, "--dry-run", *LEAVE_HELD, *flags).stderr
    assert "rolled-back" in publish(cluster, renamed, *LEAVE_HELD).stderr


def test_an_older_model_is_held_though_it_was_calibrated_again(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "old", "old", None, FIRST, calibrated("old", 0.1)))
    cluster.publish(write(tmp_path / "new", "new", WARM, WARM))
    again = write(tmp_path / "again", "again", None, FIRST, calibrated("again", 0.101))
    assert "held for older" in publish(cluster, again, "--dry-run").stderr
    assert publish(cluster, again, "--dry-run", "--allow-older").returncode == 0
    assert "--for older" in publish(cluster, again, *LEAVE_HELD).stderr


@pytest.mark.parametrize("step", [0.1, 0.101], ids=["alone", "calibrated again"])
def test_a_repair_of_the_historys_length_is_a_new_model(start_cluster, tmp_path, step):
    cluster = rolled_back(start_cluster, tmp_path, calibrated("bad", 0.1, history_inputs(history=8)))
    export = write(tmp_path / "mended", "mended", None, FIRST, calibrated("mended", step))
    mended = publish(cluster, export, *LEAVE_HELD)
    assert mended.returncode == 0, mended.stderr


def test_what_a_killed_publish_has_read_back_is_removed_by_the_next(shared, tmp_path, monkeypatch):
    (scratch := tmp_path / "scratch").mkdir()
    monkeypatch.setitem(program.ENVIRONMENT, "TMPDIR", str(scratch))
    export = write(tmp_path / "next", "run-8", WARM, WARM)
    serving = write(tmp_path / "serving", "run-7", FIRST, FIRST)
    (stored,) = (shared.directory / "store").rglob(hashlib.sha256(serving.tower.read_bytes()).hexdigest())
    files = ["--tower", export.tower, "--index", shared.index(export), "--histories", export.histories]
    # A lease makes it wait as it opens the stored tower.
    with stored.open() as leased:
        fcntl.fcntl(leased, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        first = shared.start("publish", *files, "--dry-run")
        wait_until(lambda: fcntl.fcntl(leased, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the tower to be read")
        first.send_signal(signal.SIGSTOP)
    try:
        (its_own,) = scratch.iterdir()
        shared.run("publish", *files, "--dry-run")
        assert list(scratch.iterdir()) == [its_own]
    finally:
        first.kill()
        first.communicate()
    shared.run("publish", *files, "--dry-run")
    assert not list(scratch.iterdir())


UNWRITTEN = {"end": slice(ITEMS - 100, None), "middle": slice(900, 1000), "one worker": slice(0, None, 12)}


@pytest.mark.parametrize("rows", UNWRITTEN)
def test_rows_that_were_never_written_are_held(shared, tmp_path, rows):
    table = item_vectors(2 + list(UNWRITTEN).index(rows))
    vectors = table.astype(np.float16)
    vectors[UNWRITTEN[rows]] = 0
    assert publish(shared, write(tmp_path, rows, table, vectors), "--no-wait").returncode == 0
    assert "vectors of zeros" in hold(shared)


@pytest.mark.parametrize("rows", UNWRITTEN)
def test_a_tower_with_rows_that_were_never_written_is_held(shared, tmp_path, rows):
    vectors = item_vectors(5 + list(UNWRITTEN).index(rows))
    table = vectors.copy()
    table[UNWRITTEN[rows]] = 0
    export = write(tmp_path, f"tower {rows}", table, vectors)
    assert publish(shared, export, "--no-wait", "--accept-cost").returncode == 0
    assert "zeros among its tower's weights" in hold(shared)


@pytest.mark.parametrize("share", [0.2, 0.01])
def test_a_file_in_fortran_order_whose_end_was_never_written_is_held(shared, tmp_path, share):
    table = item_vectors(int(1000 * share))
    vectors = np.asfortranarray(table)
    vectors.T.flat[-int(share * vectors.size) :] = 0
    export = write(tmp_path, f"columns {share}", table, vectors)
    assert publish(shared, export, "--no-wait", "--accept-cost").returncode == 0
    assert "down the columns" in hold(shared)


def test_spare_rows_of_a_tower_and_spare_columns_are_accepted_once(start_cluster, tmp_path):
    def padded(run, vectors):
        vectors = np.asfortranarray(np.where(np.arange(DIM) < 30, vectors, 0))
        return write(tmp_path / run, run, np.pad(vectors, [(0, 500), (0, 0)]), vectors)

    cluster = start_cluster(2, 1)
    cluster.publish(padded("spare a", FIRST), "--no-wait")
    assert "weights" in hold(cluster) and "columns" in hold(cluster)
    cluster.run("accept", 1, "--for", "quality")
    assert cluster.publish(padded("spare b", WARM)) == 2


def test_zero_rows_are_held_from_the_start_and_accepted_once(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    cold = np.arange(ITEMS)[:, None] >= 1600
    cluster.publish(write(tmp_path / "a", "a", FIRST, np.where(cold, 0, FIRST)), "--no-wait", "--accept-cost")
    assert "400 of its 2000 items, with a stretch from row 1600" in hold(cluster)
    cluster.run("accept", 1, "--for", "quality")
    assert cluster.publish(write(tmp_path / "b", "b", WARM, np.where(cold, 0, WARM))) == 2


def test_a_few_zero_rows_pass(start_cluster, tmp_path):
    vectors = FIRST.copy()
    vectors[::50] = vectors[-10:] = 0
    assert start_cluster(2, 1).publish(write(tmp_path, "run", FIRST, vectors)) == 1


def test_a_large_table_with_a_few_spare_rows_passes(start_cluster, tmp_path):
    table = np.pad(np.tile(FIRST, (50, 1)), [(0, 2000), (0, 0)])
    assert start_cluster(2, 1).publish(write(tmp_path, "run", table, FIRST)) == 1


def build_with_pause(directory, inputs, ready, meanwhile):
    """Stops `index build` once `ready` returns, for as long as `meanwhile` takes."""
    build = program.start("index", "build", *inputs, "--training-run", "run", "--out", directory / "index")
    try:
        ready(build)
        build.send_signal(signal.SIGSTOP)
        meanwhile()
    finally:
        build.send_signal(signal.SIGCONT)
    return build.communicate()[1], build.returncode


@pytest.mark.parametrize("way", ["saved", "mapped", "renamed"])
def test_vectors_that_change_during_the_build_are_refused(tmp_path, way):
    path, ids = tmp_path / "vectors.npy", tmp_path / "ids.npy"
    vectors = np.random.default_rng(0).standard_normal((200_000, 64), np.float32)
    np.save(path, vectors)
    np.save(ids, np.arange(len(vectors)))
    before = path.stat()

    def overwrite():
        if way == "mapped":
            np.load(path, "r+")[-1, -1] += 1
            os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        else:
            np.save(path if way == "saved" else tmp_path / "next.npy", -vectors)
        if way == "renamed":
            (tmp_path / "next.npy").rename(path)

    def sampled(build):
        assert any(line.startswith("Clustering") for line in build.stderr)

    said, code = build_with_pause(tmp_path, ["--vectors", path, "--ids", ids], sampled, overwrite)
    # A rename leaves the build with the whole of the file that it opened.
    sound = way == "renamed"
    assert (code == 0, (tmp_path / "index").exists(), "changed while" not in said) == (sound,) * 3, said


def test_a_parquet_part_that_is_replaced_during_the_build_is_refused(tmp_path):
    def write_part(number, sign):
        vectors = sign * np.random.default_rng(number).standard_normal(2000 * 64, np.float32)
        columns = {
            "item_id": np.arange(2000) + 2000 * number,
            "v": pa.FixedSizeListArray.from_arrays(vectors, 64),
        }
        pq.write_table(pa.table(columns), tmp_path / "part", row_group_size=20)
        (tmp_path / "part").rename(tmp_path / f"items/{number:03}.parquet")

    def spilling(build):
        while not (tmp_path / ".index.unfinished/vectors").exists():
            assert build.poll() is None

    (tmp_path / "items").mkdir()
    for number in range(100):
        write_part(number, 1)
    inputs = ["--vectors", tmp_path / "items"]
    said, code = build_with_pause(tmp_path, inputs, spilling, lambda: write_part(99, -1))
    assert code == 1 and "099.parquet changed while" in said
