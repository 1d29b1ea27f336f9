# B208: an int8 tower dequantised its whole table for every request

**Found by** a model testing the clients and towers.

**How it showed.** 45 ms a request with 500,000 rows, against 44 us in the runtime alone.

**Cause.** The runtime looks rows up before it dequantises them only where the types on both sides agree, and the option of
[B207](B207-int8-not-loaded.md) changed one side.

**Fix.** A `Gather` of a dequantised weight is rewritten to gather first. That needs one scale, or scales along another axis than the rows.
The table is then also held only once.

**Test.** `TowerFiles.AnInt8TableIsOnlyLookedUp`, which failed before.

**Cost.** None. A table with a scale for each row or block is still dequantised whole, as in the runtime alone.
