# B47: under `--mean-recall` one request got different answers

**Found by** a model testing the request path.

**How it showed.** With uneven coordinates, most answers differed when asked twice, and a short one was not the head of
the long one.

**Cause.** The 8-bit test may lose an item there, and it followed the threshold as that rose with the hits, which depend
on the batch and the threads.

**Fix.** An item must pass the lossy test at the first threshold, and only the hard bound at the risen one.

**Test.** `Search.WhatAMeanRecallLosesDoesNotDependOnTheBatch`, in which 173 of 300 answers differed before.

**Cost.** Under `--mean-recall`, a few more items are scored exactly once a threshold has risen.
