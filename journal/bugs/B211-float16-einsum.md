# B211: the mend around Einsum rounded a float16 tower

**Found by** a model testing the clients and towers.

**How it showed.** 10 of 300 vectors were over 0.001 from the runtime's own.

**Cause.** The runtime computes float16 in float32 from end to end, but our operators take float16, so it rounded before and after them.

**Fix.** A float16 `Einsum` is mended in float32, between casts that the runtime cancels against its own. It does so only by their names.

**Test.** `TowerFiles.AnEinsumRoundsNothingToFloat16`, which fails without the fix.

**Cost.** Known answers from earlier releases have the rounding. So for such a manifest with an `Einsum` they need only agree within 0.02.

**What failed.** With only the last cast so named, 16 of 300 vectors were still off: the runtime also drops the graph's own cast to float16,
but only before casts of its own.
