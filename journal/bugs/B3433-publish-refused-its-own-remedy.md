# B3433: `publish` refused the `--schema` that it had asked for

**Found by** following the manual, before the release of 0.8.0.

**How it shows.** `publish EXPORT_DIR --schema label=text` failed with `--schema requires --attributes`, although the export had `attributes.parquet`.

**Cause.** The flag was shared with commands whose only attributes are those of `--attributes`.

**Fix.** In `publish` it needs an export that has attributes. `tests/test_publish_directory.py` follows the advice of a refusal.
