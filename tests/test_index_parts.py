"""The flags of `index build` that keep recent items and an attribute's values apart."""

import re

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import parquet

from harness.export import partition_flags
from harness.program import genpin

ITEMS = 300_000


@pytest.fixture(scope="module")
def build(tmp_path_factory):
    directory, ids = tmp_path_factory.mktemp("parts"), np.arange(ITEMS)
    np.save(directory / "ids.npy", ids)
    np.save(directory / "vectors.npy", np.random.default_rng(1).standard_normal((ITEMS, 4), np.float32))
    columns = {"item_id": ids, "serial": ids, "language": np.array(["en", "de", "fr"])[ids % 3]}
    parquet.write_table(
        pa.table(columns | {"quality": ids % 2 / 2, "t": 1.8e9 - ids}), directory / "a.parquet"
    )
    files = [
        "--vectors",
        directory / "vectors.npy",
        "--ids",
        directory / "ids.npy",
        "--out",
        directory / "index",
    ]
    files += ["--attributes", directory / "a.parquet", "--training-run", "run", "--shards", 2]
    return lambda *flags: genpin("index", "build", *files, *flags, check=False)


def test_the_build_says_which_items_lie_apart(build):
    said = build(*partition_flags("language")).stderr
    assert "in 3 parts by language" in said
    assert int(re.search(r"The (\d+) most recent items by t ", said)[1]) == pytest.approx(ITEMS / 32, rel=0.2)
    assert "most recent items by serial" in build("--recent-by", "serial").stderr
    assert "most recent" not in build("--recent-by", "").stderr


def test_an_attribute_that_splits_nothing_gets_a_note_and_an_index(build):
    result = build("--partition-by", "serial", "--recent-by", "quality")
    assert result.returncode == 0
    assert "--partition-by changes nothing" in result.stderr
    assert "--recent-by changes nothing" in result.stderr


@pytest.mark.parametrize(
    ("flag", "attribute", "why"),
    [
        ("--partition-by", "lang", "no attribute lang, only language, quality, serial, t"),
        ("--partition-by", "quality", "quality is a float"),
        ("--recent-by", "language", "language is a string"),
    ],
)
def test_an_attribute_that_makes_no_sense_is_refused(build, flag, attribute, why):
    result = build(flag, attribute)
    assert result.returncode != 0
    assert flag in result.stderr
    assert why in result.stderr
