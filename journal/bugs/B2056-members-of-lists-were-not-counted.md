# B2056: the members of lists were not counted against memory

**Found by** a model testing crashes and leaks.

**How it showed.** 100,000 added items with 200 regions each took a replica of 200 MiB to 710, and none was refused.

**Cause.** An added attribute counted as 32 bytes and a changed one as 80, whatever it held. Any change of up to 1,000 items passed.

**Fix.** `search/fresh/prices.h` counts values, and a change is small by its bytes.
The opposite mistake would have kept the export of such items from loading: a shard's items were reckoned from its file's size, lists included, and then multiplied by the lists again.

**Tests.** `test_all_that_is_accepted_fits_a_restart_and_an_export`, `test_changed_lists_are_refused_before_they_fill_a_replica` and `CountsTheMembersOfLists`.

**Cost.** A member is priced at its peak of 40 bytes, though a common one keeps about 8. A changed value counts 128 bytes.
