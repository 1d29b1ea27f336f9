# B282: two generations that share a file wrote into one download

**Found by** a model reading the code.

**How it showed.** The second fetch went on writing into the file that the first had finished and verified. With bad bytes from its source
it damaged that file, and otherwise it failed at the rename.

**Cause.** Each fetch kept its own descriptor and offset for `DIGEST.part`.

**Fix.** Before it writes, a fetch checks that the partial file is as it left it. If not, it takes the finished file, or resumes from the
new end.

**Test.** `FetchTest.TwoFetchesOfOneFileReadItOnce`, which failed before.

**Cost.** None.
