# B24: `write_export` never synced

**Found by** a model reviewing the project's dependencies.

**How it showed.** After a power cut, the export stood under its name with seven empty files.

**Cause.** ext4 stores a rename before the data of the files.

**Fix.** Each file and the directory are synced before the rename, and every directory that gained an entry after it.

**Test.** `test_an_export_is_on_the_disk_before_it_takes_its_name` in `tests/test_python_export.py`, which failed
before.

**Cost.** The call waits for the disk.
