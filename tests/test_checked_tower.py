"""`publish` stores the tower that it checked, guesses nothing about it, and refuses no sound one."""

import fcntl
import json
import shutil
import signal

import numpy as np
import pytest
import towers
from test_tower_ports import SLOTS, TABLE, fed_by, plain_sum, refusal, require_vectors
from towers import DIM, ITEMS, histories, history_inputs, tower, write_export, write_run

from harness.cluster import local_cluster
from harness.program import wait_until


@pytest.fixture(scope="module")
def idle(tmp_path_factory):
    """Serves nothing, whatever the tests do."""
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        yield cluster


def dry_run(cluster, export, *flags):
    files = ["--tower", export.tower, "--index", cluster.index(export), "--histories", export.histories]
    return cluster.run("publish", *files, "--dry-run", *flags).stderr


def test_a_tower_that_is_replaced_during_its_trial_is_not_stored(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    export = write_export(tmp_path / "run", tower())
    kept = shutil.copytree(export.directory, tmp_path / "kept")
    following = write_export(tmp_path / "next", tower(table=1.01 * TABLE))
    # The sample is opened once the tower is loaded, and a lease makes that wait.
    with export.histories.open() as sample:
        fcntl.fcntl(sample, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(sample, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        rollout = cluster.start_publish(export, "--no-wait")
        wait_until(lambda: fcntl.fcntl(sample, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the tower to load")
        (following.directory / "tower.data").rename(export.directory / "tower.data")
    result = rollout.result()
    assert result.returncode == 1 and "tower.data" in result.stderr and "has changed" in result.stderr
    shutil.copy(kept / "tower.data", export.directory)
    assert cluster.publish(export) == 1


def test_a_causal_tower_is_asked_for_its_side(idle, tmp_path):
    """Padding on the right never reaches its output, whichever side it was trained with."""
    pooling = """row = Mod(seq, rows) alone = Gather(table, row) views = MatMul(mixing, alone)
        share = Cast<to=1>(mask) each = Unsqueeze(share, two) kept = Mul(views, each)
        pooled = ReduceSum<keepdims=0>(kept, one)"""
    mixing = (np.eye(SLOTS) + np.tri(SLOTS, k=-1) / 100).astype(np.float32)
    model = tower(inputs=f"int64[b,{SLOTS}] seq, bool[b,{SLOTS}] mask", pooling=pooling, mixing=mixing)
    export = write_run(tmp_path, model)
    assert "which side" in refusal(idle, export)
    dry_run(idle, export, "--padding=left", "--padding-id=0")


@pytest.mark.parametrize("padding_id", [-1, 10**6])
def test_a_short_row_0_proves_no_padding_id(idle, tmp_path, padding_id):
    table = TABLE.copy()
    table[0] /= 100
    mask = "idle = Equal(seq, pad) real = Not(idle) weights = Cast<to=1>(real)"
    body = "user_vector = LpNormalization(pooled)"
    model = fed_by(f"int64[b,{SLOTS}] seq", mask, "seq", body=body, pad=np.int64(padding_id), table=table)
    export = write_run(tmp_path, model)
    assert "give --padding-id" in refusal(idle, export)
    dry_run(idle, export, f"--padding-id={padding_id}")


def test_item_ids_are_padded_with_0_if_that_id_alone_is_blank(idle, tmp_path):
    table = np.concatenate([0 * TABLE[:1], TABLE[1:]])

    def export(row):
        pooling = f"row = {row} views = Gather(table, row) pooled = ReduceSum<keepdims=0>(views, one)"
        bounds = {"first": np.int64(0), "last": np.int64(ITEMS - 1)}
        model = tower(inputs=f"int64[b,{SLOTS}] item_ids", pooling=pooling, table=table, **bounds)
        return write_run(tmp_path, model, [it for it in histories() if max(it["item_ids"]) < ITEMS - 1])

    dry_run(idle, export("Mod(item_ids, rows)"))
    # Row 0 may be for unknown ids alone.
    assert "give --padding-id" in refusal(idle, export("Clip(item_ids, first, last)"))


def test_a_new_user_of_a_tower_without_batches_has_not_watched_item_0(start_cluster, tmp_path):
    cluster = start_cluster(2, 1)
    model = fed_by("int64[1,h] seq", "real = GreaterOrEqual(seq, zero) weights = Cast<to=1>(real)", "seq")
    export = write_run(tmp_path, model)
    assert "give --padding-id" in refusal(cluster, export)
    cluster.publish(export, "--padding-id=-1")
    require_vectors(cluster, plain_sum)


EDGES = np.float32(
    [[-np.inf, 6, 12, 18, np.inf], [-np.inf, 1, 10, 100, np.inf], [-np.inf, 0.5, 2, 9, np.inf]]
)
MOST = np.float32([24, np.inf, 3600])


def with_context(directory, body, **weights):
    model = tower(
        body + " nudge = MatMul(x, mix) user_vector = Add(pooled, nudge)",
        history_inputs() + ", float[batch,3] context",
        mix=np.full((3, DIM), 1e-3, np.float32),
        **weights,
    )
    return write_run(
        directory, model, [r | {"features": {"context": {"floats": [21, 7, 3]}}} for r in histories()]
    )


BOUNDS = {
    "clipped to": "x = Min(context, most)",
    "chosen where it is passed": "over = Greater(context, most) x = Where(over, most, context)",
    "reshaped first": "row_of_most = Unsqueeze(most, zero) x = Min(context, row_of_most)",
    "compared with": """each = Unsqueeze(context, two) above = Greater(each, edges) ones = Cast<to=1>(above)
        x = ReduceSum<keepdims=0>(ones, two)""",
}


@pytest.mark.parametrize("name", BOUNDS)
def test_infinite_bounds_pass(idle, tmp_path, name):
    dry_run(idle, with_context(tmp_path, BOUNDS[name], most=MOST, edges=EDGES))


@pytest.mark.xfail(strict=True, reason="B525: they look like the rows of a table that has diverged")
def test_infinite_bounds_may_be_looked_up(idle, tmp_path):
    body = "caps = Gather(most, zero) x = Min(context, caps)"
    dry_run(idle, with_context(tmp_path, body, most=np.stack([MOST, MOST[::-1]])))


def test_a_batch_may_round_a_rare_user_otherwise_if_none_is_served_in_one(idle, tmp_path):
    """As if a quantised value tipped over: in a batch, users who began with one of a few items move by 1%."""
    body = """size = Shape<end=1>(item_ids) many = Greater(size, one) first = Gather<axis=1>(item_ids, zero)
        class = Mod(first, classes) rare = Equal(class, zero) tips = And(many, rare)
        tipped = Mul(pooled, step) user_vector = Where(tips, tipped, pooled)"""

    def export(classes):
        return write_run(tmp_path, tower(body, classes=np.int64(classes), step=np.float32(1.01)))

    dry_run(idle, export(100))
    assert "neighbours" in refusal(idle, export(4))


def test_a_bound_may_not_be_computed_with_or_be_nan(idle, tmp_path):
    body = "same = Identity(most) less = Div(context, same) x = Min(less, most)"
    assert "weights in: most" in refusal(idle, with_context(tmp_path, body, most=MOST))
    export = with_context(tmp_path, BOUNDS["compared with"], edges=np.where(EDGES == 6, np.nan, EDGES))
    assert "weights in: edges" in refusal(idle, export)


def test_rows_that_are_looked_up_are_no_bound(idle, tmp_path):
    table = np.concatenate([TABLE, np.full((1, DIM), np.inf, np.float32)])
    pooling = towers.POOLING.replace(
        "views = Gather(table, row)", "raw = Gather(table, row) views = Max(raw, low)"
    )
    assert "weights in: table" in refusal(
        idle, write_run(tmp_path, tower(pooling=pooling, table=table, low=np.float32(-9)))
    )


def test_a_diverged_table_is_refused_though_the_request_caps_it(idle, tmp_path):
    table = np.concatenate([TABLE, np.full((1, DIM), np.inf, np.float32)])
    capped = """raw = Gather(table, row) each_weight = Unsqueeze(weights, two) cap = Add(each_weight, high)
        views = Min(raw, cap)"""
    pooling = towers.POOLING.replace("views = Gather(table, row)", capped)
    assert "weights in: table" in refusal(
        idle, write_run(tmp_path, tower(pooling=pooling, table=table, high=np.float32(9)))
    )


def test_zeros_in_a_narrow_table_from_ids_to_tags_hold_nothing(idle, tmp_path):
    tags = np.zeros((100 * ITEMS, 4), np.uint8)
    tags[:ITEMS] = 1
    body = """own = Gather(tags, row) wide = Cast<to=7>(own) nudges = Gather(by_tag, wide)
        nudge = ReduceSum<keepdims=0>(nudges, both) user_vector = Add(pooled, nudge)"""
    by_tag = np.full((2, DIM), 1e-6, np.float32)
    model = tower(body, inputs=history_inputs(1), tags=tags, by_tag=by_tag, both=[1, 2])
    assert "held" not in dry_run(idle, write_run(tmp_path, model))


def test_zeros_in_a_table_from_ids_to_rows_hold_nothing(start_cluster, tmp_path):
    row_of_id = np.zeros(100 * ITEMS, np.int32)
    row_of_id[:ITEMS] = np.arange(ITEMS)
    pooling = towers.POOLING.replace(
        "row = Mod(item_ids, rows)", "slot = Mod(item_ids, rows) row = Gather(row_of_id, slot)"
    )
    model = tower(pooling=pooling, row_of_id=row_of_id, rows=np.int64(len(row_of_id)))
    assert start_cluster(2, 1).publish(write_run(tmp_path, model), "--leave-held") == 1


def test_batches_are_refused_if_padding_pushes_a_long_history_out(idle, tmp_path):
    """No history of the sample comes near the window."""
    window = "ids = Slice(item_ids, start, end, one) kept = Slice(weights, start, end, one)"
    pooling = window + towers.POOLING.replace("item_ids", "ids").replace("weights", "kept")
    export = write_run(tmp_path, tower(pooling=pooling, start=[-600], end=[2**62]))
    assert "padding" in refusal(idle, export, "--batch-users")
    dry_run(idle, export)


def test_an_inverted_mask_is_seen_at_a_batch_of_1(idle, tmp_path):
    pooling = """row = Mod(item_ids, rows) views = Gather(table, row) column = MatMul(views, query)
        logits = Squeeze(column, two) masked = Where(mask, low, logits) shares = Softmax(masked)
        share_row = Unsqueeze(shares, one) pooled_row = MatMul(share_row, views)
        pooled = Squeeze(pooled_row, one)"""
    model = tower(
        inputs="int64[1,h] item_ids, bool[1,h] mask",
        pooling=pooling,
        query=9 * TABLE[:1].T,
        low=np.float32(-1e9),
    )
    export = write_run(tmp_path, model)
    assert "--padding-mask-input mask" in refusal(idle, export)
    dry_run(idle, export, "--padding-mask-input=mask", "--padding-id=0")


LACKING = {
    "int64[batch] calendar_day": "day = Cast<to=1>(calendar_day) factor = Unsqueeze(day, one)",
    "bool[batch,history] liked": "likes = Cast<to=1>(liked) factor = ReduceSum(likes, one)",
}


@pytest.mark.parametrize("port", LACKING)
def test_a_feature_that_the_sample_lacks_is_not_taken_for_the_history(idle, tmp_path, port):
    model = tower(LACKING[port] + " user_vector = Mul(pooled, factor)", f"{history_inputs()}, {port}")
    assert f"needs the feature {port.split()[-1]}" in refusal(idle, write_run(tmp_path, model))


def test_an_input_is_not_taken_for_weights_that_the_sample_lacks(idle, tmp_path):
    model = fed_by("int64[b,h] item_ids, float[b,h] seconds", "weights = Identity(seconds)")
    export = write_run(tmp_path, model, [{"item_ids": request["item_ids"]} for request in histories()])
    assert "--weights-input seconds" in refusal(idle, export)
    dry_run(idle, export, "--weights-input=seconds")


def test_a_feature_may_be_named_weights(start_cluster, tmp_path):
    def as_feature(request):
        return {"item_ids": request["item_ids"], "features": {"weights": {"floats": request["weights"]}}}

    cluster = start_cluster(2, 1)
    both = write_run(tmp_path, tower(), [request | as_feature(request) for request in histories()])
    assert "both weights and a feature" in refusal(cluster, both)
    requests = list(map(as_feature, histories()))
    cluster.publish(write_export(tmp_path / "feature", tower(), requests))
    require_vectors(
        cluster,
        lambda r: np.float32(r["features"]["weights"]["floats"]) @ TABLE[r["item_ids"]],
        requests[:20],
    )


def test_a_tower_that_is_one_step_behind_the_trainers_vectors_is_refused(idle, tmp_path):
    export = write_run(tmp_path, tower())
    trained = TABLE + np.float32(0.05) * towers.item_vectors(1)
    answers = [{"request": {"item_ids": [item]}, "user_vector": trained[item].tolist()} for item in range(20)]
    (export.directory / "tower.vectors.json").write_text(json.dumps({"answers": answers}))
    assert "one checkpoint" in refusal(idle, export)


def test_publish_says_what_new_users_get_from_a_zero_vector(idle, tmp_path):
    assert "A new user gets the zero vector" in dry_run(idle, write_run(tmp_path, tower()))
    biased = tower("user_vector = Add(pooled, bias)", bias=TABLE[0])
    assert "new user" not in dry_run(idle, write_run(tmp_path, biased))


def test_an_absent_export_is_reported_as_json(idle, tmp_path):
    files = ["--tower", tmp_path / "tower.onnx", "--index", tmp_path, "--histories", tmp_path]
    report = json.loads(idle.run("publish", *files, "--json", check=False).stdout)
    assert report["outcome"] == "refused" and "tower.onnx" in report["error"]


def test_a_tower_that_takes_neither_0_nor_1_has_known_answers(start_cluster, tmp_path):
    body = "past = Sub(year, start) scale = Sqrt(past) user_vector = Mul(pooled, scale)"
    model = tower(body, history_inputs() + ", float[batch,1] year", start=np.float32(2000))
    cluster = start_cluster(2, 1)
    dated = [request | {"features": {"year": {"floats": [2017]}}} for request in histories()]
    cluster.publish(write_run(tmp_path, model, dated))
    (manifest,) = (cluster.directory / "store").glob("*/manifests/*")
    known = json.loads(manifest.read_text())["tower_answers"]
    assert known and all(any(answer["user_vector"]) for answer in known)
    assert "2017" not in json.dumps([answer["request"]["features"] for answer in known])


def test_a_tower_may_need_its_views_at_different_times(start_cluster, tmp_path):
    body = """t = Cast<to=1>(at) later = Slice(t, one, last, one) sooner = Slice(t, begin, back, one)
        gap = Sub(later, sooner) logs = Log(gap) m = Slice(weights, one, last, one) real = Greater(m, nought)
        kept = Where(real, logs, nought) pace = ReduceSum(kept, one) shift = Mul(pace, little)
        user_vector = Add(pooled, shift)"""
    constants = {"begin": np.array([0]), "back": np.array([-1]), "last": np.array([2**62])}
    inputs = f"{history_inputs()}, int64[batch,history] at"
    model = tower(body, inputs, run="timed", nought=np.float32(0), little=np.float32(1e-4), **constants)
    requests = [
        request | {"features": {"at": {"ints": [60 * i for i in range(len(request["item_ids"]))]}}}
        for request in histories()
    ]
    assert start_cluster(2, 1).publish(write_run(tmp_path, model, requests)) == 1
