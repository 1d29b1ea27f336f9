# Deleting only what was released

## The problem

The clean-up deleted whatever it could not justify from markers, claims, verdicts, `past/`, `kept/`, `forgotten/` and the dates of files. So each lost record cost data
([B2465](bugs/B2465-a-lost-record-cost-a-generations-files.md)), as did a wrong clock ([B2705](bugs/B2705-slow-clock-drops-the-proven-model.md)). Each fix restored one more kind of record from another, and left the next window open.
Nothing ordered a `rollback` against the trimming of its additions ([B2554](bugs/B2554-rollback-without-its-additions.md)), and a copy of the store lost files that went while it ran ([B2274](bugs/B2274-clean-up-spoils-a-backup.md)).

## The invariant

Only a recorded release, six hours old, deletes a file or an addition. No missing record and no clock can. Only `forget` and a full store shorten the wait.

## The design

One sealed, numbered, create-only list has every generation of every model, with its state, its files and its index's description. Whoever changes it takes the next number.
A rollback enters its generation between the claim and the staging, and a publish just after the staging. The leader enters "has served" after the marker and before the acknowledgement. The clean-up only releases, and later deletes.
Claims are still the source of ids and markers the fence. What they know and the list lacks is added by `CatchUp`, which never releases. The same function serves during an upgrade, when 0.7.0 writes only those.

The options below were judged by their failures. None but the chosen ones was built, unless a row says so.

### When "has served" is written

| Option | Outcome |
|---|---|
| Before the marker | A restored etcd can forget that commit. The list would then have a floor that never was, and a rollback that undid nothing. |
| Only by the clean-up, from the markers | A marker that is lost first makes the generation one that never served, which is B2465 again. |
| **After the marker, before the acknowledgement** | What is acknowledged is recorded, and what is recorded was the floor. The wait for permits runs meanwhile, so it delays no cutover. A full store does not hold it up. |

At first a publish too entered its generation before the staging. That is a dozen more calls, each a chance to fail. Leaving it to the leader was wrong: the seeded test lost a claim before the next clean-up,
and the files went as strays. So a publish enters it afterwards, and does not fail if it cannot.

### Time

| Option | Outcome |
|---|---|
| A date in each release | Whoever reads it subtracts another machine's clock. |
| Each process's own first sight, as for reservations | A restart every five hours deletes nothing for good, and no model is ever proven. |
| One counter of the cluster's age, and a stamp in each release | A command stamps with a count that is up to ten minutes old, or days after an outage, and so shortens the wait. |
| **A lower bound in each entry** | A controller that has read `n` seconds knows when the wait began at the latest, and later stores the higher of that and what is there. Two controllers never count an hour twice. A restart loses at most ten minutes. |

Measured time misses the hours in which no controller runs, though gateways serve through them, and all hours under 0.7.0. So the proven generations are chosen twice, the second time by the store's dates on successive markers, and both choices are kept.
Taking the greater of the two times would be wrong: a date that jumps would make a brief model look proven, and it would displace the true one. `Sweep.MeasuredServiceOutlastsItsControllerAndAnyDates` has that case.

### A lost version

Lost entries come back from claims and markers, and a lost release only waits again. The one fact that nothing else has is a `keep`. So etcd holds the number of keeps, and an inventory with fewer, or with a damaged newest version, has lost one.
Stopping the clean-up then would need a command to start it again, and would fill the store meanwhile. The leader instead keeps every rollback target, which `status` shows and `keep --undo` ends.
The version's number would not do in etcd: the next publish takes the lost number again, and hides the loss.

### A copy whose inventory is newer than its markers

The manual's first pass takes the markers, so the restored floor may be released in the copied inventory. That is the one exception to "release is final": what the markers name as serving is taken back.

### A full store

The earlier trial of a wait was given up since nothing bounded the store. Now a write of one byte that fails, or an upload that lacks room, ends every wait. The leader tests for that every ten seconds while anything waits.
It makes room for its own version by deleting the ballast and old spares. If even that fails, it deletes what earlier versions have released. An S3 server's 507 and its quota errors used to count as outages, and now count as a full store.

### How long entries stay

For good, since the holds ask about runs of any age. A deleted generation takes about 150 bytes, so twelve a day add 0.7 MB a year to each of the 32 stored copies.
`past/` took three objects for each, and every publish listed them all. A cluster that refreshes every ten minutes adds 8 MB a year to a version. Dropping a run's middle refreshes would bound that, and is not built.

## The backup

`genpin backup --to` looks until two looks agree on the routes and floors, and copies that moment's inventory and what it holds. Logs are listed after what refers to them. The settings go last, so a copy that has failed is no store.
It still takes a hold, since `forget` and a full store do not wait.

## Tests

`Releases.AloneDeleteAndOnlyAfterSixHours` draws publishes, aborts, rollbacks, keeps, forgets, stray uploads, lost and damaged records, wrong dates and restarts. Other leaders step in between a writer's read and its write.
It judges each deletion by the true time, and at the end the store must hold exactly the files of what is not released.

## What it costs the simulation

Every call is a chance for a fault there, and a rollback now makes about eleven more, an acknowledgement nine and a publish one. `KeepsEveryPromiseAndHeals` passed with 24,168 commits, where it needs over 24,000.
`KeepsEveryPromiseWithoutRetries` found no violation, but missed its floor of 28,500 commits. Other changes of 0.8.0 are in these runs too, so how much is the inventory's is not established.

| | Commits in 15,000 runs |
|---|---|
| As designed | 28,343 |
| The past is read without listing the claims (kept) | 28,349 |
| Also three attempts at each change of the inventory (taken out) | 28,352 |
| Or `publish` looks for a precedent only when it must supersede (taken out) | 28,318 |
| Staging is tried once more after `UNAVAILABLE` (kept) | 29,306 |

Sparing a few calls was lost in the noise of runs that are drawn anew. The traces of 400 runs then showed 445 publishes that ended at one lost reply, against 306 that served.
Real ones did the same on an overloaded machine, after their whole upload. So staging now outlasts one lost reply, and the floor is as it was. Which change cost the first 1% is still not known.
