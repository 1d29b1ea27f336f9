# B3432: A long takedown from Python waited for each message, and could say that nothing was changed

**Found by** timing each interface, before the release of 0.8.0.

**How it shows.** `Writer.take_down` took 37 s for 2M ids, where the command took 10. If the list then became full, it raised `nothing was changed`, although 500,000 ids had been taken down.

**Cause.** It sent its messages one after another, and raised the refusal of one as that of the call.

**Fix.** The messages go together and share their wait. A refusal says how many ids were taken down. `tests/test_python_writer.py` has both.
