"""A user's vector depends on that user's request alone, whatever other requests do to the tower."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from grpc import StatusCode
from test_towers import ask_together, require_right
from towers import DIM, histories, history_inputs, tower, write_run

from genpin import Client, Refused, Request
from harness import program
from harness.program import wait_until

pytestmark = pytest.mark.quiet

NEW_USER = {"item_ids": [], "weights": []}


def test_a_graph_that_mixes_new_users_in_a_batch_never_sees_one(cluster, tmp_path):
    model = tower(
        """n = ReduceSum(weights, one) known = Greater(n, nothing) mean = ReduceMean(pooled, zero)
        chosen = Where(known, pooled, mean) user_vector = Add(chosen, prior)""",
        nothing=np.float32(0),
        prior=np.full(DIM, 0.02, np.float32),
    )
    cluster.publish(write_run(tmp_path, model))
    requests = [NEW_USER if i % 4 == 0 else request for i, request in enumerate(histories(64, seed=2))]
    require_right(cluster, requests, ask_together(cluster, requests))


def test_a_tower_that_may_mix_users_gets_no_batches(cluster, tmp_path):
    # It shows the batch's size to users of one view, whom the sample lacks.
    model = tower(
        """size = Shape<end=1>(item_ids) real = Cast<to=1>(size) n = ReduceSum(weights, one)
        marked = Equal(n, mark) scale = Where(marked, real, unit) user_vector = Mul(pooled, scale)""",
        mark=np.float32(-7),
        unit=np.float32(1),
    )
    done = cluster.start_publish(write_run(tmp_path, model), "--batch-users").result()
    requests = [{"item_ids": [5], "weights": [-7]}] * 64
    require_right(cluster, requests, ask_together(cluster, requests))
    assert done.returncode == 0 and 'the Cast that gives "real"' in done.stderr


@pytest.mark.parametrize("flags", [[], ["--batch-users"]])
def test_batches_are_for_the_operator_to_ask_for(cluster, tmp_path, flags):
    export = write_run(tmp_path, tower())
    cluster.publish(export, *flags)
    stored = [json.loads(path.read_text()) for path in (cluster.directory / "store").glob("*/manifests/*")]
    (manifest,) = (one for one in stored if one["training_run"] == export.training_run)
    assert manifest["tower_ports"].get("batches", False) == bool(flags)
    requests = [*histories(32, seed=2)] * 2
    require_right(cluster, requests, ask_together(cluster, requests))


@pytest.mark.parametrize("flags", [[], ["--batch-users"]])
def test_a_gateway_runs_users_together_only_if_asked(start_cluster, tmp_path, flags):
    # No answer of a proved tower shows a batch, but its memory does: 8 MiB for each user.
    model = tower(
        "copies = Mul(pooled_row, many) user_vector = ReduceMax<keepdims=0>(copies, one)",
        many=np.ones(((8 << 20) // (4 * DIM), 1), np.float32),
    )
    cluster = start_cluster(1, 1)
    cluster.publish(write_run(tmp_path, model), *flags)
    requests = [{"item_ids": [item, item + 1], "weights": [1, 1]} for item in range(12)]

    def ran_together():
        require_right(cluster, requests, ask_together(cluster, requests))
        statuses = [
            Path(f"/proc/{pid}/status").read_text() for pid in cluster.nodes("gateway")[0].family()[2:]
        ]
        kib = [dict(re.findall(r"(VmHWM|VmRSS):\s+(\d+)", status)) for status in statuses]
        return max(int(each["VmHWM"]) - int(each["VmRSS"]) for each in kib) > 16 << 10

    if flags:
        wait_until(ran_together, "a run for several users", 30)
    else:
        assert not ran_together()


def seen(requests, ids):
    return [request | {"features": {"seen": {"ints": ids}}} for request in requests]


# Each has an input `seen` [1, m], and values of it that are fatal. [1, 2] is harmless.
FATAL = {
    # It trusts its indices, so it writes before its tensor.
    "a stray write": (
        "scores = Abs(pooled) made = com.microsoft.NGramRepeatBlock<ngram_size=1>(seen, scores)",
        [list(range(-1, -101, -1)), [-(2**20)], [-(2**30)]],
    ),
    "a crash": (
        "k = ReduceMin(seen, one) n = Reshape(k, one) cut = Slice(kernel, zero, n, one) "
        "made = GRU<hidden_size=2>(cut, gates, gates)",
        [[0]],
    ),
    "an endless loop": (
        "turns = ReduceMax<keepdims=0>(seen) made = Loop(turns, , pooled) "
        "<body = idle (int64 i, bool go, float[1, 32] kept) => (bool go, float[1, 32] kept) {}>",
        [[2**62]],
    ),
}


def publish_fatal(cluster, tmp_path, body):
    model = tower(
        body + " bounded = Clip(made, nothing, nothing) none = ReduceSum<keepdims=0>(bounded) "
        "user_vector = Add(pooled, none)",
        history_inputs(batch=1) + ", int64[1, m] seen",
        nothing=np.float32(0),
        kernel=np.ones((1, 1, 2), np.float32),
        gates=np.ones((1, 6, 2), np.float32),
    )
    model.opset_import.add(domain="com.microsoft", version=1)
    cluster.publish(write_run(tmp_path, model, seen(histories(), [1, 2])))


def test_a_client_that_crashes_the_tower_waits_behind_the_others(start_cluster, tmp_path):
    cluster = start_cluster(1, 1, "--gateways", 1)
    publish_fatal(cluster, tmp_path, FATAL["a crash"][0])
    (gateway,) = cluster.nodes("gateway")
    with Client(gateway.grpc) as client, ThreadPoolExecutor(1) as sender:
        crashes = None

        def waits():
            nonlocal crashes
            if not crashes or crashes.done():
                crashes = sender.submit(client.get_many, [Request([1], features={"seen": [0]})] * 256)
            return gateway.metrics()['genpin_admission_waiting{class="costly"}']

        wait_until(waits, "its requests to wait as costly")


@pytest.mark.parametrize("name", FATAL)
def test_a_fatal_request_costs_only_itself(cluster, tmp_path, name):
    body, fatal = FATAL[name]
    publish_fatal(cluster, tmp_path, body)
    gateway = cluster.nodes("gateway")[0]
    good = seen(histories(15, seed=2), [1, 2])
    require_right(cluster, good, ask_together(cluster, good))
    before = gateway.memory()
    for ids in fatal * 20:
        outcomes = ask_together(cluster, [*good[:7], *seen(good[:1], ids), *good[7:]])
        culprit = outcomes.pop(7)
        if name == "a crash":
            assert isinstance(culprit, Refused) and "crashed" in str(culprit)
        if isinstance(culprit, Refused):
            assert culprit.code == StatusCode.INVALID_ARGUMENT
        else:  # A stray write may hit nothing.
            assert name != "an endless loop" and culprit.user_vector == outcomes[0].user_vector
        require_right(cluster, good, outcomes)
    assert gateway.running() and gateway.memory() < before + (16 << 20)


def test_a_limit_on_addresses_stops_no_tower(start_cluster, tmp_path, monkeypatch):
    limited = tmp_path / "limited"
    limited.write_text(f'#!/bin/sh\nulimit -v {24 << 20}\nexec "{program.GENPIN}" "$@"\n')
    limited.chmod(0o755)
    cluster = start_cluster(2, 1)
    cluster.relaunch(cluster.nodes("gateway")[0], {}, ["prlimit", f"--as={24 << 30}"])
    monkeypatch.setattr(program, "GENPIN", limited)
    cluster.publish(write_run(tmp_path, tower()))
    requests = list(histories(20, seed=2))
    require_right(cluster, requests, ask_together(cluster, requests))
