# The S3 store

## Absent is not empty

The fence reads meaning into "no such key" and into an empty listing. So the dangerous failure is a store
that is gone, or a proxy in front of it, looking like one that holds nothing. Only `NoSuchKey` becomes
`NOT_FOUND`; a missing bucket or a bare 404 is an outage. A listing counts only if it names its bucket,
since the SDK parses any well-formed page as an empty result. The directory store likewise never creates its root.

## Pieces, not one long request

A single streaming GET would be simpler, but its reader pauses to stay under the cluster's rate cap, which
looks like a stall to libcurl, and a retry inside the SDK would hand the same bytes to the reader twice. Ranged
requests of 8 MiB avoid both, and cost a round trip for each piece. The size was chosen, not tuned: no
measurement against Amazon S3 was possible.

## Credentials

The SDK's default chain ends at the instance metadata address, which it would try from a laptop that only
talks to a local SeaweedFS. With `endpoint=`, the chain is now the environment and the profile alone.

## What SeaweedFS 4.18 really does

| Expected | Found |
|---|---|
| With no identities configured, it accepts anything | It refuses unsigned requests unless started with `-s3.iam=false` |
| It is ready when its port answers | A write waited 13 s, while the master waited for volume servers to rejoin. `-master.peers=none` did not help. |
| Racing create-only writes are cheap | They are correct, with one winner, but losers poll a lock about once a second. Twelve racers took over 10 s a key. |
| Unfinished uploads are listed with their age | They have none. An upload of unknown age is left alone, as it may be in progress. |

The first race test ran 40 rounds of 12 writers on both stores, and had not finished on SeaweedFS after three
minutes. It now runs 3 rounds of 4 there. It also showed every thread of one process running the create-only
check at once, on one key; a mutex now makes that one check.
