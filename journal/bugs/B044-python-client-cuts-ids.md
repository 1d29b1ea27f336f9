# B44: the Python client cut a NumPy array of ids in silence

**Found by** a model testing the clients.

**How it showed.** With protobuf 4 or 5, an array with a float or an id from 2^63 was cut at that value. The answer was
for another history, and held excluded items.

**Cause.** The arrays went straight to protobuf, whose old releases lose a conversion error while they iterate. The
tests ran only on protobuf 6, which raises.

**Fix.** Every list becomes a plain list first. Ids must be integers, and one from 2^63 gets the negative value with the
same bits, as in the index. Anything else refuses that request alone, with a message that quotes no value. `./dev test`
runs the client's tests on the oldest protobuf and grpcio as well.

**Test.** `test_unsigned_ids_arrive_as_the_index_has_them` and
`test_a_value_that_cannot_be_sent_as_it_is_refuses_its_request_alone` in `tests/test_python_client.py`. Both failed
before, on protobuf 4.25.

**Cost.** A bad value now raises `Refused`, where protobuf 6 raised `TypeError` or `ValueError`.
