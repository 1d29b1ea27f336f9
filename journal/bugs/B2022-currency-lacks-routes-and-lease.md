# B2022: `get_many` went by a route's old shares, and past a region's lease

**Found by** a model testing the clients.

**How it showed.** 3 s after `route set feed default=100` returned, 93 of 296 answers came from the other arm. 2.5 s after a lease had ended, 256 answers were handed over as current.

**Cause.** `Currency` told nothing of routes, nor of a canary's opening, and `current_ms` went by the permit alone.

**Fix.** It has `routes_version` and `canary`, and `current_ms` ends with the lease. A request keeps the model that it was first given, so if the routes change while it waits, it is current only until its deadline. The client no longer rounds `current_ms` up to a second.

**Test.** `tests/test_currency.py`, and `test_an_answer_is_kept_no_longer_than_its_gateway_allows`.
