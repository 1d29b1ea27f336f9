# B2027: `takedown replace` of a lost list removed the lease and the fence of `items set`

**Found by** three models, testing takedowns, the operator's tools and a record of requests.

**How it showed**. A version of the list was damaged, and the controllers restarted. `replace` exited 0, and gateways then served past the lease's end. One failed read of the store was enough too.

**Cause**. Both values ride on the list, and the writer started from none whenever it could not read that.

**Fix**. The record has a copy of both, and each version has always held them in full. `RecallTerms` takes the record's, or else those of the entry in force, and waits out any error that is no loss.
If both are lost, it errs on the strict side: the fence goes to the item log's last change of attributes, and the lease ends at once, if the store's key `leased` or any earlier version shows that there was one.
`replace` says what became of the lease.

**Test**. `LostTerms.AReplacementLowersNoFenceAndLengthensNoLease` loses each subset of five versions and etcd.

**Cost**. One more write to the store for each renewal. After the double loss a region refuses requests until its next `takedown lease`, even if its lease had been turned off.

**What failed**. Taking the lease of the newest version that can be read is not enough: a lost one may have shortened it, or have been the first to set it.
