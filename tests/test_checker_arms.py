"""The checker finds an answer from the wrong side of a canary or a route. No cluster runs here."""

from base64 import b64encode

import pytest

from harness import canaries, routes
from harness.record import Exchange, Request, Response
from harness.timeline import Publication, Route, Timeline
from harness.verdict import Verdict

TIMELINE = Timeline(
    [
        Publication("", "", 0, 1, "acknowledged", 1),
        Publication("", "", 2, 3, "acknowledged", 2, model="exp"),
        Publication("", "", 4, 5, "canary", 3, canary_percent=10),
    ],
    routes=[Route("feed", {"default": 80, "exp": 20}, 6, 7)],
)


def answer(user, generation, **request):
    key = "" if user is None else b64encode(str(user).encode()).decode()
    response = {"generation": generation, "model": "exp" if generation == 2 else "default"}
    request = {"routing_key": key, "model": "feed"} | request
    return Exchange(1, 10, 11, Request.from_json(request), Response.from_json(response))


def answers(of_exp=1000, of_canary=400):
    return [
        answer(user, 2 if user < of_exp else 3 if user < of_exp + of_canary else 1) for user in range(5000)
    ]


def judge(exchanges):
    verdict = Verdict(len(exchanges), len(exchanges), [1, 2, 3])
    for rules in (canaries, routes):
        rules.judge(exchanges, TIMELINE, verdict)
    return verdict


def test_right_shares_pass():
    assert judge([*answers(), answer(None, 1), answer(4999, 3, min_generation=3)]).passed


@pytest.mark.parametrize(
    "make, complaint",
    [
        (lambda: answers(of_canary=800), "more than its share"),
        (lambda: answers(of_canary=0), "less than its share"),
        (lambda: [*answers(), answer(None, 3)], "without a routing key"),
        (lambda: [*answers(), answer(4999, 3)], "changed sides"),
        (lambda: answers(of_exp=700), "exp did not have its share"),
        (lambda: [*answers(), answer(None, 2)], "largest arm"),
        (lambda: [*answers(), answer(0, 1)], "changed its arm"),
        (lambda: [*answers(), answer(4999, 1, model="exp")], "default answered a request for exp"),
    ],
)
def test_a_wrong_side_fails(make, complaint):
    assert complaint in str(judge(make()))
