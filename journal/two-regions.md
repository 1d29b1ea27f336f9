# Two regions

## The problem

Two regions are two clusters, and each counts its own generations and positions. A model that tried 0.5.0 as a user found that failing over with the recommended `min_generation` was refused.

We put two local clusters behind HAProxy, with west as the backup. Both served one model, east as generation 4 and west as 1. Then all of east was killed, and two callers went on for 20 s, in one run:

| The caller sends | Lost before the proxy noticed, in 5 s | Answered after that |
|---|---|---|
| Its last generation | 89 | 0 of 265 |
| That and its `cluster_id` | 89 | 265 of 265 |

The first caller never recovers, since only an answer would lower its number. Positions are worse, because the wrong one can be *accepted*: [B1600](bugs/B1600-another-clusters-position.md).

## Generations and positions in requests

| Option | Verdict |
|---|---|
| Keep the ids equal with `publish --above` | That user tried it. One rollback parts them, and so does a retried publish. |
| Ids from the clock | The region that publishes first still has the lower id. |
| One sequence of ids for all regions | A region could not roll back while it is cut off. |
| Callers keep a number for each region | Behind a balancer they do not know which region answered. |
| One opaque token in place of both numbers | It would repeat fields that released clients use. |
| **Responses name their cluster, and a request says whose numbers it has** | Chosen. It adds 19 bytes to a response. Its CPU was not measured. |

Only the last was built. Another cluster *ignores* `min_generation`, which only keeps a feed from flickering during a cutover. It *refuses* `min_position`, which promises that a change is seen.
An older gateway ignores the new field and is merely stricter, so `applied_fields` need not list it.

## Positions in an index

| Option | Verdict |
|---|---|
| Build an index for each region | Twice the work, and nothing stops the mistake. |
| `publish --position` | One build, but the mistake is as easy. |
| Start each cluster's log at a random position | Sound, and the numbers stay bare. It was not tried, since it changes the log itself for the sake of one command. |
| **`items position` prints `17@CLUSTER`, and an index holds one for each cluster** | Chosen. `publish` keeps its own cluster's, so manifests and nodes are unchanged. |

A cluster that finds none of its own applies the whole log, as without the flag. A refusal would have kept the last index from a cluster that replaces a lost one.
A bare number, which `items add` prints, is taken only where it [loses nothing](bugs/B1600-another-clusters-position.md).

## Takedowns

In the same run, a video was taken down in west while east was dead. East came back ready, and served it until `takedown list | takedown add` had copied the list.

| Option | Verdict |
|---|---|
| One list, fenced in both regions | A region that cannot reach it must stop within 5 s, or else takedowns must wait for it. Either ties the regions' fates together. |
| Each controller follows the other's log | It needs credentials across regions, and an order for an `add` and a `remove` that cross. A region that returns while the other is away still cannot know. |
| A command that takes several clusters, or that copies the list | It is the shell's loop or pipe, with a second set of addresses and certificates. It would not cover `items set`. |
| A queue for each region, and failing back by hand | Our first choice, with no code. But a region that returns passes `/readyz`, so the balancer sends it traffic before anyone has looked. |
| A region that finds it was down stays closed until it is opened | One that was only cut off notices nothing. |
| **A queue for each region, and a lease from the source** | Chosen. The source of the changes is the only one who knows what a region has missed. Neither region can stop the other. |

Only the last was built. `takedown lease --until T` is a change to the takedown list that names no id, and gateways refuse requests from T on.

| Question | Answer, and why |
|---|---|
| A time, or a duration | A time. A duration would start anew when a queue delivers it an hour late, or when a gateway restarts. The price is that a gateway whose clock is behind serves that much longer. |
| In the record, the lineup or the list | The list. It is ordered with the takedowns and with `items set`, so no gateway has a renewal without them. It also outlasts etcd, and a gateway that cannot read it refuses already. |
| Fail only `/readyz`, or refuse too | Refuse. Clients keep their connections, and many balancers fail open. |
| The latest time wins, or the last command | The last command, so that a mistake can be corrected. An old renewal that comes late can only shorten the lease. |

It is off until the first such command, since a lone cluster is better off serving through an outage of its controllers. With it, a source that is down for a whole lease stops both regions, so an alert comes five minutes before.
A request costs one more comparison without a lease, and a call of `time` with one. Neither was measured.
While a lease has run out, `takedown`, `items add`, `items set` and `route set` work, so a queue can catch up. `publish` waits for its live trial until the lease is renewed.
