# B234: `publish --json` printed nothing if the export was absent

**Found by** a model testing the operator's tools.

**How it showed**. It exited with 105 and no object.

**Cause**. The argument parser checked the paths, before the report existed.

**Fix**. The command checks them, and reports `refused`.

**Test**. `test_an_absent_export_is_reported_as_json`, which failed before.

**Cost**. The exit code is now 1.
