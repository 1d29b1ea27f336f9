# B2610: two tests failed on a crowded machine, as a stand-in ended the wait that they relied on

**Found by** a model running the whole suite, in which each failed once. Those runs' logs were not at hand for the fix.

**How it showed.** A pause of 30 s before its rollback made `test_aborted_and_superseded_generations_fail_their_publish_and_never_serve` fail, as generation 2 served.
A pause of 25 s before its publish did the same to `test_a_generation_that_answers_nothing_fails_its_trial`, whose generation was committed before there was traffic to try it on.

**Cause.** Both killed a shard's replicas to keep a generation staged. About 15 s later other replicas stand in, and the commit goes ahead, as it should. The product had no fault.

**Fix.** The replicas now serve on, and only their peer ports are hidden. A commit waits for good for a shard that answers no probe. The tests still kill and restart them afterwards, and assert what they did.

**Test.** Both pass with those pauses. The second still fails without the fix of B63.

**Cost.** A second reader found the assertions as strict as before, but the first test now aborts and supersedes beside a hidden shard, and no longer beside a dead one.
