# B2651: a stale cache was sealed if the check for it failed

**Found by** a model testing the fix of B2631, which caused it.

**How it showed.** A module kept an earlier checkpoint's item table, and `embed` popped its features. The old items went live as sealed, with a recall of 0.71.

**Cause.** The second call, without the cache, found its input used up and raised. That counted as a pass.

**Fix.** It is a refusal, which names the cache and has the error as its cause.

**Test.** `test_a_stale_cache_is_refused_if_embed_cannot_run_without_it`, which failed before.

**Cost.** Such an `embed` is refused beside a harmless cache too, until that is cleared. A case of `test_the_check_for_stale_caches_never_changes_the_vectors` had passed only through this bug, and is now an expected failure of B2631. A second reader agreed. This fix caused B2656.
