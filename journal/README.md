# Journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses. Figures are
those of the commit and the machine of the time. [docs/](../docs) has the current ones, and designs that lost are
in [experiments/](../experiments) or in a commit that the entry names. [bugs/](bugs/README.md) has a file for each bug since 0.4.0.

| Search | The question |
|---|---|
| [rotated-codes](rotated-codes.md) | How does the guaranteed scan read only 32 bytes an item, and where do its bars come from? |
| [sieve](sieve.md) | How are most rows spared, and why is the scan still bound by its instructions? |
| [thresholds](thresholds.md) | How does a gateway know which score is good enough? |
| [paging](paging.md) | How does the recall bound hold when the exclusions are earlier answers? |
| [mean-recall](mean-recall.md) | Which tiles does `--mean-recall` visit, and what bounds its cost? |
| [probes](probes.md) | How does `--mean-recall` search a dealt index? |
| [peers](peers.md) | What do ScaNN and Faiss cost at the same recall? |
| [testing-the-guarantee](testing-the-guarantee.md) | How was the recall guarantee tested, and what broke? |
| [reading-the-proof](reading-the-proof.md) | What did a second reader find in the proof, and what did planted catalogs show? |
| [checking-the-upgrade](checking-the-upgrade.md) | Does a running cluster of 0.7.0 upgrade as the manual says, and do its clients still work? |
| [tally-scan](tally-scan.md) | How would loose looks be certified afterwards? |
| [dealt-scan](dealt-scan.md) | How is an index dealt at random, and how does a replica scan it? |
| [loss-table](loss-table.md) | Where do the loose bars come from, and why are strict ones not in a table? |
| [certifying-answers](certifying-answers.md) | When does a gateway accept an answer, and what is promised for a short one? |
| [scan-avx2](scan-avx2.md) | What does the tallied scan do without AVX-512? |
| [scan-figures](scan-figures.md) | What does the tallied scan cost, against 0.5.0 and the roofline? |
| [scan-limits](scan-limits.md) | What binds the tallied scan, and what made small passes cheaper? |
| [strict-rounds](strict-rounds.md) | What made strict rounds and the scoring of hits cheaper? |
| [small-passes](small-passes.md) | Why do small passes cost more, and what did not help? |
| [filters](filters.md) | How do filters, caps and Bloom filters act inside the scan? |
| [filter-costs](filter-costs.md) | Why do seen lists, long lists and caps cost so much, and what helped? |
| [filter-memory](filter-memory.md) | Where did filters wait for memory, and why were their thresholds too low? |
| [filter-passes](filter-passes.md) | Why do filters and seen lists cost more on a cluster? |
| [feed-probe](feed-probe.md) | Why did a feed's request cost five plain ones? |
| [ladder](ladder.md) | How does a request with a long seen list stay on the loose path? |
| [checking-the-ladder](checking-the-ladder.md) | What did a second reader find in that proof, and in 222,000 planted pages? |
| [parts-of-the-catalog](parts-of-the-catalog.md) | How do requests for fresh items, or for a few languages, pass most of the catalog over? |
| [masks](masks.md) | What made masks cheaper, and attributes smaller? |
| [either](either.md) | How does a filter say "or"? |
| [sources](sources.md) | How does one request fill a page from several sources? |
| [boosts](boosts.md) | How does a score gain freshness or quality under the same guarantee? |
| [masks-by-block](masks-by-block.md) | What does a replica spend on each tile and query? |
| [cost-of-a-hit](cost-of-a-hit.md) | Why does a hit take five to fourteen rows? |
| [fetching-tiles](fetching-tiles.md) | How are tiles fetched where prefetches are dropped? |
| [cheaper-planning](cheaper-planning.md) | What does planning a feed's request need? |
| [bolder-bars](bolder-bars.md) | How bold may the bars of a long answer be? |
| [smaller-rows](smaller-rows.md) | How few bytes can an item take without rounding, and what makes a load cheaper? |
| [several-vectors](several-vectors.md) | How does one search serve several vectors, liked items and explanations? |
| [added-parts](added-parts.md) | What do added items cost a scan, and how are they grouped? |
| [matrix-unit](matrix-unit.md) | What do sweeps gain on Intel's matrix unit? |
| [half-the-scan](half-the-scan.md) | Could the guaranteed scan cost half, as by buckets of one direction? |
| [four-hundred-million](four-hundred-million.md) | What would 400M items take? |
| [gpu-scan](gpu-scan.md) | Could a GPU scan exactly? |
| [scan-seams](scan-seams.md) | How do other scans and filters find room? |

| The request path | The question |
|---|---|
| [request-path](request-path.md) | What makes the tail on crowded machines, and what did each change to it gain? |
| [one-machine](one-machine.md) | Where did one machine's rate go in 0.5.0, and what is the hardware's limit? |
| [sustained-rate](sustained-rate.md) | What keeps the tail short near the peak? |
| [main-job-tail](main-job-tail.md) | What made the main job's tail, and its slow publish? |
| [request-costs](request-costs.md) | Where does a request's time go in a serving cluster? |
| [small-towers](small-towers.md) | Why are small towers run without ONNX Runtime? |
| [wide-rows](wide-rows.md) | What does a frame cost, and how far apart are batches? |
| [filter-interface](filter-interface.md) | How do attributes and filters reach the search, and how do they fail closed? |
| [frame-sections](frame-sections.md) | How do frames grow without another version? |
| [interfaces](interfaces.md) | What do JSON and unary calls cost a gateway? |
| [feature-costs](feature-costs.md) | Which interface is slow for which feature? |
| [uploads](uploads.md) | How much memory may a body hold while it arrives? |
| [slow-gateways](slow-gateways.md) | How do clients avoid a slow gateway? |
| [circular-scan](circular-scan.md) | Which copy gets a frame, when is it scanned, and when is it hedged? |
| [two-hundred-thousand](two-hundred-thousand.md) | Which layouts and passes hold the target on separate machines, and what made the tail? |
| [forty-million](forty-million.md) | Does the tallied scan hold the target at 2M and 40M items? |
| [load-control](load-control.md) | When does a request start, wait, get hedged or get refused? |
| [choosing-by-latency](choosing-by-latency.md) | How are replicas and gateways chosen? |
| [hedge-storms](hedge-storms.md) | Why did hedges prolong a hiccup? |
| [hedging-on-crowded-hosts](hedging-on-crowded-hosts.md) | Can any rule for hedges keep a feed in time where cores are stolen? |
| [earlier-fault-figures](earlier-fault-figures.md) | What did faults near the peak cost at earlier commits? |
| [fair-queue](fair-queue.md) | Who waits, and who is refused, under overload? |
| [usual-work](usual-work.md) | What is a costly request? |
| [queueing-target](queueing-target.md) | How long may started requests queue? |
| [writes-in-the-tail](writes-in-the-tail.md) | What do takedowns, changes, uploads and a load cost the requests beside them? |
| [costly-share](costly-share.md) | How much of a replica do costly frames get? |
| [stolen-slices](stolen-slices.md) | What happens to a slice whose thread loses its core? |
| [idle-cores-refuse](idle-cores-refuse.md) | What counts as queueing at a gateway? |
| [packed-hits](packed-hits.md) | How few bytes can a hit take? |
| [shard-guide](shard-guide.md) | Which shards may hold a named item? |
| [gateway-costs](gateway-costs.md) | What does each step of a gateway cost, beside the least? |
| [returned-attributes](returned-attributes.md) | How does an answer get its items' values, when shards keep hashes? |
| [following-a-request](following-a-request.md) | How is one slow request followed? |
| [client-protocols](client-protocols.md) | Why is gRPC served without gRPC's library? |
| [client-budget](client-budget.md) | How is memory charged to connections, whom does a gateway close, and when did a request arrive? |
| [json](json.md) | Why did our JSON reader go, and the writer stay? |
| [one-name](one-name.md) | How do clients follow DNS, and whose fault is a refusal? |
| [python-client](python-client.md) | How do a blocking and an asyncio client share their rules? |
| [tower-runtime](tower-runtime.md) | How is a tower loaded, fed and batched? |
| [tower-processes](tower-processes.md) | Why does each request get a run of its own, in a child process? |
| [tower-guards](tower-guards.md) | Which version of ONNX Runtime, and which of its faults do we mend? |
| [float64-features](float64-features.md) | How does a float64 input never get a rounded value? |
| [allocator](allocator.md) | Would another `malloc` make requests cheaper? |

| Rollouts | The question |
|---|---|
| [seals-from-files](seals-from-files.md) | Why is no live model inspected, and how does its code reach a new process? |
| [inventory](inventory.md) | What may the clean-up delete, and how is a whole state copied? |
| [store-identity](store-identity.md) | How is a store told from its copies? |
| [conversion](conversion.md) | How are old stores converted once, and earlier releases locked out? |
| [one-schema](one-schema.md) | When is an attribute declared, and what becomes of an old store's spellings and types? |
| [declared-inputs](declared-inputs.md) | Why do a header's words never decide what its cells mean? |
| [lagging-exports](lagging-exports.md) | How does a confirmed write outlast an export that never saw it? |
| [rollback-marks](rollback-marks.md) | Which exports does a rollback hold, and until when? |
| [route-versions](route-versions.md) | How do two regions deal users alike when a route's changes are delivered again? |
| [cutover-fence](cutover-fence.md) | How is a gateway that cannot be reached kept from answering from an old generation? |
| [safe-cutover](safe-cutover.md) | When is a cutover safe, and what keeps a hold in place? |
| [cutover-under-churn](cutover-under-churn.md) | How does a cutover commit in a fleet that never stands still? |
| [placement-under-churn](placement-under-churn.md) | How are shards placed while machines come and go? |
| [placement-under-tight-memory](placement-under-tight-memory.md) | What gives way when a replica is out of memory? |
| [controller-turns](controller-turns.md) | What does a controller's turn cost at 5,000 nodes? |
| [gateways-times-replicas](gateways-times-replicas.md) | What grew as gateways times replicas? |
| [a-thousand-nodes](a-thousand-nodes.md) | How do 1,000 nodes roll forward, on one machine and on ten? |
| [seals](seals.md) | How do a tower and its items prove that they belong together? |
| [proofs-and-guesses](proofs-and-guesses.md) | Which checks refuse an export, which hold it, and which guesses went? |
| [one-writer](one-writer.md) | Why has the takedown log one writer and a queue? |
| [item-log](item-log.md) | How is a video served within seconds, and never by another run? |
| [item-packs](item-packs.md) | How does a restart stay short, and work without the store? |
| [large-publish](large-publish.md) | What made a publish of 40M items slow? |
| [memory-ledger](memory-ledger.md) | How does a node account for its memory? |
| [rollout-cost](rollout-cost.md) | What do a build, a publish and a load cost? |
| [rollout-waits](rollout-waits.md) | What did a rollout on the fleet wait for? |
| [takedowns-from-a-service](takedowns-from-a-service.md) | How do many calls share a takedown's fence? |
| [publishing-an-export](publishing-an-export.md) | Where does the index go when `publish` builds it? |
| [keeping-generations](keeping-generations.md) | How is a generation kept, or forgotten, on purpose? |
| [several-models](several-models.md) | What belongs to a model, and what do models share? |
| [canary-commit-rule](canary-commit-rule.md) | How does a canary fit the commit rule? |
| [input-files](input-files.md) | Which columns, directories and lists were misread in silence? |
| [pairing-check](pairing-check.md) | How is a wrong pair of tower and index told from a right one? |
| [answer-quality](answer-quality.md) | How are broken item vectors told from a sound retraining? |
| [run-names](run-names.md) | How is a run's name held to one vector space, after its files are gone? |
| [one-run](one-run.md) | How are a late job, an overwritten file and unwritten rows told from a sound export? |
| [takedown-log](takedown-log.md) | How does a takedown cost only its size, and never a gateway's permit? |
| [binding-a-takedown](binding-a-takedown.md) | How does a takedown neither miss the gateways nor stop them? |
| [many-shards](many-shards.md) | How are many shards shared among processes, and moved? |
| [rows](rows.md) | Which machines hold the same shards, and when may one drop a copy? |
| [node-cache](node-cache.md) | How does a node fetch, resume and clean up its files? |
| [node-threads](node-threads.md) | How does loading stay out of the way of requests? |
| [loading-beside-the-scan](loading-beside-the-scan.md) | Why did a low priority not keep loaders from the cores? |
| [quiet-rollouts](quiet-rollouts.md) | Why did a rollout on one machine still break serving? |
| [rollouts-without-idle-cores](rollouts-without-idle-cores.md) | What share do loads, rollbacks and `publish` get, and why was an upload slow? |
| [keeping-memory](keeping-memory.md) | Why does a node never give a generation's memory back? |
| [store-clean-up](store-clean-up.md) | How are files deleted while others may be publishing them? |
| [etcd-client](etcd-client.md) | How does a thousand nodes' idle traffic stay cheap? |
| [s3-store](s3-store.md) | How is a store that is gone told from one that is empty? |
| [earlier-rollout-figures](earlier-rollout-figures.md) | What did rollouts and artifacts cost at earlier commits? |

| Running and checking | The question |
|---|---|
| [feed-figures](feed-figures.md) | What did the work on a feed's requests gain in a running cluster, and what lost? |
| [release-timings](release-timings.md) | What does 0.8.0 sustain on one machine, against 0.7.0 and the baseline, run by run? |
| [forty-million-feed](forty-million-feed.md) | What limits a feed over 40M items on separate machines? |
| [where-the-time-goes](where-the-time-goes.md) | Where does the time of the main job go at full size, beside the hardware's limit? |
| [first-feed-fleet](first-feed-fleet.md) | Where did it go on the first fleet, which had 16 sets and slower machines? |
| [feed-tail](feed-tail.md) | Where does a feed's time go on one machine? |
| [feed-workload](feed-workload.md) | What does a feed send, and what does 0.7.0 make of it? |
| [limits-without-a-fix](limits-without-a-fix.md) | Which bugs can no change to genpin fix? |
| [local-cluster](local-cluster.md) | How do many clusters share a machine, and survive restarts? |
| [security](security.md) | Who counts as a member of the cluster, and what does TLS cost? |
| [request-data](request-data.md) | Where did users' requests leak, and what keeps them out? |
| [guaranteed-speed](guaranteed-speed.md) | Why does the guaranteed search miss its speed targets, and what is next? |
| [baseline](baseline.md) | What are later versions measured against? |
| [separate-machines](separate-machines.md) | What did real networks, clocks and power losses show? |
| [two-regions](two-regions.md) | How do ids, positions and takedowns cross regions? |
| [fitting-in](fitting-in.md) | What should autoscalers and gRPC's own clients go by? |
| [checker](checker.md) | How is every sampled answer checked by brute force, quickly? |
| [fault-tests](fault-tests.md) | How are faults made, and can the tests fail? |
| [faults](faults.md) | What did a second, independent check find? |
| [independent-record](independent-record.md) | Do all features keep their promises together, under faults? |
| [sanitizers](sanitizers.md) | How do ASan and TSan work beside prebuilt libraries? |
| [ci-time](ci-time.md) | Where does the time of the tests go? |
| [layout](layout.md) | How are the sources and the manual divided? |
| [manual](manual.md) | How was the manual shortened, why is it still longer than 0.5.0's, and what stopped a newcomer? |

| Designs that are gone, last in 5724c97 | The question |
|---|---|
| [index-layout](index-layout.md) | An index on each shard, or one for the generation that the gateway plans? |
| [probing](probing.md) | How far must each request search, and how does it know that it was enough? |
| [scan](scan.md) | How does a replica score its items cheaply? |
| [lengths](lengths.md) | Why does a query leave a list before its end? |
| [choosing-lists](choosing-lists.md) | Does the gateway or the replica pick the lists? |
| [hidden-topics](hidden-topics.md) | Which answers come nearest the floor, and what keeps them from it? |
| [mixed-lists](mixed-lists.md) | Why did one answer in 50,000 break the floor, and how is a list tested? |
| [small-codes](small-codes.md) | Would smaller codes, or a full scan, be cheaper? |
| [dealing](dealing.md) | Should a list lie whole on one shard, or be split over all? |
| [transport](transport.md) | How long does a gateway gather requests, and which replica gets them? |
| [latency](latency.md) | Where do the milliseconds go on separate machines, and which ticks and turns save them? |
| [tail-and-overload](tail-and-overload.md) | When to hedge, and when to refuse? |
| [first-release-figures](first-release-figures.md) | How fast was the first release? |
| [partitions](partitions.md) | How does a gateway without etcd find shards, and how much may one mishap move? |
| [placement](placement.md) | Which shard does a new replica get? |

| Designs that are gone, last in 3368a36 | The question |
|---|---|
| [recall-guarantee](recall-guarantee.md) | How can the recall floor hold on any data? |
| [scan-costs](scan-costs.md) | What made the scan of signatures cheaper? |
| [shared-scan](shared-scan.md) | When does a replica scan, and for whom? |
| [dividing-work](dividing-work.md) | Which copy of a shard scans what? |
