# B590: the test of a shard lost in mid-rollout raced with placement

**Found by** the test itself, `test_a_cutover_waits_for_a_shard_lost_in_mid_rollout`, which failed now and then on a busy machine.

**How it showed.** The new generation served before the lost replicas were back.

**Cause.** The system was right. Some 16 to 21 s after all copies of a shard fall silent, a replica of another shard takes it over, and the rollout goes on.
The test paused the replicas before `publish` had begun its checks, which yield to all other work. With `--long` it waited 120 s, which could not pass.

**Fix.** The replicas are paused when `publish` begins to upload. While they are away, the shard's two files are out of the store, so nobody can take it over.
The waits and assertions are as they were. The test also demands that no answer of the new generation is partial.

**Test.** That one. It passes on crowded cores, also with `--long`.

**Cost.** None. The upload must still end before placement acts.

**What failed.** Pausing later, alone. It took the 60 s of stand-ins for the limit, and a wait of 40 s showed that a spare moves much sooner.
