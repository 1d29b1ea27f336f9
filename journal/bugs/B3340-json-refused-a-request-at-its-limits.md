# B3340: JSON refused a request that was at its limits

Before it parses a body, the JSON port counts its objects, since each takes memory. The most was 4,096 features, 256 conditions with their branches, and three more. That left out `query_vectors`, and then sources, so a legal request with all of them was refused
as having too many features or conditions. gRPC took the same request. The independent record found it by sending requests at every limit.

The most is now derived from each limit that allows an object, with boosts. `tests/test_boosts.py` sends a request that is at all of them.
