# B3340: JSON refuses the largest request with sources

**Found by** a model that read the test of the limit on a body's objects, before the release of 0.8.0.

**How it shows.** A request has 4,090 features, an `either` of 255 branches, a cap and 8 sources, all within the limits. Over JSON it gets code 3, `it has over 4096 features or 256 conditions`. With 4,089 features it is answered.

**Cause.** `kMaxObjects` in `json_call.cc` counted features, conditions and branches, but no other object that a request may have, such as a source.

**Fix.** The most is now derived from each limit that allows an object: sources, query vectors and boosts too. `tests/test_boosts.py` sends a legal request that is at all of them.
