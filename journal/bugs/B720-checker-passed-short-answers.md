# B720: the checker passed a short answer that was under the recall floor

**Found by** a model reading the checker.

**How it showed.** An answer for a `count` of 1 that lacked the best item passed, if 20 right ones stood beside it.

**Cause.** [B50](B050-bound-for-short-pages.md) extended the promise to every `count`, and the checker still held those under 200 only to a mean.

**Fix.** It holds each answer to the floor. The README and the table of promises no longer speak of 200 alone.

**Test.** `test_each_short_answer_is_held_to_the_floor_too`, all four cases of which failed before. It replaces the test of the mean.

**Cost.** None.
