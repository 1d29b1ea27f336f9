# B343: very uneven zones leave shards in one zone (open)

**Found by** a model reading the project's records, which had it as a limit.

**How it showed.** With ten machines in one zone, two in another and two copies, 8 of 12 shards lie wholly in the first. `status` warns.

**Cause.** A machine is in one set, so no more sets can span two zones than there are machines outside the largest. Placement gives up at most half of its sets for that.

**Fix.** None. For every shard to outlast the large zone, the others must hold the whole catalog. Below the limit they are under a quarter of the fleet, so they could not carry its load either.

**Test.** `Placement.VeryUnevenZonesStillLeaveShardsInOne`, which is expected to fail.

**Cost.** None.

**What failed.** We took the limit out. The example then has two sets, and each machine holds three times its share. But one machine with a mistyped zone
turns six sets into one, and every machine loads the whole catalog (`AStrayMachineInAnotherZoneReshapesNothing` fails). Placement cannot tell that from a small zone, and it
knows that the shards fit only where nodes know their memory. That risks an outage with no fault at all, to soften one that needs a zone's loss.

**A later attempt.** We kept the limit only for a single machine outside the largest zone. The example then had no shard in one zone, and the other tests of placement and 17 simulations of the fleet passed.
But by that rule two mistyped zones turn a fleet of any size into two sets, unless its memory is known to be too small. That is the same outage, one typing error later, so it stayed out.
