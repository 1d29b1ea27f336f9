"""A sealed export meets no guess. Its seal refuses a wrong pair, and statistics only hold."""

import numpy as np
import pipeline
import pytest
from test_publish import publish
from towers import DIM, ITEMS, item_vectors

from genpin import seal
from genpin._rows import tagged
from harness.cluster import local_cluster
from harness.export import Export
from harness.program import CommandError

FIRST = item_vectors()
WARM = FIRST + np.float32(0.05) * item_vectors(1)
ALL = np.arange(ITEMS)


def model_of(views, items):
    model = pipeline.NumpyModel()
    model.update(views=views, items=items)
    return model


def sealed(directory, run, views, items, ids=ALL, finish=np.asarray):
    """`finish` stands for what one run of the item job does otherwise than another."""
    model = model_of(views, items)
    pipeline.write_tower(directory, model, 0, run)
    rows = tagged(pipeline.checkpoint_of(model).id, (), ids, finish(model.embed_items(ids)))
    seal.write_rows(directory, rows, item_ids=ids)
    return Export(directory)


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """Serves the run "first", whatever the tests do."""
    with local_cluster(tmp_path_factory.mktemp("cluster"), 1, 1) as cluster:
        cluster.publish(sealed(tmp_path_factory.mktemp("first"), "first", FIRST, FIRST))
        yield cluster


def test_a_weak_pair_is_held_and_not_refused(start_cluster, tmp_path):
    cluster, export = start_cluster(1, 1), sealed(tmp_path, "weak", item_vectors(7), FIRST)
    assert publish(cluster, export, "--dry-run", "--allow-weak-pair")["outcome"] == "checked"
    report = publish(cluster, export, "--leave-held")
    assert report["outcome"] == "held" and "where chance is 50%" in report["error"]


def test_spare_rows_of_a_tower_hold_nothing(shared, tmp_path):
    views = np.pad(WARM, [(0, ITEMS), (0, 0)])
    report = publish(shared, sealed(tmp_path, "spare", views, WARM), "--dry-run")
    assert (report["outcome"], report["checkpoint"]) == (
        "checked",
        pipeline.checkpoint_of(model_of(views, WARM)).id,
    )


def test_a_name_stands_for_one_checkpoint_whatever_the_bits_of_its_vectors(shared, tmp_path):
    refreshed = sealed(
        tmp_path / "again", "first", FIRST, FIRST, ALL[:-3], lambda rows: np.nextafter(rows, 0)
    )
    assert publish(shared, refreshed, "--dry-run")["outcome"] == "checked"
    assert "other vectors" in publish(shared, sealed(tmp_path / "next", "first", FIRST, WARM))["error"]


def test_a_rolled_back_checkpoint_is_known_whatever_its_name_and_vectors(start_cluster, tmp_path):
    def holds(run, views, items):
        export = sealed(tmp_path / run, run, views, items, ALL[:-3], lambda rows: 1.01 * rows)
        return publish(cluster, export, "--dry-run").get("holds", [])

    cluster = start_cluster(1, 1)
    cluster.publish(sealed(tmp_path / "good", "good", FIRST, FIRST))
    cluster.publish(sealed(tmp_path / "bad", "bad", WARM, WARM))
    assert holds("good again", FIRST, FIRST) == ["older"]
    cluster.rollback(1)
    assert holds("bad again", WARM, WARM) == ["rolled-back"]
    trained_on = sealed(tmp_path / "trained on", "trained on", WARM + item_vectors(2) / 100, WARM)
    assert publish(cluster, trained_on, "--dry-run")["outcome"] == "checked"


@pytest.mark.parametrize("name", ["good", "embedded again"])
def test_rolled_back_vectors_stay_out_though_their_checkpoint_serves(start_cluster, tmp_path, name):
    def faulty(rows):
        return rows + np.roll(rows, 1, axis=1) / 20

    def drifted(rows):
        return np.where(np.arange(len(rows))[:, None] % 10 == 0, np.float32(1.02) * rows, rows)

    cluster = start_cluster(1, 1)
    cluster.publish(sealed(tmp_path / "1", "good", FIRST, FIRST, ALL[:-9]))
    cluster.publish(sealed(tmp_path / "2", name, FIRST, FIRST, ALL[:-6], faulty))
    cluster.rollback(1)
    for run, finish in (name, faulty), ("renamed", faulty), ("later", lambda rows: drifted(faulty(rows))):
        report = publish(cluster, sealed(tmp_path / run, run, FIRST, FIRST, ALL[:-3], finish), "--leave-held")
        assert report["outcome"] == "held" and "--for rolled-back" in report["error"]
    for finish in np.asarray, drifted:
        mended = sealed(tmp_path / finish.__name__, "mended", FIRST, FIRST, ALL, finish)
        # It renames the run "good", which is marked if the faulty export was of that run.
        report = publish(cluster, mended, "--dry-run")
        due = ("held", ["rolled-back"]) if name == "good" else ("checked", [])
        assert (report["outcome"], report.get("holds", [])) == due


def ending_in(rows):
    return np.where(ALL[:, None] < ITEMS - 40, WARM, rows).astype(np.float32)


UNGUESSED = {
    "random rows": ending_in(item_vectors(8)),
    "a constant": ending_in(0.1),
    "copies of the last row": ending_in(WARM[-41]),
    "unwatched old rows": np.where(ALL[:, None] % 50 >= 40, FIRST, WARM),
    "two runs, centred": ending_in(FIRST) - ending_in(FIRST).mean(0),
    "the last run's, scaled": np.float32(1.03) * FIRST,
}


@pytest.mark.parametrize("name", UNGUESSED)
def test_vectors_that_no_guess_finds_are_refused(tmp_path, name):
    export = sealed(tmp_path, "next", WARM, WARM)
    np.save(export.vectors, UNGUESSED[name])
    with pytest.raises(CommandError, match="the seal does not hold"):
        export.build_index(1, tmp_path / "index")


def test_towers_that_no_guess_finds_are_refused(shared, tmp_path):
    export = sealed(tmp_path / "next", "next", WARM, WARM)
    with (export.directory / "tower.data").open("r+b") as weights:
        weights.seek(4 * DIM * (ITEMS - 12))
        weights.write(bytes(4 * DIM * 12))
    assert "tower.data is not the file" in publish(shared, export)["error"]
    # Another run's tower, however well it scores.
    pipeline.write_tower(export.directory, model_of(2 * WARM, WARM), 0, "next")
    assert "the index's items are from checkpoint" in publish(shared, export)["error"]
