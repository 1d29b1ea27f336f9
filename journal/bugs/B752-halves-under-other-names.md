# B752: halves of two exports still built as one index under other names

**Found by** a model testing the fixes of takedowns and Parquet folders.

**How it showed**. Parts 0 and 1 of one day and 2 and 3 of another built with exit 0, named like `part-20270107-00000-of-00004` or `items-00000-of-00004-20270107`.

**Cause**. The fix of [B661](B661-halves-of-two-exports.md) took a number of any length after `part` for a worker's, and ignored what follows `-of-N`.

**Fix**. A number of six digits or more names an export, and so does a date or a run after `-of-N`. A part's own hash there still passes.

**Test**. `test_an_export_may_be_named_after_the_count`, and two new cases of `test_the_halves_of_two_exports_do_not_make_a_whole`, failed before.

**Cost**. Workers that share a series under such long numbers need `_ALL_PARTS`, and so does one export whose parts have different dates.

**What failed**. Other labels, such as `-v7` after `-of-N` or `part-0107` before it, cannot be told from a part's own or a worker's.

**In 0.6.0.** A [seal](../seals.md) refuses parts of another checkpoint under any name: `test_parts_of_an_earlier_checkpoint`. The rules above are gone.
