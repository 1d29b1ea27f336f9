"""The helpers hash the weights that a model really holds, as the manual defines it."""

import json
import shutil

import numpy as np
import onnx
import pytest
import towers
from pipeline import MODELS, NumpyModel, catalog, embed, loaded, trained, write_items, write_tower

from genpin import _string_ids, hash_catalog, hash_id, seal
from harness.program import ROOT


def test_the_manuals_examples_are_what_the_helpers_give():
    model = {"a": np.float32([1, 2]), "b": np.int64(3)}
    (rows,) = seal.embed_rows(model, [[7, -2]], lambda *_: np.array([[1, -0.5], [0.1, -0.0]]))
    values = [rows.checkpoint]
    rows = rows.carry_over(rows.checkpoint.former)
    values += [rows.checkpoint, *rows.tags, *rows.transform("centre", lambda same: same).tags]
    values.append(json.loads(seal.catalog_seal(rows.checkpoint, rows.ids))["ids_digest"])
    page = (ROOT / "docs/reference/seals.md").read_text()
    assert [value for value in values if f"`{value}`" not in page] == []
    assert f"`{hash_id('vidéo-1')}`" in (ROOT / "docs/reference/python.md").read_text()


@pytest.mark.parametrize("kind", MODELS)
def test_a_checkpoint_and_its_rows_are_the_same_in_any_process(kind):
    model = MODELS[kind]()
    assert seal.checkpoint_id(model) == seal.checkpoint_id({"module": [loaded(model)]})
    assert seal.checkpoint_id(model) != seal.checkpoint_id(trained(model, 0, steps=1))
    assert list(embed(model, catalog(0)).tags) == list(embed(model, catalog(0)).tags)


def test_only_the_values_of_weights_count():
    table = NumpyModel()["items"]
    forms = [table, [table, table], {"tied": np.asfortranarray(table), "bias": None}, table.astype(">f4")]
    assert len(set(map(seal.checkpoint_id, forms))) == 1


@pytest.mark.parametrize(
    "model", ["model.pt", ROOT, {}, None, len, [object()]], ids=lambda it: type(it).__name__
)
def test_what_holds_no_weights_has_no_checkpoint(model):
    with pytest.raises((TypeError, ValueError), match="weights"):
        seal.checkpoint_id(model)


def test_a_job_may_load_only_a_part_of_the_model(tmp_path):
    model = NumpyModel()
    assert write_tower(tmp_path, model, 0, "run", item_model=model["items"]) == seal.checkpoint_id(
        model["items"]
    )
    with pytest.raises(ValueError, match="not in the model"):
        write_tower(tmp_path, model, 0, "run", item_model=NumpyModel(1)["items"])


if "AdamW" in MODELS:

    def test_parameters_from_another_model_are_refused(tmp_path):
        old = MODELS["AdamW"]()
        new = trained(old, 0, steps=1)
        for stale in (lambda _, ids: old.embed_items(ids), lambda _, ids: old.item[0].weight[ids]):
            with pytest.raises(ValueError, match="not in the model"):
                seal.write_items(tmp_path, new, item_ids=catalog(0), embed=stale)
        with pytest.raises(ValueError, match="not in the model"):
            write_tower(tmp_path, new, 0, "run", embed=lambda _, request: old.embed_user(request))
        equal = loaded(new)
        seal.write_items(
            tmp_path, new.state_dict(), item_ids=[1], embed=lambda _, ids: equal.embed_items(ids)
        )


@pytest.mark.parametrize("kind", MODELS)
def test_the_graph_of_the_checkpoint_before_is_refused(tmp_path, kind):
    old = trained(MODELS[kind](), 0)
    new = trained(old, 0, steps=1)
    write_tower(tmp_path / "old", old, 0, "run")
    for stale in (
        lambda _, path: old.export(path),
        lambda _, path: shutil.copytree(tmp_path / "old", path.parent, dirs_exist_ok=True),
    ):
        with pytest.raises(ValueError, match="another checkpoint"):
            write_tower(tmp_path / "new", new, 0, "run", export=stale)
    assert list((tmp_path / "new").iterdir()) == []


def quantised(table):
    return np.round(255 * (table - table.min()) / np.ptp(table)).astype(np.uint8)


def save(table, path, **more):
    graph = towers.tower(run=None, table=table)
    graph.graph.initializer.extend(onnx.numpy_helper.from_array(it, name) for name, it in more.items())
    onnx.save(graph, path)


# What an exporter may make of a table.
FORMS = {
    "as it is": np.asarray,
    "transposed": np.transpose,
    "with fewer rows": lambda table: table[:-5],
    "half": np.float16,
    "quantised": quantised,
    "with a norm folded in": lambda table: table * np.linspace(0.9, 1.1, towers.DIM, dtype="f") + 0.01,
    "rearranged": lambda table: np.roll(table, towers.DIM // 2, axis=1),
    "packed into four bits": lambda table: quantised(table)[:, ::2] & 0xF0 | quantised(table)[:, 1::2] >> 4,
}


@pytest.mark.parametrize("name", FORMS)
def test_a_graph_in_any_form_must_come_from_the_model_given(tmp_path, name):
    form, old, new = FORMS[name], NumpyModel(), NumpyModel()
    new["views"] *= np.float32(1.001)
    write_tower(tmp_path, new, 0, "run", export=lambda given, path: save(form(given["views"]), path))
    with pytest.raises(ValueError, match="another checkpoint"):
        write_tower(tmp_path, new, 0, "run", export=lambda _, path: save(form(old["views"]), path))


@pytest.mark.parametrize("name", sorted(FORMS.keys() - {"rearranged", "packed into four bits"}))
def test_a_stale_table_is_found_beside_a_fresh_tensor(tmp_path, name):
    form, old, new = FORMS[name], NumpyModel(), NumpyModel()
    new["views"] *= np.float32(1.001)

    def export(given, path):
        save(form(old["views"]), path, bias=given["items"][0])

    with pytest.raises(ValueError, match="'table' of shape"):
        write_tower(tmp_path, new, 0, "run", export=export)


def test_a_graph_whose_bias_alone_is_stale_is_refused(tmp_path):
    model, (bias, constant) = NumpyModel(), NumpyModel(1)["items"][:2]
    model["bias"] = bias + np.float32(1e-3)

    def export(with_bias):
        return lambda given, path: save(given["views"], path, bias=with_bias(given), constant=constant)

    write_tower(tmp_path, model, 0, "run", export=export(lambda given: given["bias"]))
    with pytest.raises(ValueError, match="'bias' of shape"):
        write_tower(tmp_path, model, 0, "run", export=export(lambda _: bias))


def test_an_export_may_merge_an_adapter_even_by_way_of_the_live_model(tmp_path):
    def export(given, path):
        for name, weights in given.items():
            model[name][:] = weights
        onnx.save(towers.tower(run=None, table=model["views"] + model["items"] / 100), path)

    model = NumpyModel()
    write_tower(tmp_path, model, 0, "run", export=export)
    assert seal.checkpoint_id(model) == seal.checkpoint_id(NumpyModel())
    assert (tmp_path / "tower.data").read_bytes() == (model["views"] + model["items"] / 100).tobytes()


class StillTraining(NumpyModel):
    def embed_items(self, ids):
        self["items"] *= 1.01
        return super().embed_items(ids)

    def export(self, path):
        self["views"] *= 1.01
        super().export(path)


def test_weights_that_change_meanwhile_leave_the_earlier_export(tmp_path):
    write_tower(tmp_path, NumpyModel(), 0, "run")
    write_items(tmp_path, NumpyModel(), catalog(0))
    before = {path: path.read_bytes() for path in tmp_path.iterdir()}
    with pytest.raises(RuntimeError, match="changed during the export"):
        write_tower(tmp_path, StillTraining(1), 0, "next")
    with pytest.raises(RuntimeError, match="changed during the export"):
        write_items(tmp_path, StillTraining(1), catalog(0))
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == before


@pytest.mark.parametrize(
    "ids, shape, cause",
    [
        ([1.0, 2.0], (2, 4), "one integer for each item"),
        (["a", "b"], (2, 4), "hash_id"),
        ([5, 5], (2, 4), "twice"),
        ([1, 2], (1, 4), "one row of floats for each"),
        ([], (0, 4), "no rows"),
    ],
)
def test_items_that_cannot_be_served(tmp_path, ids, shape, cause):
    with pytest.raises(ValueError, match=cause):
        seal.write_items(tmp_path, NumpyModel(), item_ids=ids, embed=lambda *_: np.ones(shape))
    assert list(tmp_path.iterdir()) == []


def test_two_strings_with_one_id_are_refused(monkeypatch):
    assert list(hash_catalog(np.array(["b", "a"])).items()) == [(hash_id("b"), "b"), (hash_id("a"), "a")]
    monkeypatch.setattr(_string_ids, "hash_id", len)
    with pytest.raises(ValueError, match="'ab' and 'cd' both have the id 2"):
        hash_catalog(["ab", "x", "cd"])
