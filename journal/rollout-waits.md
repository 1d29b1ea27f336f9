# What a rollout waits for

## The problem

On [the whole fleet](where-the-time-goes.md) a `publish` of 40M items took 172 s, where 100 is required: 56 s of checks, 74 s more for the replicas and 114 for the gateways. Cores and disks were idle enough.

The figures below are from four cores of an Intel machine (Emerald Rapids) with a load average near 90, with exports of seed 8421 and no requests. `experiments/rollout_waits/lab.py` runs real processes that pose as machines, with SeaweedFS, and delays the traffic to peers and to the store.
"Before" is b0088471.
