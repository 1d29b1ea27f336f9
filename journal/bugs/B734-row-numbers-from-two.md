# B734: row numbers were taken down if they counted the header

**Found by** a model testing the fixes of towers and clients.

**How it showed**. Under `Item ID,Video #` or `Item ID,Video to remove`, the row numbers 2, 3, 4 were taken down, with exit 0.

**Cause**. The check of [B551](B551-row-numbers-under-an-items-name.md) let rows begin at 1 at the latest, and knew a rival column only if its name ended in a word for items.

**First fix**. Row numbers may begin as late as the line of the first row, and the word may stand anywhere in the rival's name.

**What failed**. `Item ID,What` over 14 and 15 still takes those down. It reads just like `item_id,views` over two neighbouring ids, which must pass.

**Fix**. Both readings are now refused, by [one rule](../input-files.md#one-rule-in-place-of-the-guesses) for all text that is passed over.

**Test**. `ParseIdList.AndAColumnBesideIdsOfAnotherName`.
