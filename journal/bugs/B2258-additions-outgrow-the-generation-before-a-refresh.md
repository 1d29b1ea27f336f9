# B2258: additions can outgrow the generation from before a refresh (open)

**Found by** a model testing the fixes of memory.

**How it showed.** A replica of 400 MiB took 108,000 additions, a refresh that dropped them, and 108,000 more. The rollback then waited for memory, and said so.

**Cause.** A generation has every addition to its run since its own position. The leader prices only the loaded generation of a run, or else its newest.

**Fix.** None yet. Pricing every rollback target would keep a refresh from making room until the earlier generations were forgotten. More memory lets the rollback go on.

**Test.** `test_a_rollback_past_a_refresh_fits_what_was_accepted` is expected to fail.
