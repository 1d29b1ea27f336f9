# B2040: an empty `any_of` beside another test passed everything, fixed for JSON (a limit of gRPC)

**Found by** models testing the clients and the search.

**How it showed.** `{"any_of_ints": [], "none_of_ints": [5]}` gave 200 videos over HTTP and from `query`, also past `--require-filter`.

**Cause.** A message cannot tell an empty list from none, and the JSON readers forgot which they had seen.

**Fix.** `io/json/ambiguities.cc` refuses it for both readers. At first a condition with all four lists written out passed, since a printer that writes every field means nothing by an empty one. But such a printer writes a user who follows nobody in the same way, so that is refused too (B2501). gRPC's wire has no trace of an empty list, so there `any_of` needs a condition of its own, which is refused if it tests nothing.

**Test.** `RefusesAConditionThatWouldArriveAsAnother`, and `tests/test_awkward_values.py`.

**Cost.** JSON that needs protobuf's parser is parsed once more.

**What remains, and why no gateway can mend it.** A caller with its own gRPC stubs still gets an answer. `test_over_grpc_an_empty_any_of_beside_another_test_is_refused` is expected to fail.
With `any_of_ints: []` and `none_of_ints: [5]`, a condition has the very bytes that it has with `none_of_ints: [5]` alone. The latter is a plain list of blocked creators, which 0.6.0 documents.
Whatever a gateway does with the one, it does with the other. We weighed these:

| Option | Why it lost |
|---|---|
| Refuse `any_of` beside another test, so that callers part them before a list is ever empty | 0.6.0 documents several tests in one condition. Sound callers would be refused in the midst of an upgrade. |
| Give the name `any_of` to a message, which has presence | Callers' code would no longer compile, and their JSON no longer parse. Stubs that exist would gain nothing. |
| Add such a message under another name | A gateway of 0.6.0 would ignore it, and still list `filter` as applied. Then every such list would pass everything, and not only an empty one. |
| Add a flag which says that `any_of` was given | It helps only a caller who knows of the trap, and that one can give `any_of` a condition of its own, with any release. |
