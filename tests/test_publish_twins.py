"""Exports that lie close to the line between sound and broken, or between an old model and a new one."""

import json

import numpy as np
import pytest
from test_input import build, refusal, tree
from test_input_parts import WHOLE, parts, spark
from test_one_run import FIRST, WARM, publish, write
from towers import histories, history_inputs, tower

FLAGS = ["--leave-held", "--accept-cost", "--frozen-item-tower"]


def rolled_back(start_cluster, tmp_path, model):
    cluster = start_cluster(2, 1)
    cluster.publish(write(tmp_path / "good", "good", WARM, WARM))
    publish(cluster, write(tmp_path / "bad", "bad", None, FIRST, model), *FLAGS).check_returncode()
    cluster.rollback(1)
    return cluster


def test_a_rolled_back_model_is_held_though_it_was_calibrated_again(start_cluster, tmp_path):
    def quantised(run, step):
        body = "q = QuantizeLinear(pooled, step, nought) user_vector = DequantizeLinear(q, step, nought)"
        return tower(body, run=run, step=np.float32(step), nought=np.int8(0))

    cluster = rolled_back(start_cluster, tmp_path, quantised("bad", 0.1))
    again = write(tmp_path / "again", "again", None, FIRST, quantised("again", 0.101))
    assert "rolled-back" in publish(cluster, again, *FLAGS).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="B471: the digest lacks the inputs' shapes")
def test_a_repair_of_the_historys_length_is_a_new_model(start_cluster, tmp_path):
    short = tower(run="bad")
    for port in short.graph.input:
        port.type.tensor_type.shape.dim[1].dim_value = 8
    cluster = rolled_back(start_cluster, tmp_path, short)
    mended = write(tmp_path / "mended", "mended", None, FIRST, tower(run="mended"))
    assert "rolled-back" not in publish(cluster, mended, *FLAGS).stderr


@pytest.mark.xfail(strict=True, reason="B472: each worker's numbers count as a series")
def test_two_workers_may_take_turns_at_the_numbers(tmp_path):
    files = {f"batches-rank{int(n) % 2}-{n}.parquet": part for n, part in parts("{}", 8).items()}
    by_rank = tree(tmp_path / "items", files)
    build(tmp_path, "--vectors", by_rank)


@pytest.mark.xfail(strict=True, reason="B473: listed parts are looked up without their folders")
def test_a_listed_part_is_missed_though_another_partition_has_its_name(tmp_path):
    files = {f"kind={n}/{spark('00000')}": part for n, part in parts("{}", 4).items()}
    items = tree(tmp_path / "items", files)
    (items / "_SUCCESS").write_text(json.dumps({"filenames": ["/job/out/" + name for name in files]}))
    assert build(tmp_path, "--vectors", items) == WHOLE
    (items / "kind=2" / spark("00000")).unlink()
    refusal(tmp_path, "--vectors", items)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="B474: all made-up views have one time")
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
    done = publish(start_cluster(2, 1), write(tmp_path, "timed", None, FIRST, model, requests), "--dry-run")
    assert done.returncode == 0, done.stderr
