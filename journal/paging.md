# One in a million, for any exclusions

## The problem

A client that pages excludes its earlier answers. Those depend on the rotation wherever an item was lost, so the exclusions do too, and that broke two steps
of the proof. The threshold allowed for the exclusions, so the choice of a look could know of the rotation. And the wanted items were no longer a fixed set. The docs' own
bound reached 4.6e-6 at 10,000 exclusions, and 1.1e-5 at 199. No such miss was ever seen.

## Options

Whichever m ids are excluded, the best n that are left lie among the catalog's best n + m. So Markov's inequality holds with a factor of 1 + m / n. What remains is the look.

| Option | Outcome |
|---|---|
| Any exclusion takes the bars that hold for any look | Three requests in ten exclude their history, and each would cost about a quarter more. |
| A threshold for n + m items, whichever ids are excluded | It costs those requests a few percent, and the number m may itself depend on the rotation. |
| Bars that follow m, read from the request's limit | The limit also has room for takedowns, so a long takedown list would make every request dearer. A new field would be refused by replicas of 0.3.0 during an upgrade. |
| **A first threshold that ignores the exclusions, and two fixed chances** | Chosen. |

If over an eighth of the sample's best items are excluded, that threshold would often leave too few. The gateway then searches the sample again without them, and asks for the bars for any look.
That choice may depend on the rotation, since the bound adds both kinds of round.

The first round's chance fell from 4.5e-8 to 2e-8, and that of any look from 3.8e-10 to 1.6e-11, and to 1.1e-11 with the [sieve](sieve.md). The message is unchanged. While gateways or replicas of 0.3.0 take part, the bound for paging is at worst theirs.

A check by someone else found that the bound needs n ≥ 200. A client that pages ten at a time keeps a lost item among its best ten, and the same sum gives 6e-6 for that page's own recall.
The promise for a short answer is that it is the head of the answer for 200, and the docs now say that the bound is about that answer. Holding it for the short page too would send deep pages to an exact scan.
