# B2480: a rollout waited for an `accept` that nothing asked for

**Found by** a model reviewing changed tests. The simulation of tight memory had been changed to accept fewer copies after 90 s, whether or not anything had objected.

**How it showed.** After a set was lost, its shards' second copies filled the other replicas. A staged shard then had no copy at all, and the rollout waited for good for "a replica of shard 4". It was not held, so no alert for holds fired, and nothing named the way out.

**Cause.** Since B2340 a second copy gives way only after `accept --for copies`. But that objection was raised only for a shard that had a copy already.

**Fix.** It is also raised after 30 s for a shard with none, if its replica lacks memory while it holds other sets' shards.

**Test.** `FleetOfModels.TightMemoryCostsNoLastCopyAndEndsEveryWait` again accepts only what has been objected to, and fails without the fix.

**Cost.** A move that stands still for 30 s beside a rollout can show as a hold, which ends by itself.
