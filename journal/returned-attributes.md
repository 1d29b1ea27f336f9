# Returning attributes

## The problem

A ranker needs each candidate's creator, language or age, and a caller had to keep a second store for them. `explain` could say that a condition failed, but not by which value.
Shards and the item log kept only a 64-bit hash of each string, so the texts had no home.

The invariant: **a returned value is one that a filter of that response could have gone by, and a string is returned as it was written or the request is refused.** A request that asks for none sends and reads no more than before.

## Where the values travel

A feed's request for 1,000 items has about 3,500 hits, and its replies take 49 kB.

| Design | For | Against |
|---|---|---|
| With every hit, in the search's own round | No further trip, and the very values that the filter saw | 3.5 times the fetches and bytes, and more for lists and long strings. Not built. |
| Afterwards, by the look-up that liked items use | Nothing new | Every replica gets every id: 16 × 8 kB, and 64,000 probes. It sends vectors too. Not built. |
| **Afterwards, and each set of shards is asked only for the items that it sent** | 8 kB out, and 9 bytes back for each value. A look-up waits for no pass. | One more trip, and a shard can be lost in between |

A hit does not say which reply brought it, and has no spare byte. So the gateway reads the round's replies once more, only if a request wants attributes. An item of a source that was settled in an earlier round is asked for everywhere.

The look-up names the answer's position, or the fence of `items set` if that is later, so another copy that is behind passes it on. If an item is found nowhere, because its shard was lost or another copy lacks an upload, the request starts again.
A value can change between the search and the look-up. Both are then within the promise, but may disagree, and the manual says so.

## Where the texts live

A hash always stands for the same text, so a dictionary needs no versions, and any copy of an entry will do.

| Strings of | Home | Lifetime |
|---|---|---|
| The export | A section of each shard's file, with the strings of its own items. Its sorted hashes are even, so a search starts at the right place. | The shard's |
| Uploads and `items set` | The log's batch has its distinct strings. A replica keeps them in one table for each generation. | Those of uploads stay. Those of changes are swept once later changes have replaced them. |
| Changes from before the export, of items that it lacks | Beside their values, in the file of parked changes | The same file's |

Gateways have none. One dictionary there would have spared the replies their texts, but it grows with the catalog, and would have had to follow the log.
A dictionary in each `Column` would have needed no sweep. But each `items set` rebuilds a column's patch, and would then have copied its strings for requests that want none.

A shard pays 16 bytes and the text for each distinct string: under 2 kB with the feed's languages and regions. A column of unique strings of 60 bytes would add 76 bytes an item, and the memory ledger counts that.

## What 0.7.0 wrote

Its indexes have no texts, so their strings are refused before any search, and their numbers are returned. Its log entries have none either, but the same string is usually in the new index. The replica looks in all of its shards, and then the gateway
asks all others for the hashes that are left. Only if none has one is the request refused, with the item's id. `tests/stored/strings-0.7.0.tar.xz` is such a store.

One gap remains. While an upgrade is under way, a controller or a relaying replica of 0.7.0 drops the texts of batches that it repacks. Those strings then count as written by 0.7.0.

**A mistake.** The check for an old index first read the counts in the sample's schema, which has none, so it never refused. The stored index of 0.7.0 showed that at once.
