"""What the Python client sends for a filter, and what it refuses to."""

from datetime import UTC, datetime

import numpy as np
import pytest
from grpc import StatusCode
from scripted_gateway import ScriptedGateway

from genpin import Boost, Cap, Client, Condition, Either, Refused, Request, SeenFilter, Source
from genpin._messages import encode
from genpin.v1 import candidates_pb2 as pb


@pytest.mark.parametrize(
    ("tests", "sent"),
    [
        ({"any_of": "DE", "none_of": []}, {"any_of": ["DE"]}),
        ({"any_of": np.array(["DE", "FR"]), "none_of": {"x"}}, {"any_of": ["DE", "FR"], "none_of": ["x"]}),
        ({"none_of": np.array([2**64 - 1], np.uint64)}, {"none_of_ints": [-1]}),
        ({"any_of": np.int8(0), "none_of": True}, {"any_of_ints": [0], "none_of_ints": [1]}),
        (
            {"min": 0, "max": np.float32(1.5), "allow_missing": True},
            {"min": 0, "max": 1.5, "allow_missing": True},
        ),
        ({"min": datetime(1970, 1, 2, tzinfo=UTC)}, {"min": 86_400}),
        ({"min": 2**60, "max": 2**63 - 1}, {"min": 2**60, "min_int": 2**60, "max": 2.0**63}),
    ],
)
def test_conditions_are_sent_as_meant(tests, sent):
    assert encode(Request([], filter=[Condition("a", **tests)])).filter == [
        pb.Condition(attribute="a", **sent)
    ]


def test_an_either_is_sent_with_its_branches():
    a, b = Condition("a", min=1), Condition("b", any_of="x")
    sent_a, sent_b = encode(Request([], filter=[a, b])).filter
    inner = pb.Condition(either=[{"all": [sent_b]}])
    assert encode(Request([], filter=[Either([[a, b], [Either([[b]])]])])).filter == [
        pb.Condition(either=[{"all": [sent_a, sent_b]}, {"all": [inner]}])
    ]


def test_a_bound_that_no_double_holds_is_one_that_an_older_gateway_refuses():
    (sent,) = encode(Request([], filter=[Condition("a", max=2**53 + 1, none_of=[5])])).filter
    assert sent.max_int == 2**53 + 1 and np.isnan(sent.max)


@pytest.mark.parametrize(
    "fields",
    [
        {"filter": [Condition("a", any_of=[], none_of=["x"])]},
        {"filter": [Condition("a", none_of=iter("x"))]},
        {"filter": iter([Condition("a", min=1)])},
        {"filter": [Condition("a", none_of=["x", 1])]},
        {"filter": [Condition("a", none_of=[1.0])]},
        {"filter": [Condition("a", none_of=b"DE")]},
        {"filter": [Condition("a", min="3")]},
        {"filter": [Condition("a", min=datetime.fromisoformat("2027-01-08"))]},
        {"filter": [{"attribute": "a"}]},
        {"filter": [Either([])]},
        {"filter": [Either([[Condition("a", min=1)], []])]},
        {"filter": [Either([Condition("a", min=1)])]},
        {"filter": [Either([[Condition("a", any_of=[])]])]},
        {"cap": Cap("a", -1)},
        {"exclude_bloom": list(range(32))},
    ],
)
def test_what_would_arrive_as_something_else_is_refused(fields):
    with pytest.raises(ValueError, match=f"{next(iter(fields))} must be"):
        encode(Request([], **fields))


@pytest.mark.parametrize(
    "fields",
    [
        {"filter": [Condition("a", min=1)]},
        {"routing_id": "user-17"},
        {"cap": Cap("a", 3)},
        {"exclude_bloom": SeenFilter(0)},
        {"min_position": 1},
        {"generation": 1},
        {"return_timing": True},
        {"sources": [Source(1)]},
        {"boosts": [Boost(1)]},
        {"return_attributes": ["a"]},
    ],
)
def test_the_answer_of_a_gateway_that_ignored_a_field_is_refused(fields):
    gateway = ScriptedGateway()
    with Client(gateway.address) as client:
        with pytest.raises(Refused, match=f"too old to know `{next(iter(fields))}`"):
            client.get(Request([1], **fields))
        refused, plain = client.get_many([Request([1], **fields), Request([2])])
    gateway.server.stop(None)
    assert (refused.code, plain.item_ids) == (StatusCode.UNIMPLEMENTED, [2])
