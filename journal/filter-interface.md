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
