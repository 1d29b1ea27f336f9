# B216: `recover`, or one gateway, with a copy of the store that was ahead stopped the cluster

**Found by** two models, testing the operator's tools and recording faults.

**How it showed**. A staging cluster had been started from a copy, and had had publishes of its own. After one slip, the serving cluster acknowledged
a generation that it never had, and refused every request.

**Cause**. `recover` raised a live record to its own store's markers. The controller took any node's word for a commit that etcd had lost.

**Fix**. Only a controller raises a record that exists, and `recover` waits for that. It does so on a node's word only if its own store has that
generation's claim, cleared, or that version of the takedown list.

`status` names a node that is ahead of the record.

**Test**. `StoreCopies.RecoverRefusesACopyThatIsAheadOfTheControllersStore` and `ANodeOnACopyThatIsAheadRaisesNothing` fail without it.

**Cost**. After a restored snapshot, `recover` needs a controller, and catching up needs the store.

**What failed**. Into an empty etcd, `recover` still believes the store that it is given. There is nothing to compare it with.
