# B2062: changes of routes outgrew etcd's limit, and then stopped takedowns and rollbacks

**Found by** a model testing the connectors.

**How it showed**. After some 1,300 changes among 8 models with long names, etcd refused every swap of the record.

**Cause**. Each change cuts a route's keys finer, all routes lie in the record, and nothing checked its size.

**Fix**. A change is refused before it is stored, if it would take the routes past 320 KiB. One that cuts the keys no finer may go on to 448 KiB, and one that shrinks them always passes.

**Test**. `LineupSize.AChangeThatEtcdCouldNotHoldIsRefusedBeforeItIsStored`.

**Cost**. After hundreds of changes among many arms, a route must be deleted and set again.

**A record that 0.6.0 had let grow** stayed stuck at first. About half of it is handovers, which only `route set` needs, and that reads the store. So a lineup of over 320 KiB is recorded without them. A swap that shrinks the record so far fits, and the first leader of 0.7.0 makes it. No key moves.
The limits now count only what is recorded, so about twice as many changes fit. If commands went on storing changes after they had begun to fail, the record keeps its own routes until `route delete` has made room.
`LineupSize.ARecordThatHasOutgrownEtcdIsMendedAndNothingIsLost` shows it.

Each new unit test failed with the fix taken out.
