# B3435: A long change from Python waited for each message

**Found by** timing each interface, before the release of 0.8.0.

**How it shows.** `Writer.set_attributes` took 41 s for two columns of 300,000 items, where `items set` took 7.

**Cause.** Each of its five messages waited out a fence before the next was sent.

**Fix.** Four go at once, unless an id is repeated, whose last value must win. We did not try more: the replicas must read them all within one fence's 20 s, and a controller has 96 MiB for waiting calls. `tests/test_python_writer.py` has it, and [the figures](../feature-costs.md) are in the journal.

**The faults of [B3432's fix](B3432-a-long-takedown-waited-for-each-message.md)** were here too: a refusal hid another message's unknown outcome, and a long change failed once the main thread had returned. Nor did a refusal say that other messages had been written.
Takedowns, changes and additions now share the code that sends their messages and words the error. B3432's two tests cover changes too, and `test_a_change_that_is_refused_in_part_says_so` failed before.
