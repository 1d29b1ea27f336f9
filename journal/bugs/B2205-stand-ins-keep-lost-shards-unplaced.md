# B2205: stand-ins for spare copies keep a shard with no copy from being placed (open)

**Found by** a model testing the fleet.

**How it showed.** With tight memory, a zone was lost, and later the rest of one set. Answers were still partial after 360 s.

**Cause.** A stand-in's copies count as leaving, a machine with leaving shards does not move, and no spare copy gives way to a shard that has none.

**Fix.** None yet.

**Test.** `Placement.StandInsForSparesStillKeepALostShardUnplaced` is expected to fail.
