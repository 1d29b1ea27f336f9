# B2457: `route set` moved the requests without a key to an arm that lacked their filter

**Found by** a model testing the fixes to the store.

**How it showed.** An arm kept its share, and became the largest. Requests without a key were then answered unfiltered.

**Cause.** The check followed only the keys.

**Fix.** It follows the largest arm too.

**Test.** `test_requests_without_a_key_are_not_moved_past_a_filter`, which failed before.

**Cost.** None.
