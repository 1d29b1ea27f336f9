# How was the manual made short again?

## The problem

Each feature's author had added pages and rules, and the manual had grown from 26,187 words at 769a8c3 to 43,872 at d9bc4c20 (`wc -w` of the Markdown).
A trial by a new user had already found it hard to follow at the smaller size. It gave constants without reasons, and words such as *floor*, *marker* and *record*
were used long before any page explained them. Of 16 task pages, 6 had a command that the docs' test ran, and the PyTorch export was a fragment with `...` in it.

## Options

| Option | Outcome |
|---|---|
| Shorten the sentences | Not tried. Earlier cuts of that kind had made the passages that readers could not follow. |
| Move the mechanics to a part on internals | Not tried. It saves no words, and a second copy of the code's constants goes stale with each change. |
| **Keep what a user can observe or act on, and say it once** | Chosen. The pages concerned went from 36,117 words to about 25,000. |
| Go on to the old total | Rejected. The list of flags, the figures and the proof take 7,755 words, so another 6,600 would have had to go. Most of what remains is a promise, a limit, a format or a procedure. |

The concept pages lost most, from about 9,900 words to 4,900 with the new overview. The task pages hardly shrank, since runnable examples took the room of the rules that went.

The glossary became an overview in prose, which defines only the words that every page needs. Any other term is defined in bold on the page that explains it.
The five pages that [layout](layout.md) had left at the top of `docs/` went into their parts after all, at the price of links from outside.

Each task page now starts from the tutorial's first three steps, on a cluster of its own. One shared cluster was cheaper, but its generation ids depended on the order of the pages, so no page could show a canary or a real rollback.
The docs' test takes four minutes on two cores.

## A trial of the short manual

A language model that had seen no source played a newcomer, with only the package and the manual. It trained its own two towers in PyTorch, on 8,000 synthetic videos.
It reached a cluster, a filtered query, a served upload, a canary, a rollback, a route and `explain`. Only `Writer.upload` defeated it, in five tries, and it added the video by command.
A wrong run name, a wrong checkpoint, a NaN for the empty history and a misspelt attribute were each refused with the remedy.

| What stopped or misled it | Change |
|---|---|
| `route set` gave half the keys to a model with nothing published, and those got `UNAVAILABLE`. | It refuses to grow such an arm. |
| The manual did not say how to make sealed rows for `Writer.upload`, whose error was "not enough values to unpack". | The page and the error give the call. |
| Adding a video again, now with its attributes, reported success and changed nothing. | The first addition's note and the page say so. The repeat is still silent. |
| "Filters pass over them" could mean that the items pass. | The note says that they fail. |
| `"any_of": [1]` and `{"country": 2}` work in Python, but gave `query` only protobuf's parse error. | The error shows the form, and the page names `any_of_ints`. |
| `index build --vectors EXPORT_DIRECTORY` called `histories.jsonl` corrupt Parquet. | It asks for the `.npy` files. |
| A rollout that was held for two reasons promised to go on by itself once one was gone. | The text speaks only of its own hold. |
| The canary's page did not say that added videos hold a retrained model. The export's did not mention features, eval mode, the empty history or `--shards`. | A sentence each. |
| "The whole log counts", "drop a user's" and "a counted rank outside the answer" were unclear. | Rewritten. |

Not changed: `index build` defaults to 64 shards and `cluster up` to 4, so leaving out `--shards` reshards a local cluster, as `publish` then says.
`query` names a route's arm only with `--json`. While `promote` works, it can print that it waits for `genpin promote`.

## Where the mechanics are now

| Dropped from the manual | See |
|---|---|
| Markers, epochs and verdicts | [cutover-fence](cutover-fence.md), `src/rollout/record/store/store_layout.h` |
| The waits of the commit rule, and the trial's attempts | [cutover-under-churn](cutover-under-churn.md), `src/roles/controller/cutover/`, `src/roles/gateway/trial/` |
| Versions and checkpoints of the takedown list | [one-writer](one-writer.md), `src/rollout/record/takedowns/takedown_log.h` |
| Shares, budgets of hedges, divided sets and apertures | [choosing-by-latency](choosing-by-latency.md), [hedge-storms](hedge-storms.md), [gateways-times-replicas](gateways-times-replicas.md) |
| Windows, prices and the priorities of scans | [fair-queue](fair-queue.md), [circular-scan](circular-scan.md) |
| The clients' memory, and malformed gRPC calls | [client-budget](client-budget.md), [uploads](uploads.md), [client-protocols](client-protocols.md) |
| Fetching, retries and the priority of loads | [node-cache](node-cache.md), [rollouts-without-idle-cores](rollouts-without-idle-cores.md) |
| Reservations and the clean-up's races | [store-clean-up](store-clean-up.md) |
| Guesses at CSV columns and Parquet directories | `src/commands/input/`, whose errors name the remedy |
| The sections of index files | [scan-seams](scan-seams.md), `src/search/format/section_table.h` |

## Towards 5,000 nodes

The page on sizing had this extrapolation, which is recorded nowhere else. The first two columns are single runs of `bench/many_nodes.py` on 32 cores.

| | 250 nodes | 1,000 nodes | 5,000, extrapolated |
|---|---|---|---|
| Publish; rollback; takedown | | 37 s; 20 s; 7 s | |
| Publish with a zone, a controller or etcd's leader killed | | 33 to 38 s | |
| Generations read from the store | 1.1 | 1.1, and 1.2 with no controller for 30 s | The same |
| A gateway's sockets; its cores when idle | 156; 0.011 | 179; 0.016 | About the same |
| etcd's leader, cores: idle; in a rollout | 0.23; 0.46 | 0.85; 1.5 | 4; 8 |
| Leading controller, cores | 0.05 | 0.22 | 1 |
| `/status.json` | | 0.5 MB | 2.5 MB |

On ten machines, with TLS and etcd on disks, the same 1,000 nodes published in 30 s, and in 29 to 45 s with a zone cut off. An etcd member took up to 0.6 GB of memory and 0.4 GB of disk.
A real catalog adds the time to fetch and load it.

What would limit 5,000 nodes, the nearest first:

1. **etcd's leader.** Every node calls it, so its load grows with the fleet. Give each member a core and 0.6 GB for every 1,000 nodes, and twice that for rollouts. The Kubernetes manifests allow 2 GB. If its replies take seconds, leases end and sound replicas count as lost.
2. **Nodes that come and go.** Every gateway hears of each one, about five times. A zone's return brings 200,000 watch events at 1,000 nodes and 5 million at 5,000, so start such a zone in batches.
3. **The controller's turns.** Each reads all nodes: placement takes 9 to 13 ms on 5,000 simulated machines. Turns then come less often, so a rollout's copies spread more slowly.
4. **The status page.** A browser takes half a second to draw 5,000 nodes, and polls less often.

In later single runs, etcd's leader took 0.29 cores when idle and 0.54 in a rollout at 250 nodes, and 0.97 and 1.1 to 2.6 at 1,000. The leading controller took 0.06 and 0.24.

## A second cut

By 0dacae38 the manual had 35,825 words, and the aim was still the 26,187 of 769a8c3. Both are `find docs -name '*.md' | xargs cat | wc -w`, which counts code and the bars of tables too.

| Option | Words | Outcome |
|---|---|---|
| Say each thing on one page, and drop mechanics that a header states, such as the threads, the probes of `--mean-recall` and a replica's standings | 3,950 | Chosen. This includes the alerts' conditions and the minor metrics, which `alerts.yml` and `/metrics` give. |
| List the flags without a table for each command | 600 | Chosen, though nearly all of that is markup. |
| Drop what the program says when it matters: the remedies in takedowns' errors, and the lesser thresholds of quality, which `judgement.cc` has | 950 | Chosen |
| List only the flags' names, and leave their meanings to `--help`, as 769a8c3 did | About 1,500 | Rejected. One page that can be searched is worth its words. |
| Move the proof and the pages for contributors out of `docs/` | About 3,800 | Rejected. It would change only the count. |

**The aim was missed.** We guessed that repeats and internals were a quarter of the prose, and they were a sixth. The concepts shrank, but most tasks are a tested script with a few rules, and most of the reference is a format or a limit.
769a8c3 had no list of flags, and nothing on seals, filters, added items, canaries, models, several vectors or regions.

Trying the manual's claims on a local cluster, and comparing its numbers with the source's constants, found these:

| The manual said | In fact |
|---|---|
| A refusal's `reason` says that `model` or `like_item_ids` could not be met. | Only with `UNAVAILABLE`. An unknown model or item is `NOT_FOUND`, with no reason. |
| The JSON example shows the fields that are always there. | It lacked `clusterId`. |
| `--json` has `generation` and `error`. | Each is there only where it applies. |
| Run `genpin drain --undo`, or `genpin keep --undo`. | Both fail without their argument. |
| The tutorial takes down video 34. | The catalog has no such video, so the step showed nothing. |
| `status` sent operators to "the runbook". | That page is gone. |

### What `--unsealed` no longer catches

The changelog now gives this list in one sentence. 0.5.0 caught:

- filler other than zeros in a first generation, among new items or in rows that no sample user has watched;
- an unwritten part of a tower, unless zeros fill 3% of its float weights or its hits fall;
- old rows that were centred or scaled, that fill up a catalog, or that no sample user has just watched, and a short stretch of the next run's rows;
- the vectors of a run that was held for its hits, an unrelated pair that passes by luck, and another tower under the name of a run from before 0.3.0;
- a lost Parquet part that only its job's list or its partition's `_SUCCESS` shows, a lost first part, and the halves of two exports.

## The manual of 0.8.0

A model that used 0.7.0 as a new team would found the task pages short and right, but often too compressed to act on. Known issues were 1,384 of the README's 2,308 words, and log positions were the idea most in its way.

| Finding | Change | What lost |
|---|---|---|
| Known issues filled the README. | It keeps four, and `docs/known-issues.md` has all, with what has never been run. | Linking to `bugs/README.md`. That lists what once went wrong, and not what to do today. |
| Positions were explained in pieces, on three task pages. | One concept page, with an example in numbers | Hiding them. `--as-of` already does that for the usual job, but both holds speak of them. |
| Rules for rare cases stood between the steps of a task. | They moved to the reference: checkpoints, lists of ids, and what earlier releases leave behind. Repairs moved to the page on recovery, and flags that only change the cost to one page. | Deleting them. Each is a limit or a step that someone needs once. |
| Terms were defined only where they were explained, so a reader who began elsewhere met them cold. | A list of terms, which the first cut had removed. *Floor* and *spare* now have one meaning each. | Renaming `model`, `tag` or `set`, which are in the API or the commands. |

So the manual grew again. Shorter sentences had been the cause of the complaint, and we did not aim at a count.
