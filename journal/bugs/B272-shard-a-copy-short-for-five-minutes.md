# B272: a lost machine left its shards a copy short for 5 minutes

**Found by** a model reading the project's records, which had it as a limit.

**How it showed.** With no spare machine, the only repair was to make the sets fewer. That waited 5 minutes while each set could keep two members.

**Cause.** Fewer sets move a third of all copies, and a slow reboot would move them twice ([partitions.md](../partitions.md)).

**Fix.** After 60 s other machines hold the lost one's shards beside their own, as far as two generations fit in their memory. These count as copies that are being
handed over, so the one rule lets them go when the set is whole again. The sets still wait 5 minutes. As few machines as possible stand in, on other hosts and in other
zones than the remaining copies if there are any.

**Test.** `Placement.WhileTheSetsWaitForALostMachineAnotherHoldsItsShards`, which fails without it.

**Cost.** A reboot of over 60 s moves the machine's share once. By itself that gave 436 copies in the simulation's 40 runs, up from 394. A machine that stands in works for two sets meanwhile.
