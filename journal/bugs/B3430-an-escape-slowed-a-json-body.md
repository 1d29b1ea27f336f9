# B3430: One escape made a JSON body several times as costly

**Found by** timing each interface, before the release of 0.8.0.

**How it shows.** A request with 10,000 seen ids cost a gateway 6 ms in place of 2 if one of its strings had an accent. Python's `json.dumps` writes that as an escape.

**Cause.** The plain reader gave up at any escape, and at any unknown key of a file of requests. Protobuf's slower parser then read the whole body again.

**Fix.** It joins the parts of such a string, and skips unknown keys where they are allowed. `plain_read_test.cc` still compares it with protobuf. [The figures](../feature-costs.md).
