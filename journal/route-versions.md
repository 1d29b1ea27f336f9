# A route's versions

## The problem

Two bugs had one cause. A route recognised an undo by its shares, along two links into the stored lineups, and dealt anything else as new.
So changes that a queue delivered again parted two regions ([B2709](bugs/B2709-repeated-route-changes-parted-the-regions.md)), and a route of 0.6.0, which has no links, could not be undone twice ([B2591](bugs/B2591-undoing-route-changes-of-0.6.0.md)).

## What cannot be had

We first meant to delete the recognition, add `route revert`, and let `route set` always deal from the present route. That leaves B2709 as it is, and so does every dealing in which only the arms that shrink lose keys.
Take these shares of `default`, `deep` and `wide`, twice: 70/25/5, 70/5/25, 50/25/25.

1. In the second change `wide` takes 20% from `deep`. Call those users A. In the third `wide` stays, so it ends with A.
2. In the third, `deep` grows by users of `default`, and so has none of A. In the fourth it stays.
3. In the fifth `wide` takes its 20% from `deep`, and in the sixth it stays. So it ends with none of A.

Nothing in the fourth command tells a repeat from an operator's new wish. So either the caller says which it is, or equal shares mean equal users, and an arm whose share stays may have to exchange some.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Deal by the shares alone, by weighted hashing or in fixed order | Repeats are harmless, but some arm that grows loses keys, as from 60/30/10 to 70/5/25 in a fixed order. Keys would also move in the upgrade. |
| Refuse all shares that the route has had, unless the caller says what they mean | Sound, but it stops every ramp that goes back a step, and every queue that repeats. |
| Take such shares for a repeat, and do nothing | `route set` would return while the old shares serve. |
| Numbers alone | Exact, but queues that follow the manual of 0.7.0 send none, and would still part in silence. |
| `route revert --to` a version of the lineup | That number counts models and repeats too, so it differs between regions. |
| **`--change N`: the caller numbers its changes** | Chosen. A change that the route has had does nothing, one that is early is refused, and a new one moves only the keys that it must. |
| **Without a number, a set of shares has one recorded dealing** | Chosen. A repeat passes through the versions that it first made. It is refused if an arm that grows would lose keys, or one that shrinks would gain some, so that undoing it is never refused. |

So regions end alike, or a command fails and names the `route revert` that mends it. The price is that an unnumbered leap back can exchange users of an arm whose share stays. 0.7.0 dealt that leap anew. The command says so when it happens.

## Where the versions lie

In the route itself, in the stored lineup. A change is then a function of the route and the command alone, and reads nothing else. `route export` carries the versions with no further code, and they have the same numbers in each region.
That deleted `RestoreKeys`, both links, `stored_routes.cc` and the store's `imported_routes/`. A version has no time, since that would differ between regions.

Gateways read etcd's record for each permit, so its copy has no versions. If the store loses the newest lineup and gets that copy back, the route keeps its keys and that one version, and [numbers later ones apart](bugs/B3141-lost-lineup-renumbered-versions.md).
A gateway without etcd reads the stored lineup, so a route keeps at most 100 versions and 32 KiB of them. An unnumbered repeat from before those is dealt as new.

The conversion gives older routes their versions from the last 256 lineups, and moves no key.

## Tests

`RouteKeys.ChangesThatAreDeliveredAgainEndWhereTheyDid` rewinds a queue at random after each change, and `NumberedChangesAreMadeOnceAndInOrderHoweverTheyCome` delivers in any order. Both compare the regions' whole lineups, over 40 seeds.
