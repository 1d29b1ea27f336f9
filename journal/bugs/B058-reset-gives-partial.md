# B58: a reset connection gave a partial answer at once

**Found by** a model testing the request path.

**How it showed.** With the connections to all copies reset, as by a firewall, the answer lacked the shard after 3 ms of
its second.

**Cause.** A link dialled again only at its next upkeep, and a round had no hope in a link that had failed once.

**Fix.** A connection that had answered is dialled again at once, at most once in 100 ms. A round waits for that, and
asks the copy a second time, but no third.

**Test.** `ScatterTest.ACopyWhoseConnectionIsResetIsDialledAndAskedAgain`, which failed before.

**Cost.** A frame that breaks a replica's connection reaches it twice.
