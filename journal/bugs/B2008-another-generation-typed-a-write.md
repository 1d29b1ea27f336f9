# B2008: a held generation, or another model, decided the type of a confirmed write

**Found by** three models, testing the item log, the exports and the clients.

**How it showed.** An export had `rating` as text, and was held. `items set` then stored the hash of "12", and the serving generation dropped those items from every filter on `rating`.
A held column of floats likewise rounded a 64-bit creator.

**Cause.** Writes took each attribute's type from the first kept generation, which is `default`'s staged one, and converted values before the log had them.

**Fix.** `WriteSchema` resolves every write, for the commands and the service. The service logs values with the type that they came with, and each replica converts them.
Files are read by each serving model's types, and refused if no one value suits all that can read them. A column that no serving generation can hold is refused, whatever else is kept.
So a hold for lost values can no longer be ended by writing the staged type: that hid the items from the serving generation. Clearing the values still ends it, as does an export with a later position.

Three neighbours were mended with it:

- The hold looked at the log once, assuming that later writes had the staged types. It now follows the log.
- A repeated addition ended that hold, though replicas keep the first value.
- Replicas converted between integers and floats above 2^53 in silence. Such a value now counts as one that the type cannot hold.

**Tests.** `write_schema_test.cc` checks for random schemas that no other generation changes what a serving one gets. Also `tests/test_attribute_types.py` and `ALaterWriteMayLoseAValueAndOnlyAChangeMendsIt`.

**Cost.** A file is read once for each distinct schema among the serving models. No format changed. Values that 0.6.0 stored as hashes cannot be told back, and must be set again.
