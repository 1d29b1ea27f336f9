# B123: `write_export` failed beside a `tower.data`

**Found by** a model testing `publish`.

**How it showed.** `FileExistsError`, if the working directory had a file of that name.

**Cause.** `onnx.save` looks for the external file in the working directory, though it writes it beside the model.

**Fix.** The weights are marked as external one by one, subgraphs included.

**Test.** `test_a_tower_data_in_the_working_directory_is_no_obstacle` in `tests/test_python_export.py`, which failed
before.

**Cost.** None.
