# B523: unwritten rows passed if their filler was not normal noise, fixed in part (open)

**Found by** a model testing the clients and connectors.

**How it showed**. The last 15% of a first generation's rows, all well watched, were one constant, the last written row, or uniform in [0, 0.1). All went live.

**Cause**. The check of [B31](B031-unwritten-rows-not-zeros.md) excuses a stretch whose rows are akin, as trained ones are. Copies of one row are the most akin of all.

**Fix**. The longest stretch of watched items with one vector is judged whatever its kinship. It must still be one that the tower knows, and whose rows show none of that.

**Test**. `test_other_filler_holds_a_first_generation`, whose first two cases failed before.

**Cost**. A catalog is held if a stretch of 30 watched items that the tower tells apart has one vector on purpose.

**What failed**. Counting equal rows as no more akin than random ones held the constant, but not the repeated row of the real model.

Noise of one sign still passes, and its case is an expected failure. Taking the stretch's mean away would show it, but trained rows may
also share little but a direction. That was not tried, as the figures for sound models would have to be measured again.
