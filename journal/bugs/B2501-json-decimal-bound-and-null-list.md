# B2501: JSON rounded a bound that ends in `.0`, and dropped an `any_of` that is null

**Found by** a model reading the code.

**How it showed.** Both readers accepted `"min": 1880000000000000100.0`, and `"anyOfInts": null` beside another test. Go writes an empty list so.

**Cause.** The fixes of B2040 and B2041 looked only at integers and at lists.

**Fix.** Such a bound is judged as the whole number that it is. One with an exponent still passes, since that is how a double is printed.
A null counts as an empty list. Other printers write it for each unused test, so it passes in a condition that has a null bound or writes four tests. There the two meanings have the same bytes.

**Test.** New cases of `RefusesAConditionThatWouldArriveAsAnother`, which failed before.

**Cost.** A request with either form goes to protobuf's slower parser, and what goes there is copied once more.
