# B2449: unit tests starved the cluster tests beside them

**Found by** a model running the tests.

**How it showed.** In three full runs, different cluster tests missed deadlines, at load averages of 100 to 340.

**Cause.** The unit tests ran beside them, plainly and under two sanitizers at once. The new simulations use every core, and one of them took 29 minutes of CPU under AddressSanitizer.

**Fix.** Those stages now follow the cluster tests, one at a time, and fewer cluster tests run at once. No test has changed.

**Test.** The whole run.

**Cost.** It takes longer.
