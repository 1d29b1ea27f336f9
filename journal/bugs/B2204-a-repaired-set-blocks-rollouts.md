# B2204: after a lost set is repaired, no rollout or rollback can end (open)

**Found by** a model testing the fleet.

**How it showed.** Nine replicas had memory for two generations and a sixth more. After three of one set were lost, a rollback still waited after 360 s.

**Cause.** A replica that moves lets its old shards go only once they have `--replicas` owners, which the set that it left never has again. So it has no room for a second generation.

**Fix.** None yet.

**Test.** `Placement.TheRepairOfALostSetStillLeavesNoRoomForARollout` is expected to fail.
