"""The checker holds answers against the item log, and fails planted errors. No cluster runs here."""

import json

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import parquet

from harness import reference
from harness.checker import check
from harness.item_log import home_shards
from harness.record import Exchange, Request, Response, events_of
from harness.timeline import Addition, AttributeChange, Publication, Timeline
from harness.uploads import without


class Model:
    """One user, whose best 100 items are not in the catalog. They are added at time 100 and position 5."""

    def __init__(self, export, directory):
        self.request, self.index = export.first_requests(1)[0] | {"exclude_item_ids": []}, directory
        scores = np.load(export.vectors) @ reference.Tower(export.tower).embed(
            Request.from_json(self.request)
        )
        order = np.argsort(-scores)
        self.ids, self.scores = np.load(export.ids)[order], scores[order]
        self.late = self.ids[:100]
        catalog = without(export, self.late, directory / "catalog")
        np.save(directory / "item_shards.npy", np.zeros(len(order) - 100, np.uint16))
        self.describe()
        self.addition = Addition(
            "run", str(export.directory), self.late.tolist(), 100, 5, str(export.attributes)
        )
        published = Publication(str(catalog.directory), str(directory), 0, 1, "acknowledged", 1)
        self.timeline = Timeline([published], additions=[self.addition])

    def describe(self, **more):
        (self.index / "index.json").write_text(json.dumps({"training_run": "run", "shards": [{}, {}]} | more))

    def change(self, ids, started_ns, ended_ns, position, **columns):
        path = self.index / f"change{started_ns}.parquet"
        parquet.write_table(
            pa.table({"item_id": ids} | {name: [cell] * len(ids) for name, cell in columns.items()}), path
        )
        self.timeline.changes.append(AttributeChange(str(path), started_ns, ended_ns, position))

    def broken(self, at, position, lacking=(), missing=(), **fields):
        kept, request = (
            np.flatnonzero(~np.isin(self.ids, lacking))[:200],
            Request.from_json(self.request | fields),
        )
        response = {
            "generation": 1,
            "item_ids": self.ids[kept],
            "scores": self.scores[kept],
            "position": position,
        }
        response |= {
            "applied_fields": request.to_confirm,
            "missing_shards": missing,
            "partial": bool(missing),
        }
        exchanges = [Exchange(1, at - 1, at, request, Response.from_json(response))]
        return set(check(exchanges, events_of(exchanges), self.timeline, 2).broken)


@pytest.fixture
def model(attributed, tmp_path):
    return Model(attributed[0], tmp_path)


def test_an_addition_may_show_once_begun_and_is_owed_from_its_position(model):
    assert model.broken(50, 0) == {"one generation"}
    assert model.broken(150, 4) == model.broken(150, 5) == model.broken(150, 4, model.late) == set()
    assert model.broken(150, 5, model.late) == {"recall"}
    assert model.broken(150, 4, min_position=5) == {"coverage"}
    model.addition.position = None
    assert model.broken(150, 9) == model.broken(150, 9, model.late) == set()


def test_another_runs_addition_or_one_that_the_export_dropped_may_not_show(model):
    model.describe(position="5")
    assert (model.broken(150, 5), model.broken(150, 5, model.late)) == ({"one generation"}, set())
    model.describe(training_run="other")
    assert (model.broken(150, 5), model.broken(150, 5, model.late)) == ({"one generation"}, set())


def test_an_added_item_is_on_its_home_shard(model):
    assert model.broken(150, 5, missing=[1]) == {"coverage"}
    assert model.broken(150, 5, model.late[home_shards(model.late, 2) == 1], missing=[1]) == set()


@pytest.mark.parametrize("value", [-1.0, None])
def test_a_change_binds_from_its_return_or_its_position_even_for_a_later_addition(model, value):
    changed, asked = model.ids[50:150], {"filter": [{"attribute": "quality", "min": 0}]}
    model.addition.position = 7
    model.change(changed, 200, 300, 6, quality=value)
    assert model.broken(150, 0, **asked) == model.broken(250, 5, **asked) == set()
    assert model.broken(250, 5, changed[::2], **asked) == model.broken(350, 7, changed, **asked) == set()
    assert model.broken(150, 0, changed, **asked) == {"recall"}
    assert model.broken(250, 6, **asked) == model.broken(350, 5, **asked) == {"eligibility"}
    assert model.broken(350, 7, changed[50:], **asked) == {"eligibility"}
    model.change(changed, 400, 500, 8, quality=1.0)
    assert (model.broken(550, 8, **asked), model.broken(550, 8, changed, **asked)) == (set(), {"recall"})


def test_a_cap_goes_by_the_new_value(model):
    asked = {"cap": {"attribute": "uploaded", "most": 2}}
    model.change(model.ids[:30], 200, 300, 6, uploaded=1)
    assert model.broken(250, 5, **asked) == model.broken(250, 5, model.ids[2:30], **asked) == set()
    assert (model.broken(350, 6, **asked), model.broken(350, 6, model.ids[2:30], **asked)) == (
        {"eligibility"},
        set(),
    )


def test_nothing_is_owed_of_a_value_that_changing_items_may_have_filled(model):
    def broken(most, lacking):
        return model.broken(450, 6, lacking, cap={"attribute": "uploaded", "most": most})

    model.change(model.ids[30:60], 200, 300, 6, uploaded=1)
    model.change(model.ids[:30], 400, 500, 7, uploaded=1)
    assert broken(30, model.ids[30:60]) == set()
    assert broken(31, model.ids[30:60]) == broken(30, model.ids[30:90]) == {"recall"}
