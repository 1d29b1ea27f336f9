"""`publish` refuses halves of two checkpoints whatever it is told, and takes sound pairs with no flag."""

import json
import shutil
from functools import cache
from importlib import import_module

import numpy as np
import pytest
from pipeline import NumpyModel, catalog, trained, write_items, write_tower

from harness.cluster import local_cluster
from harness.export import Export

LENIENT = "--unsealed", "--allow-weak-pair", "--frozen-item-tower", "--frozen-user-tower"


def sealed(directory, model, hour, run):
    write_tower(directory, model, hour, run)
    write_items(directory, model, catalog(hour))
    return Export(directory)


def publish(cluster, export, *flags):
    index = export.build_index(1, export.directory / "index")
    files = "--tower", export.tower, "--index", index, "--histories", export.histories
    done = cluster.run("publish", *files, "--json", "--leave-held", *flags, check=False)
    print(done.stderr)
    return json.loads(done.stdout)


def refusal(cluster, export):
    report = publish(cluster, export, *LENIENT)
    assert report["outcome"] == "refused" and "the seal does not hold" in report["error"], report
    return report["error"]


def passes(cluster, export, *flags):
    report = publish(cluster, export, *flags)
    assert report["outcome"] == ("checked" if "--dry-run" in flags else "acknowledged"), report
    assert report["checkpoint"]


@cache
def checkpoint(hour):
    """The model of each hour, warm-started from that of the hour before."""
    return trained(checkpoint(hour - 1), hour) if hour else trained(NumpyModel(), 0, steps=100)


@pytest.fixture(scope="module")
def hourly(tmp_path_factory):
    """The exports of three hours, all under the name that the next run would have."""
    return [sealed(tmp_path_factory.mktemp("hour"), checkpoint(hour), hour, "next") for hour in range(3)]


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """Serves hour 0, and goes on doing so."""
    with local_cluster(tmp_path_factory.mktemp("cluster"), 1, 1) as cluster:
        passes(cluster, sealed(tmp_path_factory.mktemp("first"), checkpoint(0), 0, "first"))
        yield cluster


@pytest.fixture
def export(hourly, tmp_path):
    return Export(shutil.copytree(hourly[2].directory, tmp_path / "export"))


def copy(pattern, source, target):
    for file in source.directory.glob(pattern):
        shutil.copy(file, target.directory)


@pytest.mark.parametrize("half", ["item_*", "tower.*"])
@pytest.mark.parametrize("hour", [0, 1], ids=["published", "never published"])
def test_a_stale_half_is_refused_until_it_is_repaired(shared, hourly, export, hour, half):
    copy(half, hourly[hour], export)
    assert "but the index's items are from checkpoint" in refusal(shared, export)
    copy(half, hourly[2], export)
    passes(shared, export, "--dry-run")


@pytest.mark.parametrize("name", ["tower.data", "tower.vectors.json", "tower.[odv]*"])
def test_a_stale_file_under_a_new_seal(shared, hourly, export, name):
    copy(name, hourly[1], export)
    assert "is not the file that" in refusal(shared, export)


def test_a_graph_that_was_edited(shared, export):
    export.tower.write_bytes(export.tower.read_bytes() + b"\x32\x01!")  # which sets its doc string
    assert "tower.onnx is not the file that" in refusal(shared, export)


@pytest.mark.parametrize(
    "lost, cause",
    [
        ("tower.*.json", "tower.seal.json is missing"),
        ("tower.vectors.json", "tower.vectors.json is missing"),
        ("item_vectors.*.*", "is sealed, but the index is not"),
    ],
)
def test_a_part_of_a_seal_is_not_taken_for_none(shared, export, lost, cause):
    for file in export.directory.glob(lost):
        file.unlink()
    assert cause in refusal(shared, export)


def test_warm_starts_with_a_changing_catalog_and_either_tower_frozen(start_cluster, tmp_path, long):
    kinds = {"numpy": NumpyModel} | (import_module("torch_models").TORCH_MODELS if long else {})
    for kind, make in kinds.items():
        cluster, model = start_cluster(1, 1), trained(make(), 0, steps=100)
        for hour, frozen in enumerate([None, None, "user", "item"]):
            model = trained(model, hour, frozen=frozen)
            passes(cluster, sealed(tmp_path / f"{kind}-{hour}", model, hour, f"run-{hour}"))


def test_a_catalog_with_little_structure(start_cluster, tmp_path):
    model = NumpyModel()
    noise = np.random.default_rng(1).standard_normal(model["items"].shape, np.float32)
    model["views"] = model["items"] + noise / 5
    passes(start_cluster(1, 1), sealed(tmp_path, model, 0, "run"), "--dry-run")
