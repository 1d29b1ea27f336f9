# B2040: an empty `any_of` beside another test passed everything, fixed in part (open)

**Found by** models testing the clients and the search.

**How it showed.** `{"any_of_ints": [], "none_of_ints": [5]}` gave 200 videos over HTTP and from `query`, also past `--require-filter`.

**Cause.** A message cannot tell an empty list from none, and the JSON readers forgot which they had seen.

**Fix.** `io/json/conditions.cc` refuses it for both readers. A condition with all four lists written out passes, since a printer that writes every field means nothing by an empty one. gRPC's wire has no trace of an empty list, so there `any_of` needs a condition of its own, which is refused if it tests nothing.

**Test.** `RefusesAConditionThatWouldArriveAsAnother`, and `tests/test_awkward_values.py`.

**Cost.** JSON that needs protobuf's parser is parsed once more.
