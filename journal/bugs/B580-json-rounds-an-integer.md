# B580: JSON rounded an integer that was written as a float

**Found by** a model reading the project's records.

**How it showed.** The id `9007199254740993.0`, or the same with an exponent or in quotes, was read as 9007199254740992, in a history, an exclusion list or an
integer feature. An odd `tag` or `min_generation` between 2^53 and 2^54 was rounded too.

**Cause.** Protobuf reads such a number through a double, and takes it up to and including 2^53, or 2^54 if it is unsigned. Only request files had a check, and only for `item_ids`.

**Fix.** `ReadJson` looks for 64-bit integers in that range in what it has parsed. If there is one, it refuses a text that has it as a float. That covers the
HTTP port, `query --features` and request files, whose own check is gone.

**Test.** `ReadJson.RefusesAnIntegerThatADoubleMayHaveRounded`, which failed before, and `ReadJson.TakesExactIntegersBesideLargeFloats`.

**Cost.** One more walk over a request's integers. A body is also refused if a float field has the very value of such an integer beside it.
