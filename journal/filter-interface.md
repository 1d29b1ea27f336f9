# Filters as users meet them

The search's side has entries of its own. This one is about attributes on their way in, requests, and what keeps a filter from failing open.

## The problem

A feed filters for legal reasons, so the worst fault is an answer that looks right and ignored a condition. We listed the ways to get one, and closed each.

| Way | Options | Chosen, and why |
|---|---|---|
| An older gateway drops the unknown protobuf field | A version in the response; a flag for "filtered"; the numbers of the fields that were obeyed | `applied_fields`. A version needs a table in every client, and a flag covers one feature. It costs a plain request nothing. |
| A caller forgets the filter | A gateway's flag; a setting in etcd; part of the manifest | The manifest (`publish --require-filter`). One gateway can lack a flag, and etcd may be wiped: both fail open in silence. In the manifest it is pinned with the generation, and the trial shows whether turning it on would refuse live callers. The price is a publish for each change, and a hold for a publish that forgets it. |
| A new index lacks an attribute, or most of its values | The trial alone; hold any loss; gateways report what is in use | The report, kept for an hour. The trial sees a few seconds and misses a rare caller, and with `allow_missing` lost values refuse nothing. Holding every loss would stop a pipeline for each tidied column. |
| All gateways restart during that hold, and forget | | The record's objection keeps the hold. |
| A retried `publish --if-serving` takes the serving generation for its own, though the attributes differ | | `index.json` has an order-free digest of the values. |
| An empty `any_of` is no test on the wire | | The gateway refuses a condition that tests nothing. Beside another test it cannot tell, so the Python client refuses it. |
| A Python generator as `filter` is empty the second time | | Refused. |
| fastparquet saves a list as JSON text | | Found only by trying that writer: `["DE"]` read as one string, which passes `none_of: ["DE"]`. Arrow hides the JSON type unless its extensions are on. Now refused by name. |

Filters first joined the trial's *forms* of requests. Their product with the lengths of histories could fill all 128 places, and crowd out a rare tower input. They are now counted apart.

`training_run` is in every JSON answer. That breaks a parser that refuses unknown fields, which `currency` was made optional to spare. Rankers need the run without asking, so we took the break.

## Reading Parquet

We tried files from pandas (PyArrow and fastparquet) and Polars, plain and partitioned, and PyArrow's imitation of Spark's.

- Times become float seconds. Writers choose the unit (pandas ns or µs, Spark INT96), so raw integers would make a filter depend on the writer. INT96 is read in µs, since the year 9999 wraps around in ns.
- Partition folders are columns. Without that, `partitionBy("region")` loses the very attribute that matters.
- A float32 is widened exactly, so 0.1 fails `max: 0.1`. Rounding the bound to float32 would be kinder, but then no float64 reference could state the answer.
- pandas' integers with gaps stay floats at build. Guessing from the values would flip the type from one export to the next.
- Rows are joined to the catalog by two vectorised sorts and a merge, which also finds duplicates.

## The Bloom filter in Python

XXH64 of eight bytes is a dozen integer operations, so NumPy does all ids at once: 20,000 take 1.5 ms from an array and 4 ms from a list, sizing included. That made NumPy a dependency of the client.
The size comes from the Poisson mix of block loads, and not from a power of two as in Parquet's writer: 26,336 bytes in place of 32,768. The bits are tested against a filter that Parquet wrote.

## The checker

- Under a cap, "scores at least the exact list's last" is too kind: a creator's fourth best can replace a lost third and pass. An item must also reach its value's last score in the exact list.
- A planted error exposed an older leniency. An item that a response may or may not hold, as during a takedown, took a place in the answer but none in the reference, which lowered the bar for all others. Now it counts if it is held.
- With rare filters the last score can be near 0, where a relative tolerance is below float32's rounding. Members of the exact list count whatever their score.

## Figures

All are from three cores of a crowded machine.

`bench/filters.py --check` sends the reference filters, from 0.001% to 100% eligible. A third have a cap, and one in twenty has 20,000 seen videos. It publishes and then loses shards meanwhile.

| Catalog | Answers checked | Partial | Wrong | Worst recall |
|---|---|---|---|---|
| 200,000 items, dealt by runs | 121,065 | 11,220 | 0 | 1.000 |
| 2M items, two runs | 5,384 and 15,391 | 937 and 3,051 | 0 | 0.995 |

The first run had 11,931 further requests refused, while tests shared its cores.

Each interface at 2M items and 200 requests a second, as the gateway's CPU in µs. These are single runs, and a plain request's figure is mostly idle work.

| | Plain, before and after | Four conditions | 2,000 blocked | 20,000 seen |
|---|---|---|---|---|
| Stream | 895, 864 | 1,059 | 1,044 | 1,022 |
| Unary | 970, 803 | 1,005 | 1,326 | 1,072 |
| JSON | 831, 946 | 977 | 1,446 | 1,174 |

Two tries at the whole cluster's CPU near its peak said nothing: a plain request cost 1,611 µs first and 2,419 µs last, since spare time goes into shorter passes. That needs a quiet machine.

Reading eight attributes for 40M items took 14 s (24 s of CPU, 8.6 GB) in the catalog's order, and 35 s (72 s, 10.2 GB) in another. The difference is a second sort and a random gather for each column.

The new fields first doubled what Python takes to encode a plain request, from 8 to 18 µs. Passing over fields that have their default brought it back to 8.
