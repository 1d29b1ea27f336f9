# B2405: `return_item_vectors` with a small `count` was priced far too low

**Found by** a model reading the fix of B2060.

**How it showed.** By reading: at 8,192 dimensions, 14 liked videos and a `count` of 1 could bring 92 MB from a replica, for the price of one vector.

**Cause.** No search is for fewer than 200 items, and replicas send a vector with each hit. The price went by `count`, and so did the choice to look the vectors up afterwards.

**Fix.** Both count at least 200.

**Test.** `Ticket.AFewItemVectorsCostWhatTheLeastSearchBrings` failed without the fix. So does `test_one_item_vector_of_many_queries_keeps_a_gateway_within_its_limit`, by the bytes that the replica sends. The peak of memory alone did not show it.

**Cost.** With wide vectors they wait behind ordinary requests, as those for 200 do.
