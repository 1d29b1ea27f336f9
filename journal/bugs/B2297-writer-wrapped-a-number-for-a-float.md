# B2297: the writer stored an integer from 2^63 as a negative float

**Found by** a model testing the clients.

**How it showed.** `2**64 - 1` for a float attribute became -1, and the video passed its embargo. Likewise a float32's 123456789 became the creator 123456792.

**Cause.** The writer does not know an attribute's type, and the service did not know that a value had wrapped, or had been narrow.

**Fix.** Such a value is sent with `fixed_type`, and the service refuses to convert it, as a file's reader does. Refusing it in the writer would have refused unsigned ids and large float32 counts.

**Test.** `tests/test_awkward_values.py`.
