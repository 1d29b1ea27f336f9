# Bugs that no change to genpin can fix

## The problem

A review of 0.7.0 called eleven open bugs beyond any fix, and parts of a few more. Two rounds had added rules for them, and each rule refused some sound work.
A bug may move from the known issues to the [limits](../docs/reference/limits.md#what-genpin-cannot-know) only if a second reader has tried to refute that, and failed.

## The test

A bug has no fix if two situations need different outcomes, and genpin sees the same bytes in both. So the reader looked for a fact that somebody
could record or declare, which would tell the two apart. The reader was a model that had not written the review, and it worked from the bugs' files.

| Bug | The two situations | The attempt to refute it | Verdict |
|---|---|---|---|
| B30, B529 | An unsealed export has old rows. Another comes from a run that never saw those items, and is equal bit for bit. | Record which checkpoint made each row. | That record is a seal, which is required by default. It stands for `--unsealed`. |
| B801 | Unsealed items come from a checkpoint that was never published, or from the tower's own. | The same | The same |
| B31 | The user's `embed` returns filler, or the true vectors of items that training has hardly moved. | Make the export reproduce vectors that the trainer saved. | Partly refuted: noise that `embed_items` draws is now refused if a sampled item gets it. It stands for filler that is constant, or saved with the weights. |
| B2516 | `embed` returns its rows in its batch's order, or in another. | Embed the saved inputs in another order, and compare. | Refuted for code that reorders or ignores its batch, which is now refused. It stands for code that errs only on batches unlike the sample. |
| B934 | Nine users rank a model lower because it is worse, or by chance. | Hold every small sample. | That stops every publish of a team that has no more users. It stands. |
| B342 | A tower fails on a value that no request has had yet, or on none. | Prove from the graph that no input fails. | Any ONNX graph is allowed, loops and look-ups included. A canary sees more requests, and never all. It stands. |
| B2078 | A gateway that reaches neither etcd nor the leader has failures, or does not exist. | Let it report through the store, or keep its keys on the floor. | Gateways may only read the store, and every gateway must give a canary the same keys. Its callers are answered by the floor meanwhile, so this is B342 again. It stands. |
| B241 | Any of several runs that passed every check and served equally long may later be called the good one. | Keep them all. | A job that publishes in a loop then fills the store, which stops takedowns. `genpin keep` is the declaration. It stands. |
| B229 | Bytes that one read returns arrived long ago, or just now. | Send the time with the request. | The two machines share no clock, and our clients already drop the answer. It is late, and not wrong. It stands. |
| B2051 | A byte of a Feather or CSV file changed, or its writer meant that value. | Accept only files with checksums. | Most Parquet writers leave them out too, so nearly every ordinary file would be refused. It stands. |
| B2040, over gRPC | A condition has an empty `any_of` beside `none_of`, or only `none_of`. | A new field that has presence | Stubs that exist would go on sending the old one. Our clients and JSON refuse it. It stands for a caller's own stubs. |

## What the redesigns left

These remainders were argued by their fixers, in the entries named. No second reader has tried to refute them yet.

| Bug | What is left | Entry |
|---|---|---|
| B933, B2512 | Code that opens another file by its own path, and a stale table that the trainer itself saves and uses | [seals-from-files](seals-from-files.md) |
| B2460 | A long pending takedown whose only copy is lost | [store-identity](store-identity.md) |
| B2015 | Changes that a restored 0.6.0 ignored can only be named | The same |
| B2274 | `forget`, or a full store, during a copy by other tools that did not say `backup begin` | [inventory](inventory.md) |
| B2552 | A generation that an earlier release published answers as it did then, until it is replaced | [one-schema](one-schema.md) |
