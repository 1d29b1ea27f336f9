# B214: `query` read a null feature as 0, and `--count 010` as 8

**Found by** a model testing the clients.

**How it showed.** It answered for a request that the gateway's JSON would refuse.

**Cause.** `--features` went through the lenient reader for our own files.

**Fix.** It goes through the gateway's reader. Integers in all flags are decimal (B42).

**Test.** `test_query_passes_on_its_flags_and_explains_failures` in `tests/test_api.py`, which failed before.

**Cost.** None.
