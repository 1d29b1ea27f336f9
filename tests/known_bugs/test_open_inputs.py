"""Files whose meaning cannot be told from their bytes."""

import numpy as np
import pyarrow as pa
from open_bug import shows
from pyarrow import feather
from test_input_attributes import IDS, build, stored


@shows("B2051: Feather has no checksum")
def test_a_changed_byte_in_feather_is_noticed(tmp_path):
    path, ages = tmp_path / "ages", np.array([6, 18, 6, 6])
    feather.write_feather(pa.table({"item_id": IDS, "age": ages}), path, compression="uncompressed")
    path.write_bytes(path.read_bytes().replace(ages.tobytes(), (ages % 16).tobytes()))
    assert build(tmp_path, path).returncode == 1


@shows("B1601: only a name such as creator_id tells integers that pandas saved as floats")
def test_integers_with_gaps_are_integers_under_any_name(tmp_path):
    table = pa.table({"item_id": IDS, "creator": [5.0, None, 6.0, 5.0]})
    assert stored(tmp_path, build(tmp_path, table))["creator"][0] == "INT64"


@shows("B2433: only a column's name tells a spreadsheet's dates from counts")
def test_serial_dates_are_refused_under_any_name(tmp_path):
    (tmp_path / "a.csv").write_text("item_id,premiere\n0,47484\n77,43831\n")
    assert build(tmp_path, tmp_path / "a.csv").returncode == 1


@shows("B2514: codes such as {A-1} have the same form")
def test_lists_as_text_are_refused_though_each_has_one_bare_member(tmp_path):
    table = pa.table({"item_id": IDS, "blocked_in": ["{DE}", "{FR}", None, "{DE}"]})
    assert build(tmp_path, table).returncode == 1
