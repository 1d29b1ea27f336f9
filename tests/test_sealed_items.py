"""`index build` takes a sealed catalog in any form, and refuses one with a row that is wrong or missing."""

import json
import shutil
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pipeline import (
    PART,
    PARTS,
    NumpyModel,
    catalog,
    checkpoint_of,
    embed,
    run_job,
    trained,
    write_items,
    write_part,
)
from test_input import IDS, VECTORS, build, digest, refusal

from genpin import seal
from genpin._rows import as_ids, tagged

NOW = catalog(1)
TASKS = np.array_split(NOW, PARTS)
MODEL = NumpyModel()
CHECKPOINT = "ab" * 32


@pytest.fixture(scope="module")
def old():
    return trained(MODEL, 0)


@pytest.fixture(scope="module")
def new(old):
    return trained(old, 1, steps=1)


def broken(directory, *inputs):
    said = refusal(directory, *inputs)
    assert "the seal does not hold" in said
    return said


def proved(directory, *inputs):
    """The index's content, and its seal."""
    return build(directory, *inputs), json.loads((directory / "index/index.json").read_text())["seal"]


@pytest.mark.parametrize("dtype", ["f2", "f4", ">f4", "f8"])
def test_rows_of_any_width_and_id_keep_their_seal(tmp_path, dtype):
    vectors = (VECTORS.astype("f8") / 3).astype(dtype)
    ids = IDS.astype("u8")
    seal.write_rows(tmp_path, tagged(CHECKPOINT, (), as_ids(ids), vectors), item_ids=ids)
    inputs = "--vectors", tmp_path / "item_vectors.npy", "--ids", tmp_path / "item_ids.npy"
    expected = digest(IDS, vectors.astype("f4")), {"checkpoint": CHECKPOINT}
    assert proved(tmp_path, *inputs) == expected


@pytest.mark.parametrize("dtype", ["f2", "f4"])
def test_a_seal_survives_what_engines_do_to_rows(tmp_path, dtype):
    vectors = np.where(VECTORS > 1, -0.0, VECTORS).astype(dtype)
    rows = tagged(CHECKPOINT, (), as_ids(IDS), vectors)
    items = tmp_path / "items"
    (items / "_temporary").mkdir(parents=True)
    (items / "_seal.json").write_text(seal.catalog_seal(rows.checkpoint, IDS))
    shuffled = rows[np.random.default_rng(0).permutation(len(rows))]
    for number, part in zip([1, 2, 4, 5], shuffled.batches(1250), strict=True):
        write_part(items, number, part)
    write_part(items / "_temporary", 2, rows[:9])
    assert proved(tmp_path, "--vectors", items)[0] == digest(IDS, vectors.astype("f4"))

    doubles = {"GENPIN_TAG": rows.tags, "clip": IDS, "features": list(vectors.astype("f8") + 0)}
    pq.write_table(pa.table(doubles), tmp_path / "one.parquet")
    shutil.copy(items / "_seal.json", tmp_path / "one.seal.json")
    assert proved(tmp_path, "--vectors", tmp_path / "one.parquet")[0] == digest(IDS, vectors.astype("f4") + 0)


FILLERS = {
    "old rows": lambda stale, _: stale,
    "zeros": lambda *_: 0,
    "noise": lambda stale, _: np.random.default_rng(0).uniform(0, 0.1, stale.shape),
    "the last row written": lambda _, last: last,
}


@pytest.mark.parametrize("filler", FILLERS)
def test_a_job_that_died_halfway_through_a_file(tmp_path, old, new, filler):
    inputs, half = write_items(tmp_path, new, NOW), len(NOW) // 2
    vectors = np.load(inputs[1])
    vectors[half:] = FILLERS[filler](embed(old, NOW[half:]).vectors, vectors[half - 1])
    wrong = np.flatnonzero((vectors != np.load(inputs[1])).any(1))
    np.save(inputs[1], vectors)
    said = broken(tmp_path, *inputs)
    assert f"in {len(wrong)} of the {len(NOW)} rows" in said and f"first in row {wrong[0]} " in said


def test_a_job_that_left_short_files(tmp_path, new):
    inputs = write_items(tmp_path, new, NOW)
    for file in tmp_path.glob("*.npy"):
        np.save(file, np.load(file)[:800])
    assert "counts 1600 items in the job's input, but there are 800 rows" in broken(tmp_path, *inputs)


def test_one_stale_row_among_two_million(tmp_path, old, new):
    def narrow(model, ids):
        return tagged(checkpoint_of(model).id, (), ids, model.embed_items(ids)[:, :4])

    seal.write_rows(tmp_path, narrow(new, np.arange(2_000_000)), item_ids=np.arange(2_000_000))
    stale = narrow(old, np.arange(1_900_000, 1_902_000))
    vectors, tags = (np.load(tmp_path / f"item_vectors{kind}.npy", "r+") for kind in ("", ".tags"))
    at = np.abs(stale.vectors - vectors[stale.ids]).sum(1).argmax()
    vectors[stale.ids[at]], tags[stale.ids[at]] = stale.vectors[at], stale.tags[at]
    vectors.flush()
    said = broken(tmp_path, "--vectors", vectors.filename, "--ids", tmp_path / "item_ids.npy")
    assert "in 1 of the 2000000 rows" in said and f"(id {stale.ids[at]})" in said


@pytest.mark.parametrize("tasks", [[3], range(PARTS // 2, PARTS), range(PARTS)], ids=["one", "half", "all"])
def test_parts_of_an_earlier_checkpoint(tmp_path, old, new, tasks):
    inputs = run_job(tmp_path / "items", new, NOW)
    for number in tasks:
        write_part(inputs[1], number, embed(old, TASKS[number]))
    assert f"in {100 * len(tasks)} of the 1600 rows" in broken(tmp_path, *inputs)


@pytest.mark.parametrize("lost", [[6, 7], [6], [PARTS - 1]], ids=["an eighth", "a sixteenth", "the last"])
def test_lost_parts(tmp_path, new, lost):
    inputs = run_job(tmp_path / "items", new, NOW)
    (inputs[1] / "_SUCCESS").touch()
    for number in lost:
        (inputs[1] / PART.format(number)).unlink()
    assert f"there are {1600 - 100 * len(lost)} rows" in broken(tmp_path, *inputs)
    with pytest.raises(ValueError, match="are not the 1600 items"):
        seal.read_rows(inputs[1])


def test_a_part_that_an_earlier_job_left(tmp_path, old, new):
    inputs = run_job(tmp_path / "items", new, NOW)
    write_part(inputs[1], PARTS, embed(old, np.setdiff1d(catalog(0), NOW)))
    assert "there are 1640 rows; remove what other jobs wrote" in broken(tmp_path, *inputs)


def test_ids_that_were_shuffled_in_one_part(tmp_path, new):
    inputs = run_job(tmp_path / "items", new, NOW)
    write_part(inputs[1], 5, replace(embed(new, TASKS[5]), ids=np.roll(TASKS[5], 1)))
    assert "in 100 of the 1600 rows" in broken(tmp_path, *inputs)


def test_a_job_that_missed_every_new_video(tmp_path, new):
    inputs = run_job(tmp_path / "items", new, NOW)
    for number, ids in enumerate(np.array_split(catalog(0), PARTS)):
        write_part(inputs[1], number, embed(new, ids))
    assert "other items than the job's input" in broken(tmp_path, *inputs)
    # A driver whose input lacks them cannot know.
    run_job(inputs[1], new, np.intersect1d(catalog(0), NOW))
    assert "has 1560 items" in refusal(tmp_path, *inputs, "--expect-items", len(NOW))


def test_rows_are_tagged_again_after_each_step(tmp_path, old, new):
    inputs = run_job(tmp_path / "items", new, NOW)
    rows = seal.read_rows(inputs[1])
    mean, steps = rows.vectors.mean(0), ["centre", "½"]

    def finished(some):
        return some.transform(steps[0], lambda v: v - mean).transform(steps[1], lambda v: v.astype("f2"))

    (inputs[1] / "_seal.json").write_text(seal.catalog_seal(rows.checkpoint, NOW, steps))
    for number, part in enumerate(rows.batches(100)):
        write_part(inputs[1], number, finished(part))
    content = digest(NOW, (rows.vectors - mean).astype("f2").astype("f4"))
    assert proved(tmp_path, *inputs) == (content, {"checkpoint": rows.checkpoint, "steps": steps})

    first, stale = rows[:100], embed(old, TASKS[0])
    untagged = replace(first, vectors=finished(first).vectors)
    for part in first, untagged, finished(finished(first)), finished(stale):
        write_part(inputs[1], 0, part)
        assert "in 100 of the 1600 rows" in broken(tmp_path, *inputs)
    with pytest.raises(ValueError, match="100 of 100 rows"):
        finished(seal.Rows.from_arrow(stale.to_arrow(), rows.checkpoint))


def test_old_rows_fill_up_a_catalog_only_on_purpose(tmp_path, old, new):
    inputs = write_items(tmp_path, old, catalog(0))
    earlier = seal.read_rows(tmp_path)
    kept, added = earlier[np.isin(earlier.ids, NOW)], embed(new, np.setdiff1d(NOW, earlier.ids))
    scaled = [rows.transform("scale", lambda vectors: 1.03 * vectors) for rows in (added, kept)]
    with pytest.raises(ValueError, match="treat all alike"):
        seal.write_rows(tmp_path, scaled, item_ids=NOW)
    with pytest.raises(ValueError, match="1560 of item_ids have no row"):
        seal.write_rows(tmp_path, added, item_ids=NOW)
    with pytest.raises(ValueError, match="the seal does not hold"):
        replace(kept, vectors=-kept.vectors).carry_over(added.checkpoint)
    assert proved(tmp_path, *inputs)[1] == {"checkpoint": earlier.checkpoint}

    seal.write_rows(tmp_path, [added, kept.carry_over(added.checkpoint)], item_ids=NOW)
    content = digest(np.concatenate([added.ids, kept.ids]), np.concatenate([added.vectors, kept.vectors]))
    assert proved(tmp_path, *inputs) == (content, {"checkpoint": added.checkpoint})


def edited(**fields):
    return lambda path: path.write_text(json.dumps(json.loads(path.read_text()) | fields))


DAMAGE = {
    "no seal": ("seal.json", lambda path: path.unlink(), "seal.json is missing"),
    "no tags": ("tags.npy", lambda path: path.unlink(), "tags.npy is missing"),
    "empty seal": ("seal.json", lambda path: path.write_text(""), "is damaged"),
    "link to nothing": ("seal.json", lambda path: (path.unlink(), path.symlink_to("gone")), "seal.json"),
    "few tags": ("tags.npy", lambda path: np.save(path, np.load(path)[1:]), "1599 tags"),
    "float tags": ("tags.npy", lambda path: np.save(path, np.load(path) / 1), "64-bit integer"),
    "no checkpoint": ("seal.json", edited(checkpoint=None), "hex digits"),
    "no digest": ("seal.json", edited(ids_digest=None), "other items"),
    "later format": ("seal.json", edited(format=2), "format version 2"),
}


@pytest.mark.parametrize("name", DAMAGE)
def test_a_damaged_seal_is_not_taken_for_none(tmp_path, name):
    ending, damage, cause = DAMAGE[name]
    inputs = write_items(tmp_path, MODEL, NOW)
    damage(tmp_path / f"item_vectors.{ending}")
    assert cause in refusal(tmp_path, *inputs)


def test_a_seal_may_be_saved_as_other_systems_save_text(tmp_path):
    inputs = run_job(tmp_path / "items", MODEL, NOW)
    path = inputs[1] / "_seal.json"
    path.write_text(json.dumps(json.loads(path.read_text()), indent=2), "utf-8-sig", newline="\r\n")
    assert proved(tmp_path, *inputs)[1] == {"checkpoint": seal.read_rows(inputs[1]).checkpoint}


def test_parts_of_which_only_some_have_tags(tmp_path):
    inputs = run_job(tmp_path / "items", MODEL, NOW)
    part = inputs[1] / PART.format(0)
    pq.write_table(pq.read_table(part).drop_columns("genpin_tag"), part)
    assert part.name in broken(tmp_path, *inputs)
    (inputs[1] / "_seal.json").unlink()
    assert "_seal.json is missing" in broken(tmp_path, *inputs)


def test_sealed_vectors_in_csv_are_refused_for_their_format(tmp_path):
    inputs = write_items(tmp_path, MODEL, NOW)
    (tmp_path / "item_vectors.tags.npy").unlink()
    np.savetxt(tmp_path / "item_vectors.csv", np.load(inputs[1]), delimiter=",")
    said = refusal(tmp_path, "--vectors", tmp_path / "item_vectors.csv", *inputs[2:])
    assert "item_vectors.csv" in said and "seal" not in said.replace(str(tmp_path), "")
