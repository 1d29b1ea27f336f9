# B50: the recall bound did not hold for pages under 200

**Found by** a model reading the project's records.

**How it showed.** For a client that pages ten at a time the proof gave 6.1e-6, and the promise had been narrowed to
`count` from 200 up. No miss was ever seen.

**Cause.** The chances of a look allowed for 11 lost items in 200. One lost item puts a page of 19 under the floor.

**Fix.** They allow for that: 3.6e-9 in place of 2e-8 for a first round, and 1.1e-12 in place of 1.1e-11 otherwise. The
promise is for every `count` again.

**Test.** `SearchTest.TheBarsKeepOneInAMillionForAnyExclusions`, now for a page of 19. It failed with the old chances.

**Cost.** The bars are a little looser, so the scan costs more; see the [index](README.md#what-the-fixes-of-050-cost).

**What failed.** Looser bars for short pages alone would be free for everyone else, but a short answer would then no
longer be the head of the long one for certain.
