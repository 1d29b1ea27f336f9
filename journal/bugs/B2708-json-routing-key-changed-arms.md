# B2708: JSON read a routing key that was text as base64

**Found by** a model using the manual as a newcomer would.

**How it showed.** `user-17` had one arm in `query` and the Python client, and another in JSON and `explain`.

**Cause.** The field is bytes, and protobuf's parser decodes almost any text.

**Fix.** `routing_id` takes text, and JSON refuses a `routing_key` that is not standard base64 with padding. See [declared-inputs.md](../declared-inputs.md#routing-keys).

**Test.** `RefusesAnyOtherRoutingKey` and `test_a_routing_id_is_the_same_key_by_every_way`.

**Cost.** Callers with URL-safe or unpadded base64 must change. Text that is base64 by chance still passes.
