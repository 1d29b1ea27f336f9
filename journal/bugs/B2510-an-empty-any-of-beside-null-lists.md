# B2510: an empty `any_of` passed everything if the unused lists were null

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** A condition from `dataclasses.asdict` had `"any_of_ints": []`, `"none_of_ints": [7]` and nulls. A user who follows nobody got 200 videos.

**Cause.** The fix of B2501 counted nulls as lists, so the condition looked like that of a printer which writes all four lists.

**Fix.** Only arrays count again. A printer that writes null for an unused list means an empty one.

**Test.** New cases of `RefusesAConditionThatWouldArriveAsAnother`, which failed before.

**Cost.** None.
