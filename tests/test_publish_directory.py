"""`genpin publish EXPORT_DIR` finds an export's files, and builds its index."""

import json
import shutil

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.cluster import local_cluster
from harness.program import ENVIRONMENT


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cluster"), 2, 2, "--tls") as cluster:
        yield cluster


@pytest.fixture
def export(attributed, tmp_path):
    return shutil.copytree(attributed[0].directory, tmp_path / "export")


@pytest.fixture(autouse=True)
def leaves_no_files(tmp_path, monkeypatch):
    (scratch := tmp_path / "scratch").mkdir()
    monkeypatch.setitem(ENVIRONMENT, "TMPDIR", str(scratch))
    yield
    assert not list(scratch.iterdir())


def publish(cluster, *args):
    return json.loads(cluster.run("publish", *args, "--json", check=False).stdout)


@pytest.mark.parametrize(
    ("name", "text", "words"),
    [
        ("tower.onnx", None, "tower.onnx"),
        ("histories.jsonl", None, "histories.jsonl"),
        ("item_vectors.npy", None, "has no item_vectors.npy or items/"),
        ("item_ids.npy", None, "has no item_ids.npy"),
        ("training_run.txt", None, "has no training_run.txt"),
        ("training_run.txt", "\n", "training_run.txt is empty"),
        ("training_run.txt", "another", "another"),
        ("items", "", "has both"),
        ("as_of.txt", "yesterday", "yesterday"),
        ("position.txt", "first", "first"),
        ("attributes.parquet", "PAR1", "attributes.parquet"),
        ("holdout.jsonl", "{", "holdout.jsonl"),
    ],
)
def test_a_bad_export_is_refused_with_its_cause(secured, export, name, text, words):
    (export / name).unlink(missing_ok=True)
    if text is not None:
        (export / name).write_text(text)
    report = publish(secured, export)
    assert report["outcome"] == "refused" and words in report["error"]


def test_bad_arguments_are_refused(secured, export):
    assert "is not a directory" in publish(secured, export / "tower.onnx")["error"]
    assert "give an export's directory" in publish(secured, "--tower", export / "tower.onnx")["error"]
    assert "excludes" in secured.run("publish", export, "--index", export, check=False).stderr
    assert "requires" in secured.run("publish", "--index", export, "--shards", 3, check=False).stderr


def test_a_schema_applies_to_the_exports_own_attributes(secured, export):
    """B3433"""
    ids = np.load(export / "item_ids.npy")
    table = pa.table({"item_id": ids, "label": ["[live]"] * len(ids)})
    parquet.write_table(table, export / "attributes.parquet")
    assert "--schema label=text" in publish(secured, export, "--dry-run")["error"]
    assert publish(secured, export, "--dry-run", "--schema", "label=text")["outcome"] == "checked"
    (export / "attributes.parquet").unlink()
    assert "has no attributes.parquet" in publish(secured, export, "--schema", "label=text")["error"]


def test_items_may_be_the_parts_of_a_table(secured, export):
    ids, vectors = np.load(export / "item_ids.npy"), np.load(export / "item_vectors.npy")
    tags = np.load(export / "item_vectors.tags.npy")
    (export / "items").mkdir()
    table = pa.table({"item_id": ids, "vector": list(vectors), "genpin_tag": tags})
    parquet.write_table(table, export / "items/part-0.parquet")
    (export / "item_vectors.seal.json").rename(export / "items/_seal.json")
    (export / "item_vectors.npy").unlink()
    report = publish(secured, export, "--dry-run", "--shards", 3)
    assert (report["outcome"], report["items"], report["shards"]) == ("checked", len(ids), 3)


def test_an_export_is_served_without_a_replica_and_a_retry_changes_nothing(secured, export):
    files = sorted(export.rglob("*"))
    secured.kill(secured.nodes("replica")[0])
    report = publish(secured, export, "--if-serving", 0)
    assert (report["generation"], report["shards"]) == (1, 2)
    assert publish(secured, export, "--if-serving", 0)["generation"] == 1
    status, answer = secured.query({"item_ids": [12], "cap": {"attribute": "creator", "most": 1}})
    assert status == 200 and answer["trainingRun"] == (export / "training_run.txt").read_text().strip()
    assert sorted(export.rglob("*")) == files
