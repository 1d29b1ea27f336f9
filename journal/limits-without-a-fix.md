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

These remainders were argued by their fixers, in the entries named. A second reader then put them to the same test, and three failed it.
The table says which of those are still open. Only the first row was tried, and the others rest on reading.

| Bug | What is left | The attempt to refute it | Verdict |
|---|---|---|---|
| B933 ([entry](seals-from-files.md)) | Code that opens another file by its own path | The new process can record what it opens. A vocabulary outside the checkpoint was changed for the 300 of 400 items that the sample lacked, and all 300 wrong rows were sealed. An audit hook on `open`, like the one that finds pickles, saw that file. | **Refuted, and [since fixed](bugs/B933-stale-graph-sealed.md).** Files that compiled code opens would need the kernel's help, as from Landlock. |
| B2512 (the same) | A stale table that the trainer itself saves and uses | Its files and its vectors are those of a model with a fixed table. | It stands. |
| B2460 ([entry](store-identity.md)) | A long pending takedown whose only copy is lost | A second copy, as the inventory has, would make it rarer. Nothing brings back ids that have no copy, and the command never confirmed them. | It stands. |
| B2015 (the same) | Changes that a restored 0.6.0 ignored can only be named | Those writes are still in the log, and only the position of the restore is unknown. An operator can declare that, but is told to repeat writes that no command lists. | **Fixed.** `items repair --repeat-from` has the leader append them again. |
| B2274 ([entry](inventory.md)) | `forget`, or a full store, during a copy by other tools that did not say `backup begin` | A copy only reads, and `backup begin` is the declaration. | It stands. |
| B2552 ([entry](one-schema.md)) | A generation that an earlier release published answers as it did then, until it is replaced | After `schema declare --separate` the cluster has the fact, and even names the generation. That it goes on is a choice. | **Refuted, and [since fixed](one-schema.md#separating-in-a-generation-that-already-serves).** It stands before the declaration. |
