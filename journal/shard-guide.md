# Asking only the shards that may hold an item

## The problem

A request with `like_item_ids` first fetches those items' vectors. Items are dealt to shards by their vectors, so an id did not tell its shard, and the look-up went to all 16 sets.
A frame takes about 200 µs of a gateway's machine ([gateway-costs](gateway-costs.md)). So a round that travels alone takes 3 ms, and a feed's 5% of such requests added 0.8 frames to the 2.75 of an average request.
The look-up also waited for the slowest of 16 replies.

## Options

| Option | Sets asked for four ids | Cost |
|---|---|---|
| As it was | 16 | |
| Share a frame with the next batch | None of its own | It waits for a pass, so the request takes two |
| **A table from id to shard, in the sample's file** | 6.5 on average | 1.25 bytes an item in each gateway: 50 MB at 40M |
| The same, asking an id's home only if the first shard lacks it | 3.6 | A further round for a quarter of the ids that were added or are unknown, and people often like new videos |
| A Bloom filter for each shard | About 8 | As much memory, and 64 trips to it for each id |

The numbers of sets are worked out, for 64 shards in 16 sets.

## The table

It is a xor table: three cells, which the id's hash names, give the low byte of its shard. It holds no ids, so an id that is not in the catalog gets an arbitrary byte.
An added item is always on its home shard. So a look-up asks each id's home, and the shard that the table names, if there is such a one. No other shard can hold the item.

That also makes refusals narrower. An unknown id used to be `UNAVAILABLE` while any shard was missing. Now it is that only if one of its two shards is, and otherwise `NOT_FOUND`.

The section is optional. An index without it asks every shard, as before. At 2M items it added 2.5 MB to the sample's 80.

## Not measured

Its gain on separate machines. By the count of frames it is about 90 µs of a gateway for each request of a feed.
