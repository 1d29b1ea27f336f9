# B2451: tests got the index of another test's export

**Found by** CI.

**How it showed.** Two tests of `test_items_without_store.py` failed in one full run. They passed 39 times of 39 on their own, also on crowded cores.

**Cause.** The harness kept a worker's indexes under the export's name, run and number of shards. Twelve tests call their export `catalog`, with different items, with and without attributes. Which of them met on a worker depended on timing.

**Fix.** The key has the export's whole path.

**Wrong guesses.** A race in a replica's readiness, and load.

**Test.** `test_only_vectors_that_are_proved_to_be_of_the_run_are_added` and then `test_a_replica_with_an_empty_disk_copies_from_its_peer`, in one process. The second failed before the fix, and passes now.

**Cost.** A few more small indexes are built.
