"""The helpers write what the manual defines, and only a graph whose weights come from the model."""

import copy
import json
from hashlib import sha256
from types import SimpleNamespace

import numpy as np
import onnx
import pytest
import towers
from pipeline import NumpyModel, checkpoint_of, write_tower
from trainer import HISTORIES, trainer_with

from genpin import _string_ids, hash_catalog, hash_id, seal
from genpin._rows import tagged
from genpin._stale_graphs import export_checked
from harness.program import ROOT

__all__ = ["trainer_with"]


def test_the_manuals_examples_are_what_the_helpers_give():
    checkpoint = "f5b49f799bc1013d24f2a2e4802a80d35bf59159dce84b04a65dd0bf479ae17e"
    rows = tagged(checkpoint, (), np.array([7, -2]), np.array([[1, -0.5], [0.1, -0.0]]))
    values = [rows.checkpoint, *rows.tags, *rows.transform("centre", lambda same: same).tags]
    values.append(json.loads(seal.catalog_seal(rows.checkpoint, rows.ids))["ids_digest"])
    page = (ROOT / "docs/reference/seals.md").read_text()
    assert [value for value in values if f"`{value}`" not in page] == []
    assert f"`{hash_id('vidéo-1')}`" in (ROOT / "docs/reference/python.md").read_text()


def test_a_checkpoints_id_is_the_digest_of_its_manifest():
    checkpoint = checkpoint_of(NumpyModel())
    manifest = checkpoint.directory / "genpin/checkpoint.json"
    assert checkpoint.id == sha256(manifest.read_bytes()).hexdigest()
    assert json.loads(manifest.read_text())["files"] == {
        str(path.relative_to(checkpoint.directory)): sha256(path.read_bytes()).hexdigest()
        for path in checkpoint.directory.rglob("*.*")
        if path != manifest
    }


@pytest.mark.parametrize("checkpoint", ["checkpoints/7", NumpyModel()], ids=["a path", "a model"])
def test_what_is_no_checkpoint_id_is_refused(checkpoint):
    with pytest.raises(TypeError, match=r"Checkpoint\(directory\).id"):
        seal.catalog_seal(checkpoint, [1])
    with pytest.raises(TypeError, match=r"Checkpoint\(directory\).id"):
        tagged("0" * 64, (), np.array([1]), np.ones((1, 2))).carry_over(checkpoint)


def test_the_graph_of_the_checkpoint_before_is_refused(trainer_with, tmp_path):
    write_tower(tmp_path / "old", NumpyModel(), 0, "run")
    trainer = trainer_with("""
        import shutil
        def export_tower(model, path): shutil.copytree(TMP / "old", path.parent, dirs_exist_ok=True)
    """)
    with pytest.raises(ValueError, match="another checkpoint"):
        trainer.finish().write_tower(tmp_path / "new", training_run="run", histories=HISTORIES)
    assert list((tmp_path / "new").iterdir()) == []


def checked(directory, model, export):
    export_checked(lambda: copy.deepcopy(model), export, directory / "tower.onnx")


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
    checked(tmp_path, new, lambda given, path: save(form(given["views"]), path))
    with pytest.raises(ValueError, match="another checkpoint"):
        checked(tmp_path, new, lambda _, path: save(form(old["views"]), path))


@pytest.mark.parametrize("name", sorted(FORMS.keys() - {"rearranged", "packed into four bits"}))
def test_a_stale_table_is_found_beside_a_fresh_tensor(tmp_path, name):
    form, old, new = FORMS[name], NumpyModel(), NumpyModel()
    new["views"] *= np.float32(1.001)

    def export(given, path):
        save(form(old["views"]), path, bias=given["items"][0])

    with pytest.raises(ValueError, match="'table' of shape"):
        checked(tmp_path, new, export)


def test_a_graph_whose_bias_alone_is_stale_is_refused(tmp_path):
    model, (bias, constant) = NumpyModel(), NumpyModel(1)["items"][:2]
    model["bias"] = bias + np.float32(1e-3)

    def export(with_bias):
        return lambda given, path: save(given["views"], path, bias=with_bias(given), constant=constant)

    checked(tmp_path, model, export(lambda given: given["bias"]))
    with pytest.raises(ValueError, match="'bias' of shape"):
        checked(tmp_path, model, export(lambda _: bias))


def test_an_export_may_merge_an_adapter_in_place(tmp_path):
    def export(given, path):
        given["views"] += given["items"] / 100
        save(given["views"], path)

    checked(tmp_path, model := NumpyModel(), export)
    table = onnx.numpy_helper.to_array(onnx.load(tmp_path / "tower.onnx").graph.initializer[0])
    assert np.array_equal(table, model["views"] + model["items"] / 100)


class LikeKeras:
    def __init__(self, table):
        self.hidden = table.tobytes()

    def get_weights(self):
        return [np.frombuffer(self.hidden, np.float32).reshape(-1, towers.DIM)]

    def set_weights(self, weights):
        self.hidden = weights[0].tobytes()


def with_cycle(table):
    model = SimpleNamespace(layers=[(table, "relu")])
    model.parent = model
    return model


# How a model may be loaded from a table's file, and give that table.
HOLDERS = {
    "a mapped array": (lambda path: np.load(path / "table.npy", "r+"), np.asarray),
    "an archive": (lambda path: np.load(path / "table.npz"), lambda it: it["table"]),
    "an object": (lambda path: with_cycle(np.load(path / "table.npy")), lambda it: it.layers[0][0]),
    "Keras": (lambda path: LikeKeras(np.load(path / "table.npy")), lambda it: it.get_weights()[0]),
}


@pytest.mark.parametrize("name", HOLDERS)
def test_the_weights_are_found_in_any_model_and_their_files_stay(tmp_path, name):
    (load, table_of), table = HOLDERS[name], NumpyModel()["views"]
    np.save(tmp_path / "table.npy", table)
    np.savez(tmp_path / "table.npz", table=table)
    export_checked(lambda: load(tmp_path), lambda it, path: save(table_of(it), path), tmp_path / "tower.onnx")
    assert np.array_equal(np.load(tmp_path / "table.npy"), table)


@pytest.mark.parametrize(
    "ids, cause",
    [([1.0, 2.0], "one integer for each item"), (["a", "b"], "hash_id"), ([5, 5], "twice"), ([], "no rows")],
)
def test_items_that_cannot_be_served(tmp_path, ids, cause):
    with pytest.raises(ValueError, match=cause):
        checkpoint_of(NumpyModel()).write_items(tmp_path, item_ids=ids)
    assert list(tmp_path.iterdir()) == []


def test_two_strings_with_one_id_are_refused(monkeypatch):
    assert list(hash_catalog(np.array(["b", "a"])).items()) == [(hash_id("b"), "b"), (hash_id("a"), "a")]
    monkeypatch.setattr(_string_ids, "hash_id", len)
    with pytest.raises(ValueError, match="'ab' and 'cd' both have the id 2"):
        hash_catalog(["ab", "x", "cd"])
