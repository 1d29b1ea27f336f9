"""The checker passes right answers, and fails each kind of wrong one. No cluster runs here."""

import json
import subprocess
import sys

import numpy as np
import pytest

from harness import reference
from harness.checker import check_record
from harness.program import ROOT
from harness.record import Request, events_of, read_exchanges
from harness.timeline import Publication, Takedown, Timeline

SHARDS = 4
BEFORE, DURING, AFTER = 50, 150, 250  # the second publish, which runs from 100 to 200


class Model:
    """Makes records by sorting every score, and has the checker judge them."""

    def __init__(self, exports, directory):
        self.exports, self.record = exports, directory / "record.jsonl"
        self.ids = np.load(exports[0].ids)
        self.shards = (np.arange(len(self.ids)) % SHARDS).astype(np.uint16)
        np.save(directory / "item_shards.npy", self.shards)
        self.requests = exports[0].first_requests(40)
        self.timeline = Timeline(
            [
                Publication(str(exports[0].directory), str(directory), 0, 10, "acknowledged", 1),
                Publication(str(exports[1].directory), str(directory), 100, 200, "acknowledged", 2),
            ]
        )

    def answer(self, at=AFTER, generation=2, tower=None, index=None, missing=(), skip=(), number=0, **fields):
        """`tower` and `index` take that half from another generation. `skip` lists ranks to leave out."""
        request = self.requests[number] | {"return_user_vector": True} | fields
        embed = reference.Tower(self.exports[(tower or generation) - 1].tower).embed
        user = embed(Request.from_json(request))
        scores = np.load(self.exports[(index or generation) - 1].vectors) @ user
        barred = np.isin(self.shards, missing) | np.isin(self.ids, request.get("exclude_item_ids", []))
        order = np.argsort(-scores)
        best = np.delete(order[~barred[order]], list(skip))[: request.get("count", 200)]
        response = {
            "generation": str(generation),
            "itemIds": [str(item) for item in self.ids[best]],
            "scores": scores[best].tolist(),
            "partial": bool(missing),
            "missingShards": list(missing),
            "userVector": user.tolist(),
        }
        return {"sent_ns": at - 1, "received_ns": at, "request": request, "response": response}

    def judge(self, *entries, sampled=None):
        self.record.write_text("".join(json.dumps(entry) + "\n" for entry in entries))
        events_of(list(read_exchanges(self.record))).tofile(f"{self.record}.events")
        self.record.write_text("".join(json.dumps(entry) + "\n" for entry in entries[:sampled]))
        return check_record(self.record, self.timeline, SHARDS)

    def broken(self, *entries, **options):
        return set(self.judge(*entries, **options).broken)


@pytest.fixture
def model(exports, tmp_path):
    return Model(exports, tmp_path)


def edited(entry, **fields):
    return entry | {"response": entry["response"] | fields}


def test_right_answers_pass(model):
    verdict = model.judge(
        *(model.answer(number=number) for number in range(40)),
        model.answer(BEFORE, 1),
        model.answer(DURING, 1),
        model.answer(DURING, 2),
        model.answer(missing=[0, 2]),
        model.answer(count=2000),
        model.answer(count=1),
        model.answer(item_ids=[], weights=[]),
        model.answer(exclude_item_ids=model.ids[30:].tolist()),
    )
    assert verdict.passed, verdict
    assert verdict.responses == 48
    assert verdict.recall()["worst"] == 1


def test_a_record_without_answers_does_not_pass(model):
    assert not model.judge().passed


@pytest.mark.parametrize("mix", [{"tower": 1}, {"index": 1}, {"tower": 1, "index": 1}])
def test_mixed_generations_fail(model, mix):
    assert model.broken(model.answer(**mix)) == {"one generation"}


def test_one_wrong_score_or_unknown_item_fails(model):
    right = model.answer()
    scores, ids = right["response"]["scores"], right["response"]["itemIds"]
    assert model.broken(edited(right, scores=[scores[0] + 0.01, *scores[1:]])) == {"one generation"}
    assert model.broken(edited(right, itemIds=["-7", *ids[1:]])) == {"one generation"}


def test_a_stale_generation_fails_even_outside_the_sample(model):
    assert model.broken(model.answer(), model.answer(AFTER, 1), sampled=1) == {"cutover"}


def test_a_generation_fails_before_its_publish_or_under_min_generation(model):
    assert model.broken(model.answer(BEFORE, 2)) == {"cutover"}
    assert model.broken(model.answer(DURING, 1, min_generation=2)) == {"cutover"}


@pytest.mark.parametrize("known_id", [2, None])
def test_a_refused_generation_fails(model, known_id):
    model.timeline.publications[1].outcome, model.timeline.publications[1].generation = "refused", known_id
    assert model.broken(model.answer()) == {"cutover"}


def test_a_killed_publishers_generation_is_known_by_its_tower(model):
    model.timeline.publications[1].outcome, model.timeline.publications[1].generation = "unknown", None
    assert model.judge(model.answer()).passed
    assert model.broken(model.answer(index=1)) == {"one generation"}
    assert model.broken(model.answer(), edited(model.answer(), generation=3)) == {"cutover"}


def test_a_hidden_missing_shard_fails(model):
    partial = model.answer(missing=[1])
    assert model.broken(edited(partial, partial=False, missingShards=[])) == {"recall"}
    assert model.broken(edited(partial, partial=False)) == {"coverage"}
    assert model.broken(edited(partial, missingShards=[1, 2])) == {"coverage"}
    assert model.broken(model.answer(missing=range(SHARDS))) == {"coverage"}
    assert model.broken(model.answer(missing=[1], require_complete=True)) == {"coverage"}


@pytest.mark.parametrize("most_hits", [100, reference._MOST_HITS])
def test_recall_is_measured_exactly_and_held_for_each_response(model, monkeypatch, most_hits):
    monkeypatch.setattr(reference, "_MOST_HITS", most_hits)
    lost = [0, 10, 11, 150, 5000]
    verdict = model.judge(*(model.answer(skip=range(n), missing=[3], number=n % 7) for n in lost))
    assert verdict.recalls == [1, 0.95, 0.945, 0.25, 0]
    assert verdict.broken == {"recall": 3}


@pytest.mark.parametrize(("count", "may_lose"), [(1, 0), (19, 0), (21, 1), (199, 9)])
def test_short_answers_are_held_to_the_floor_on_average(model, count, may_lose):
    worse = model.answer(count=count, skip=range(may_lose + 1))
    assert model.judge(*[model.answer(count=count, skip=range(may_lose))] * 3).passed
    assert model.judge(worse, *[model.answer(count=count)] * 20).passed
    assert model.broken(worse, *[model.answer()] * 20) == {"recall"}


def test_a_short_answer_may_lack_no_more_than_one_of_200(model):
    right = [model.answer(count=50)] * 20
    assert model.judge(model.answer(count=50, skip=range(10)), *right).passed
    assert model.broken(model.answer(count=50, skip=range(11)), *right) == {"recall"}


def test_malformed_answers_fail(model):
    right = model.answer()
    scores, ids = right["response"]["scores"], right["response"]["itemIds"]
    assert model.broken(edited(right, scores=scores[:-1], itemIds=ids[:-1])) == {"length"}
    assert model.broken(edited(right, scores=scores[::-1], itemIds=ids[::-1])) == {"form"}
    assert model.broken(edited(right, itemIds=[ids[1], *ids[1:]])) == {"form"}
    assert model.broken(edited(right, tag="5")) == {"form"}
    right["request"]["exclude_item_ids"] = ids[:1]
    assert model.broken(right) == {"eligibility"}


def test_a_field_without_a_rule_does_not_pass_unjudged(model):
    right = model.answer()
    for entry in right | {"request": right["request"] | {"onlyCats": True}}, edited(right, only_cats=True):
        with pytest.raises(ValueError, match="no rule for only_cats"):
            model.judge(entry)


def test_a_takedown_binds_from_its_return_until_its_removal(model):
    best = [int(item) for item in model.answer()["response"]["itemIds"][:50]]
    model.timeline.takedowns += [Takedown("add", best, 300, 400), Takedown("remove", best, 500, 600)]
    served = {at: model.broken(model.answer(at)) for at in range(250, 700, 100)}
    withheld = {at: model.broken(model.answer(at, skip=range(50))) for at in range(250, 700, 100)}
    assert {at: found for at, found in served.items() if found} == {450: {"eligibility"}}
    assert {at: found for at, found in withheld.items() if found} == {250: {"recall"}, 650: {"recall"}}


def test_the_command_exits_with_the_verdict(model, tmp_path):
    model.timeline.write(tmp_path / "timeline.json")
    command = [sys.executable, ROOT / "tools/check.py", model.record, f"--shards={SHARDS}", "--json"]
    for generation, code in [(2, 0), (1, 1)]:
        model.judge(model.answer(AFTER, generation))
        result = subprocess.run([*command, f"--timeline={tmp_path}/timeline.json"], capture_output=True)
        assert (result.returncode, json.loads(result.stdout)["passed"]) == (code, code == 0)
