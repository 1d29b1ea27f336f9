# B441: joined takedown files fused two ids at a byte-order mark

**Found by** a model testing the operator's tools.

**How it showed**. `cat a.txt b.txt`, of files with a mark and no last newline, took down 50025003 in place of 5002 and 5003, with exit 0.

**Cause**. Marks in mid-file were deleted, although one shows the joint.

**Fix**. A mark in mid-line before a number refuses the file. Taking it for a line break would split an id into which it was pasted.

**Test**. `ReadText.NeverJoinsTwoRowsAtAByteOrderMark`.

**Cost**. Such files must be joined with a newline.
