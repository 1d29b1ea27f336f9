# B1: a publish or rollback through a copy of the store was acknowledged, and never served

**Found by** a model testing the control plane.

**How it showed**. Given a copy that was a generation behind, `rollback` claimed an id that the cluster had used, and exited 0 at once. Through a
level copy it did serve, and the next publish through the real store took its id and was lost.

**Cause**. A number was taken for an identity. `Stage` took any entry of the history with its id for its own lost write, and the wait took any
acknowledgement of that id.

**Fix**. A claim holds a random token. Staging knows its own entry by that, and the wait compares the id with the manifest. Commands refuse a store
that has neither the claim nor a marker of the floor (`own_store.h`), and claim above every id in the record.

A level copy cannot be told by looking. So a controller clears only a generation whose very claim is in its own store. It cannot know whether it or
the command has the copy, so it first gives way to another controller, and withdraws the generation after 25 s. The command then fails and names
`--store`.

The cluster's own store may still lose its claims or its markers. If it has lost both, `genpin recover --adopt-store` brings it up to the record.

**Test**. `test_a_rollback_through_a_copy_is_refused_and_never_serves` fails with 0.4.0. The `StoreCopies` tests cover the races.
`Simulation.CopiesOfTheStoreBreakNoPromise` gives commands old copies amid all other faults, and finds the bug when the comparisons are taken out.
`AnyClaimWillDo` is planted there for good.

**Cost**. A few more reads of the store for each command, marker and verdict. In the simulation's storms, where any call may be lost, that makes 2.5%
fewer commits. 0.4.0 had passed the guard against idle runs by 0.4%, so the simulation now runs 12,000 seeds for the same counts. A command on a level
copy used to serve, and now fails.

**What failed**. Refusing a store whose highest claim is below the record's highest id would shut out the real store after one slip through a level
copy. Only the floor can be asked for.

The simulation then found that a wiped etcd and a copy together can stage one id twice, and that a node kept the first manifest for good.

Verdicts and markers keep their format, which running nodes of earlier releases read. A verdict names its content by the claim beside it. What
remains: `abort` through a copy that was taken after the staging writes its verdict there, so an etcd snapshot from before the abort could still
commit that generation.
