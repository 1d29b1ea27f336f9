# B3435: A long change from Python waited for each message

**Found by** timing each interface, before the release of 0.8.0.

**How it shows.** `Writer.set_attributes` took 41 s for two columns of 300,000 items, where `items set` took 7.

**Cause.** Each of its five messages waited out a fence before the next was sent.

**Fix.** Four go at once, unless an id is repeated, whose last value must win. We did not try more: the replicas must read them all within one fence's 20 s, and a controller has 96 MiB for waiting calls. `tests/test_python_writer.py` has it, and [the figures](../feature-costs.md) are in the journal.
