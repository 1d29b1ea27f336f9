# B662: the steps from 0.1.0 gave partial answers if no zone held every shard

**Found by** a model testing the operator's tools.

**How it showed**. With two copies in three zones, as `cluster up` of 0.1.0 lays them out, both gateways answered in part from the second zone's restart until the third's.

**Cause**. The changelog's only order went by zone. It named its condition, and had no steps for a cluster that fails it.

**Fix**. The order is now one copy of each shard, the gateways in turn, and the other replicas. Going by zone remains for clusters that allow it.

**Test**. None in the repository, as it needs the program of 0.1.0. The tester ran both orders under load: the old one answered in part in two runs of two, and the new one lost no request.

**Cost**. None.

**What failed**. Nothing.
