# B805: the Python client sent each byte of `bytes` as an id

**Found by** a model trying what users of caches pass on.

**How it showed**. `Request(b"1012,1034,1049")` was answered for another history. As `exclude_item_ids`, all three items were served.

**Cause**. Python yields the bytes of a buffer as integers.

**Fix**. Any buffer of single bytes is refused as ids, weights or a feature, unless it states its type as NumPy's arrays do. A list of types would have missed
`mmap` and Arrow's buffers. Other values that yield something else than they seem to are refused too: a table, and a mapping as weights or as a feature. So is a set of weights.

**Test**. `test_a_value_that_cannot_be_sent_as_it_is_refuses_its_request_alone`.

**Cost**. None.
