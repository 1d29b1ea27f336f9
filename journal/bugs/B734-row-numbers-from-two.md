# B734: row numbers were taken down if they counted the header, fixed in part (open)

**Found by** a model testing the fixes of towers and clients.

**How it showed**. Under `Item ID,Video #` or `Item ID,Video to remove`, the row numbers 2, 3, 4 were taken down, with exit 0.

**Cause**. The check of [B551](B551-row-numbers-under-an-items-name.md) let rows begin at 1 at the latest, and knew a rival column only if its name ended in a word for items.

**Fix**. Row numbers may begin as late as the line of the first row, and the word may stand anywhere in the rival's name.

**Test**. `RowNumbersMayCountTheHeaderOrStandBesideAnyNameForItems` failed before. `LaterRowNumbersStillPassForTheIdsThatTheirHeaderNames` is an expected failure.

**Cost**. Real ids 2, 3, 4 beside a numeric column need `--id-column`, and so do neighbouring ids beside one such as `video_views`.

**What failed**. `Item ID,What` over 14 and 15 still takes those down. It reads just like `item_id,views` over two neighbouring ids, which must pass.
