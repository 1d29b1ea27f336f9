# B2062: changes of routes outgrew etcd's limit, and then stopped takedowns and rollbacks, fixed in part (open)

**Found by** a model testing the connectors.

**How it showed**. After some 1,300 changes among 8 models with long names, etcd refused every swap of the record.

**Cause**. Each change cuts a route's keys finer, all routes lie in the record, and nothing checked its size.

**Fix**. A change is refused before it is stored, if it would take the routes past 320 KiB. One that cuts the keys no finer may go on to 448 KiB, and one that shrinks them always passes.

**Test**. `LineupSize.AChangeThatEtcdCouldNotHoldIsRefusedBeforeItIsStored`.

**Cost**. After hundreds of changes among many arms, a route must be deleted and set again. A record that 0.6.0 has already taken past etcd's limit is not mended.
