"""The checker passes right filtered answers, and fails planted errors. No cluster runs here."""

import base64
import json
from collections import Counter

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import parquet

from genpin import SeenFilter
from harness import reference
from harness.attribute_workload import cap
from harness.attributes import Column
from harness.checker import check
from harness.record import Condition, Exchange, Request, Response, events_of
from harness.timeline import Publication, Timeline


def passes(condition, value):
    if value is None or value == []:
        return condition.get("allow_missing", False)
    members = set(value) if isinstance(value, list) else {value}
    any_of = condition.get("any_of") or condition.get("any_of_ints")
    return (
        (not any_of or not members.isdisjoint(any_of))
        and members.isdisjoint(condition.get("none_of") or condition.get("none_of_ints", []))
        and ("min" not in condition or value >= condition["min"])
        and ("max" not in condition or value <= condition["max"])
    )


class Model:
    """Answers by going through the items one at a time."""

    def __init__(self, export, directory):
        self.tower, self.vectors = reference.Tower(export.tower), np.load(export.vectors)
        self.items = parquet.read_table(export.attributes).to_pylist()
        self.history = export.first_requests(1)[0] | {"exclude_item_ids": []}
        np.save(directory / "item_shards.npy", np.zeros(len(self.items), np.uint16))
        (directory / "index.json").write_text('{"training_run": "run"}')
        self.timeline = Timeline(
            [Publication(str(export.directory), str(directory), 0, 1, "acknowledged", 1)]
        )

    def answer(self, request, lost=(), count=200):
        scores = self.vectors @ self.tower.embed(Request.from_json(request))
        taken, rows, most = Counter(), [], request.get("cap", {}).get("most")
        for row in np.argsort(-scores):
            item = self.items[row]
            if item["item_id"] in lost or item["item_id"] in request.get("exclude_item_ids", ()):
                continue
            if all(passes(each, item[each["attribute"]]) for each in request.get("filter", [])):
                value = item[request["cap"]["attribute"]] if most else None
                taken[value] += 1
                if value is None or taken[value] <= most:
                    rows.append(row)
            if len(rows) == count:
                break
        ids = [self.items[row]["item_id"] for row in rows]
        return {"generation": 1, "item_ids": ids, "scores": scores[rows].tolist(), "training_run": "run"}

    def judge(self, *pairs):
        exchanges = []
        for request, response in pairs:
            parsed = Request.from_json(request)
            answer = Response.from_json({"applied_fields": parsed.to_confirm} | response)
            exchanges.append(Exchange(len(exchanges) + 1, 5, 6, parsed, answer))
        return check(exchanges, events_of(exchanges), self.timeline, 1)

    def broken(self, asked, served, **options):
        """The promises broken by answering for `served`, if the request had `asked`."""
        return set(self.judge((self.history | asked, self.answer(self.history | served, **options))).broken)


@pytest.fixture(scope="module")
def model(attributed, tmp_path_factory):
    return Model(attributed[0], tmp_path_factory.mktemp("index"))


def where(attribute, **tests):
    return {"filter": [{"attribute": attribute, **tests}]}


@pytest.mark.parametrize("most_hits", [1000, reference._MOST_HITS])
def test_right_answers_to_the_reference_filters_pass(model, attributed, monkeypatch, most_hits):
    monkeypatch.setattr(reference, "_MOST_HITS", most_hits)
    requests = list(map(json.loads, attributed[0].filtered_requests.read_text().splitlines()[:80]))
    requests.append(model.history | where("language", any_of=["tlh"]) | cap("creator", 1))
    answers = list(map(model.answer, requests))
    assert model.judge(*zip(requests, answers)).require_pass().recall()["worst"] == 1
    assert {0, 200} < {len(answer["item_ids"]) for answer in answers}


@pytest.mark.parametrize(
    ("asked", "served"),
    [
        (where("regions", any_of=["DE"]), where("regions", any_of=["DE", "US"])),
        (where("regions", none_of=["US"]), {}),
        (where("tags", none_of_ints=[0]), where("tags", none_of_ints=[0], allow_missing=True)),
        (where("age_rating", max=18), where("age_rating", max=18, allow_missing=True)),
        (where("quality", min=0.5), where("quality", min=0.45)),
        (cap("creator", 3), cap("creator", 4)),
    ],
)
def test_a_wider_answer_has_ineligible_items_and_a_narrower_one_loses_recall(model, asked, served):
    assert model.broken(asked, asked) == set()
    assert model.broken(asked, served) == {"eligibility"}
    verdict = model.judge((model.history | served, model.answer(model.history | asked)))
    assert verdict.recalls[0] < 1


@pytest.mark.parametrize("asked", [where("quality", max=0.003), cap("topic", 2), cap("language", 1)])
def test_a_short_answer_must_hold_all_that_it_could(model, asked):
    whole = len(model.answer(model.history | asked)["item_ids"])
    assert model.broken(asked, asked) == set()
    assert model.broken(asked, asked, count=whole - 1) == {"length"}


@pytest.mark.parametrize("asked", [cap("creator", 1), cap("topic", 2)])
def test_a_values_next_best_does_not_count_in_place_of_a_lost_one(model, asked):
    best = model.answer(model.history | asked)["item_ids"]
    lost = best[: len(best) // 10]
    verdict = model.judge((model.history | asked, model.answer(model.history | asked, lost)))
    assert verdict.recalls == [pytest.approx(1 - len(lost) / len(best))]


def test_a_bloom_filter_bars_its_false_positives_too(model):
    best = model.answer(model.history, count=2000)["item_ids"]
    seen = SeenFilter.of(best[:100], error=0.2)
    asked = {"excludeBloom": base64.b64encode(bytes(seen)).decode()}
    assert model.broken(asked, {}, lost={item for item in best if item in seen}) == set()
    assert model.broken(asked, {}, lost=best[:100]) == {"eligibility"}


def test_an_unconfirmed_filter_or_another_runs_name_fails(model):
    request = model.history | where("quality", min=0)
    assert model.judge((request, model.answer(request) | {"applied_fields": []})).broken == {"form": 1}
    assert model.judge((request, model.answer(request) | {"training_run": "x"})).broken == {
        "one generation": 1
    }


def test_large_integers_are_compared_exactly_and_absent_rows_have_no_value():
    column = Column.empty(4).with_cells(pa.array([2**53 + 1, 2**53, None, 7]), np.array([0, 1, 2, -1]))
    condition = Condition.from_json({"attribute": "a", "max": 2.0**53})
    assert column.passes(condition, np.arange(4)).tolist() == [False, True, False, False]
