# B2501: JSON rounded a bound that ends in `.0`, and dropped an `any_of` that is null, fixed in part (open)

**Found by** a model reading the code.

**How it showed.** Both readers accepted `"min": 1880000000000000100.0`, and `"anyOfInts": null` beside another test. Go writes an empty list so.

**Cause.** The fixes of B2040 and B2041 looked only at integers and at lists.

**Fix.** Such a bound is judged as the whole number that it is. A null counts as an empty list.

**What remains.** A bound with an exponent is still rounded, since that is how a double is printed.
Some printers write null for each unused test, so it passes in a condition that has a null bound or writes four tests. So does an empty `any_of` if all four lists are written, as in B2040.
In each case the two meanings have the same bytes, so a refusal would stop sound callers.

**Test.** New cases of `RefusesAConditionThatWouldArriveAsAnother`, which failed before. `test_json_that_could_mean_another_condition_is_refused` shows the rest.

**Cost.** A request with either form goes to protobuf's slower parser, and what goes there is copied once more.
