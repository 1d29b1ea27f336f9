# B2501: JSON rounded a bound that ends in `.0`, and dropped an `any_of` that is null

**Found by** a model reading the code.

**How it showed.** Both readers accepted `"min": 1880000000000000100.0`, and `"anyOfInts": null` beside another test. Go writes an empty list so.

**Cause.** The fixes of B2040 and B2041 looked only at integers and at lists.

**First fix.** Such a bound was judged as the whole number that it is, and a null counted as an empty list. A bound with an exponent was still rounded. A null passed in a condition that had a null bound or wrote four tests, since some printers write every unused field.

**Fix.** An int64 attribute refuses every double from 2^53 on but for its two ends, and `min_int` and `max_int` are exact. An `any_of` that is empty or null is refused, however the rest is written. See [declared-inputs.md](../declared-inputs.md#bounds).

**Test.** `test_json_that_could_mean_another_condition_is_refused`, `RefusesAConditionThatWouldArriveAsAnother` and `AnIntegerBoundPartsValuesExactlyWhereItSays`.

**Cost.** Printers must leave out unused fields. A gRPC caller that bounds nanoseconds with a double must send the integer.
