# B2021: `get_many` handed over a retired generation, for which another model had vouched

**Found by** a model testing the clients.

**How it showed.** A batch job asked a 95/5 route while `publish --model wide` returned. 2,177 of its 115,968 answers were of the retired generation, 3.4 s later. With two regions, 256 of 257 held a video that both had taken down.

**Cause.** The newest answer vouched for each older one whose generation and takedown version were not lower. Those numbers mean nothing across models or clusters.

**Fix.** An answer has a *basis*: its cluster, model, generation, canary, version of the routes and version of the takedowns. It vouches only for answers with the same basis, and each basis gets a witness of its own. Nothing is compared by order any more. `get` and the C++ client keep no answer past its deadline, so they had no such rule.

**Test.** `test_no_answer_of_a_list_has_a_retired_basis`, for both Python clients.

**Cost.** One more request for each basis that grows old. Gateways of 0.6.0 tell no routes or canary, so in an upgrade a long list may be asked for again.
