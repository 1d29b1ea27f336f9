"""Towers of different shapes give, through a cluster, the vectors that they give alone."""

import numpy as np
import pytest
import towers
from grpc import RpcError, StatusCode, insecure_channel
from towers import DIM, histories, history_inputs, tower, write_run

from genpin import Candidates, Client, Refused, Request
from genpin.v1 import candidates_pb2 as pb
from harness.checker import check_answers
from harness.cluster import local_cluster

GET = "/genpin.v1.Candidates/GetCandidates"


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 1) as cluster:
        cluster.any_order = True
        yield cluster


def ask_together(cluster, requests):
    """Sends the requests in one stream, so that the tower sees them in batches."""

    def convert(request):
        features = {name: next(iter(row.values())) for name, row in request.get("features", {}).items()}
        return Request(
            request["item_ids"], request.get("weights", ()), features=features, return_user_vector=True
        )

    with Client(cluster.nodes("gateway")[0].grpc) as client:
        return client.get_many(map(convert, requests))


def require_right(cluster, requests, outcomes):
    assert [outcome for outcome in outcomes if not isinstance(outcome, Candidates)] == []
    pairs = [
        (request | {"return_user_vector": True}, vars(outcome))
        for request, outcome in zip(requests, outcomes)
    ]
    check_answers(cluster, pairs).require_pass()


def matrix(seed, rows=DIM):
    return (np.random.default_rng(seed).standard_normal((rows, DIM)) / DIM**0.5).astype(np.float32)


def transformer(inputs, places=10_000):
    """One block of masked self-attention, with positions, which limit it to so many slots."""
    return tower(
        """
        length = Shape<start=1>(item_ids)
        places = Slice(positions, zero, length)
        placed = Add(views, places)
        x = LayerNormalization(placed, gain)
        q = MatMul(x, wq)
        k = MatMul(x, wk)
        v = MatMul(x, wv)
        kt = Transpose<perm=[0,2,1]>(k)
        logits = MatMul(q, kt)
        padding = Equal(weight_row, nothing)
        masked = Where(padding, far, logits)
        attention = Softmax(masked)
        mixed = MatMul(attention, v)
        gated = Gelu(mixed)
        block = Add(views, gated)
        summed = MatMul(weight_row, block)
        user_vector = Squeeze(summed, one)
        """,
        inputs,
        positions=matrix(1, places) / 4,
        gain=np.full(DIM, 0.2, np.float32),
        wq=matrix(2),
        wk=matrix(3),
        wv=matrix(4),
        nothing=np.float32(0),
        far=np.float32(-1e9),
    )


PLAIN = {
    "fixed history": lambda: tower(inputs=history_inputs(history=16)),
    "batch of 1": lambda: tower(inputs=history_inputs(batch=1)),
    "batch of 8, fixed history": lambda: tower(inputs=history_inputs(8, 16)),
    "transformer": lambda: transformer(history_inputs()),
    "transformer, fixed history": lambda: transformer(history_inputs(history=24)),
    "table in huge pages": lambda: tower(table=np.tile(towers.item_vectors(), (20, 1))),
}


@pytest.mark.parametrize("name", PLAIN)
def test_answers_are_right(shared, tmp_path, name):
    shared.publish(write_run(tmp_path, PLAIN[name]()))
    requests = [*histories(100, seed=2), {"item_ids": []}, {"item_ids": [5, -3, 2**62]}]
    require_right(shared, requests, ask_together(shared, requests))


def with_features(requests):
    rng = np.random.default_rng(3)
    for request in requests:
        features = {
            "user": {"ints": [int(rng.integers(100))]},
            "context": {"floats": rng.random(3).tolist()},
            "tags": {"ints": rng.integers(100, size=rng.integers(1, 4)).tolist()},
        }
        yield request | {"features": features}


def test_features_fill_inputs_and_a_bad_request_fails_alone(shared, tmp_path):
    model = tower(
        """
        own = Gather(users, user)
        root = Sqrt(context)
        mood = MatMul(root, moods)
        tagged = Gather(users, tags)
        topic = ReduceMean<keepdims=0>(tagged, one)
        user_vector = Sum(pooled, own, mood, topic)
        """,
        history_inputs() + ", int32[batch] user, float[batch,3] context, int64[batch,any] tags",
        users=matrix(5, 100),
        moods=matrix(6, 3),
    )
    shared.publish(
        write_run(tmp_path, model, with_features(histories())), "--bounded-feature", "user", "tags"
    )
    good = list(with_features(histories(60, seed=2)))
    spoilers = [
        ({"user": {"ints": [987654]}}, "the tower failed"),
        ({"user": {"ints": [2**40]}}, "within the range"),
        ({"user": {"floats": [1.5]}}, "as `ints`"),
        ({"context": {"floats": [-1.0, 0.0, 0.0]}}, "NaN or infinite vector"),
        ({"context": {"floats": [1.0]}}, "3 values, not 1"),
    ]
    bad = [
        request | {"features": request["features"] | change} for request, (change, _) in zip(good, spoilers)
    ]
    outcomes = ask_together(shared, [*bad, {"item_ids": [1]}, *good])

    for outcome, cause in zip(outcomes, [*(cause for _, cause in spoilers), "missing"]):
        assert isinstance(outcome, Refused) and outcome.code == StatusCode.INVALID_ARGUMENT
        assert cause in outcome.message
    require_right(shared, good, outcomes[len(bad) + 1 :])
    logs = list(shared.directory.rglob("*.log"))
    assert logs and not any("idx=987654" in log.read_text(errors="replace") for log in logs)


def test_a_float64_feature_is_never_rounded(shared, tmp_path):
    model = tower(
        inputs=history_inputs() + ", double[batch,1] now, double[batch,history] seen_at, float[batch,1] gain",
        pooling="gap = Sub(now, seen_at) age = Cast<to=1>(gap) up = Mul(weights, gain) both = Mul(up, age)"
        + towers.POOLING.replace("weights", "both"),
    )
    now = 1.79e9 + 0.25  # float32 has steps of 128 here
    requests = [
        request
        | {
            "features": {
                "now": {"doubles": [now]},
                "seen_at": {"doubles": [now - weight for weight in reversed(request["weights"])]},
                "gain": {"doubles": [0.1]},
            }
        }
        for request in histories()
    ]
    shared.publish(write_run(tmp_path, model, requests))
    require_right(shared, requests[:100], ask_together(shared, requests[:100]))

    def ask(**change):
        features = {"now": {"doubles": [now]}, "seen_at": {"doubles": [now - 1]}, "gain": {"floats": [1]}}
        request = pb.CandidatesRequest(item_ids=[7], features=features | change, return_user_vector=True)
        with insecure_channel(shared.nodes("gateway")[0].grpc) as channel:
            call = channel.unary_unary(
                GET, pb.CandidatesRequest.SerializeToString, pb.CandidatesResponse.FromString
            )
            return call(request).user_vector

    assert ask() == pytest.approx(towers.item_vectors()[7])
    assert ask(now={"ints": [2**53]}, seen_at={"ints": [2**53 - 1]}) == pytest.approx(ask())
    for change in ({"now": {"floats": [now]}}, {"now": {"ints": [2**53 + 1]}}, {"gain": {"doubles": [1e39]}}):
        with pytest.raises(RpcError, match="`doubles`"):
            ask(**change)


@pytest.mark.parametrize("axis", ["history", "unk__5"])
def test_a_feature_along_the_history_is_padded_with_it(shared, tmp_path, axis):
    model = tower(
        inputs=history_inputs() + f", float[batch,{axis}] watched",
        pooling="both = Mul(weights, watched)" + towers.POOLING.replace("weights", "both"),
    )
    requests = [
        request | {"features": {"watched": {"floats": request["weights"][::-1]}}} for request in histories()
    ]
    shared.publish(write_run(tmp_path, model, requests))
    require_right(shared, requests[:100], ask_together(shared, requests[:100]))


def test_a_history_too_long_for_the_tower_fails_alone(shared, tmp_path):
    shared.publish(write_run(tmp_path, transformer(history_inputs())))
    good = [{"item_ids": list(range(length))} for length in range(60, 65)]
    outcomes = ask_together(shared, [{"item_ids": list(range(10_000))}, *good])
    assert outcomes[0].code == StatusCode.INVALID_ARGUMENT
    require_right(shared, good, outcomes[1:])
