# B2403: a complete answer explained a video by a missing shard

**Found by** a record of clients under faults, made by a model that had not written the code.

**How it showed.** While replicas paused briefly, an answer that was not partial had the reason `MISSING_SHARD`.

**Cause.** The item is looked up in a round before the search. A shard could miss the one and answer the other.

**Fix.** The request then starts again.

**Test.** `test_a_complete_answer_explains_nothing_by_a_missing_shard` failed without the fix.

**Cost.** A second search for that request.
