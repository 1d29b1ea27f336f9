# B3432: A long takedown from Python waited for each message, and could say that nothing was changed

**Found by** timing each interface, before the release of 0.8.0.

**How it shows.** `Writer.take_down` took 37 s for 2M ids, where the command took 10. If the list then became full, it raised `nothing was changed`, although 500,000 ids had been taken down.

**Cause.** It sent its messages one after another, and raised the refusal of one as that of the call.

**Fix.** The messages go together and share their wait. A refusal says how many ids were taken down. `tests/test_python_writer.py` has both.

**Two faults of that fix,** which a second reader reproduced:

- One message was refused as full, while another committed and timed out at its fence. Only the first refusal was raised, so the error again said `nothing was changed`. Now a message whose outcome is unknown decides the code, and the error says so. `test_a_refusal_does_not_hide_a_message_whose_outcome_is_unknown` failed before.
- The messages went through a `ThreadPoolExecutor`, which takes no work once the main thread has returned. Now each has a plain thread. gRPC's futures would have needed the retries written anew, as callbacks. `test_long_writes_go_on_after_the_main_thread_has_returned` failed before.

A message's outcome is still that of its last attempt, though an earlier one may have been cut off on its way.
