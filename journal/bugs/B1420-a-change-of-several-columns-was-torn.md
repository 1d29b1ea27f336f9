# B1420: an `items set` of several columns was applied one column at a time

**Found by** a checked record of requests, in 4 of 106,241 answers. It needed no fault, and was never released.

**How it showed.** Items that went from (age 0, US) to (age 18, DE) passed "age up to 12, in DE" for a moment.

**Cause.** `AttributeChanges::ApplyTo` swapped a shard's attribute index once for each column. Our own fault test set only one.

**Fix.** A shard's new index is built from all columns, each with its own ids, and swapped once. Shards still change one after another, which is harmless, as an item is in one.

**Test.** `NoReaderSeesOneColumnChangedWithoutTheOther`. `tools/chaos_items.py` now sets two columns.
