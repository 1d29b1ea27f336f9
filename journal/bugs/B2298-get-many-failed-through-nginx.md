# B2298: through nginx, `get_many` lost most requests that had a `SeenFilter`

**Found by** a model testing the clients.

**How it showed.** Most of 768 requests ended as `INTERNAL` or `UNKNOWN`.

**Cause.** A stream carried 256 requests of any size, 6.7 MB here. nginx ends one at 1 MiB, and each end spent one of the three tries.

**Fix.** A group also ends at 1 MB.

**Test.** `test_a_stream_stays_within_what_proxies_take`.
