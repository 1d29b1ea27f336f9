"""Files whose meaning cannot be told from their bytes."""

import numpy as np
import pyarrow as pa
from open_bug import shows
from pyarrow import feather
from test_input_attributes import IDS, build


@shows("B2051: Feather has no checksum")
def test_a_changed_byte_in_feather_is_noticed(tmp_path):
    path, ages = tmp_path / "ages", np.array([6, 18, 6, 6])
    feather.write_feather(pa.table({"item_id": IDS, "age": ages}), path, compression="uncompressed")
    path.write_bytes(path.read_bytes().replace(ages.tobytes(), (ages % 16).tobytes()))
    assert build(tmp_path, path).returncode == 1
