# B2290: the C++ client went back to a gateway that had left the name

**Found by** a model testing the clients.

**How it showed.** A name was moved to another region, whose gateways later restarted in turn. 163 of 776 answers then came from the first region, with an old generation and a video that was taken down.

**Cause.** The link that dials the name itself kept its first connection for good, and is chosen when all addresses have failed.

**Fix.** It uses a connection for 5 s, the time between look-ups, and then dials the name again. Python's went idle already.

**Test.** `ALinkByNameLooksItUpAgain`.
