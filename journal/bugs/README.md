# Bugs

One file for each: who found it, how it showed, its cause, the fix, its test and its cost. Numbers up to 139 were known at
0.4.0 (0a48b83). Those from 201 were found while these were being fixed, and many from 290 on were caused by a fix.
Those from 801 were known at 0.5.0 (769a8c3), and those from 851 were found after it. Those from 2001 were known at 0.6.0 (490e264), and those from 2201 were found after it. Those from 2701 were known at 0.7.0 (481b4d8b), and those from 2801 were found after it.

## The count at 0.7.0

| Bugs | All | Fixed | Open, in whole or part |
|---|---|---|---|
| Known at 0.6.0, from B2001 | 111 | 103 | 8 |
| Found since, from B2201 | 188 | 150 | 38 |
| Older | 454 | 435 | 19 |

By a reading of their files, about 40 of the 188 were caused by a fix, and about 20 more were gaps in one. The last testers still found new bugs, most of them in seals of PyTorch modules.

## What the fixes of 0.7.0 cost

`bench/run --items 300000 --hosts 4 --rate 10000 --seed 5519027 --seconds 20 --sample 2000`, three runs of each commit in turn, on one virtual
machine with 32 AMD EPYC cores. All six sustained the rate through a `publish` with a replica killed, and the checker passed them.

| | 0.6.0 (490e264) | With the fixes (6368c98) |
|---|---|---|
| CPU µs a request | 1,052 to 1,087 | 1,074 to 1,082 |
| Of that, the replicas | 871 to 893 | 884 to 892 |
| Of that, the gateway | 145 to 156 | 150 to 152 |
| p99, ms | 8.4 to 10.4 | 9.2 to 9.5 |

So those fixes show no cost. The later ones were timed in the same way, on another such machine, and all six runs passed again.
They took 1,004 to 1,112 µs a request (aa618a2), against 927 to 1,104 (eaf737c). They cost more in each pair, and 4% more in the one from which the host stole no time.

With seed 6630417, 8dcdb7f took 1,060 to 1,077 µs against 1,017 to 1,060 for 0.6.0, or 4% more by the medians. Its p99 was 9.1 to 11.5 ms, against 8.1, 8.7 and, in a run from which the host stole 9%, 23.9. All six passed.

The main job was timed last, with all fixes to the servers: `bench/run --hosts 4 --rate 10000 --seed 8127403 --seconds 30 --sample 2000`, which has 2M items.
The checker passed all six runs, and no request was refused or answered in part.

| Pair | CPU µs a request, 490e264 | f512713 | p99 in ms, 490e264 | f512713 | Stolen by the host |
|---|---|---|---|---|---|
| 1 | 2,310 | 1,971 | 19.3 | 35.3 | 0.2% and 9.5% |
| 2 | 2,183 | 2,196 | 20.1 | 18.7 | 2.0% and 1.4% |
| 3 | 2,302 | 2,256 | 17.0 | 16.2 | 0.1% and 0.3% |

The run that lost 9.5% did not sustain the rate: its worst window's p99 was 42.5 ms. The other pairs show no cost. The controller took 7.5 µs a request against 6.9.

The fixes were timed together, and not at the peak. Filters, JSON, writes and the Python client were not timed.

## What the fixes of 0.5.0 cost

`bench/run --hosts 4 --rate 10000 --seed 382916 --seconds 40 --sample 3000`, three runs of each commit in turn, on one virtual
machine with 32 AMD EPYC cores. That is 2M items, through a `publish` with a replica killed. The checker passed all six, and no
request was answered in part. One run of 0.4.0, which waited longest for the host's processors, refused 0.5%.

| | 0.4.0 (0a48b83) | With all fixes (3b56ffb) |
|---|---|---|
| CPU µs a request | 2,423 to 2,493 | 2,506 to 2,543 |
| Of that, the replicas | 2,124 to 2,214 | 2,205 to 2,256 |
| Of that, the gateway | 237 to 268 | 245 to 262 |
| Of that, etcd | 27 to 28 | 30 to 34 |
| p99, ms | 30.9 to 93.7 | 34.8 to 47.9 |
| Runs that sustained the rate | 0 | 1 |
| The rollout, s | 63 to 88 | 66 to 75 |

So a request costs about 2% more CPU. The latencies follow the wait for the host's processors, and say little. Earlier pairs showed 3% (a369006, seed 918273)
and no difference (7059142, seed 730115). At 300,000 items, 853647b took 1,101 to 1,216 µs and 948b812 took 1,118 to 1,183.

At this rate replicas spend their spare time on shorter passes, so the table cannot show what the looser bars of
[B50](B050-bound-for-short-pages.md) cost at the peak. That has not been measured. Nor have requests with features, or of over 64 KiB.

Some fixes wait where 0.4.0 went on:

| What waits | For how long |
|---|---|
| A commit that leaves a shard one copy | 6 s after the last change among the replicas (B502, B622, B741) |
| The next change after a killed `takedown` | Up to 12 s |
| `publish` on a cluster that has fallen idle | Up to 40 s |
| A gateway that is stopped during a trial | 1 s (B624) |
| A large upload beside many others | Up to 2 s over HTTP, and 3 s over gRPC (B711, B712) |

No format has a new version. Manifests, takedown entries and the record gain fields, and the store gains folders, which earlier releases pass over.

## Open

The [known issues](../../docs/known-issues.md) tell users of these.

| Bug | What went wrong | What is left |
|---|---|---|
| [B85](B085-takedowns-under-load.md) | Takedowns overloaded a busy cluster | On full cores, a stream of commands makes requests late |
| [B91](B091-old-etcd.md) | The manifests and the package shipped etcd 3.4 | The package's etcd, for local clusters |
| [B343](B343-very-uneven-zones.md) | Very uneven zones leave shards in one zone | All of it |
| [B503](B503-one-stream-still-ended.md) | An idle gateway of 256 MiB ended a lone stream of legal batches | Beside other large clients, or with less memory |
| [B525](B525-more-infinite-bounds.md) | More sound towers with infinite bounds were refused | Bounds that are looked up in a table |
| [B710](B710-overload-on-too-many-connections.md) | An overload on more connections than the limit collapsed | A client far over the limit loses connections in use |
| [B741](B741-restarts-elsewhere-spend-a-spare.md) | One replica's restarts let a commit spend another shard's last spare copy | A cutover can count on a silent spare copy |
| [B815](B815-stampede-without-a-controller.md) | Without a controller, every node reads the store | Each node reads at 32 MiB/s, however many they are |
| [B933](B933-stale-graph-sealed.md) | `write_tower` sealed the graph of an earlier checkpoint | Outside files that compiled code or a subprocess opens |
| [B1603](B1603-error-page-aborts-grpcio.md) | A proxy's error page can abort a Python caller | All of it |
| [B2061](B2061-changes-of-departed-items-pile-up.md) | Changes of attributes were never trimmed, and those of departed items stayed in memory | The last value of each id and attribute, and the ids of additions |
| [B2095](B2095-writer-never-left-a-stuck-controller.md) | A writer with a short timeout never left a stuck controller | The call that meets the stuck controller |
| [B2342](B2342-canary-or-hold-blocks-another-model.md) | One model's canary or held generation takes the room for every rollout | A canary keeps its room |
| [B2448](B2448-a-python-process-aborted-at-its-exit.md) | A Python process that had used the clients aborted at its exit | conda-forge's grpcio |
| [B2552](B2552-write-reached-an-alike-attribute.md) | A write to a dropped attribute counted for another with an alike name | What 0.7.0 logged under both spellings, or added under the other |
| [B2572](B2572-listing-a-gap-passed-the-leaders-memory-limit.md) | Listing a large gap took one leader after another past its memory limit | A gap of about 15M ids |

## Open, with no possible fix

In these a faulty input looks exactly like a sound one. [An entry](../limits-without-a-fix.md) has the arguments, and the manual lists them as [limits](../../docs/reference/limits.md#what-genpin-cannot-know).

| Bug | What went wrong | What is left |
|---|---|---|
| [B30](B030-item-job-stops-part-way.md) | An item job that stopped part of the way served a catalog of two runs | Only `--unsealed` |
| [B31](B031-unwritten-rows-not-zeros.md) | Unwritten rows went live if they were not zeros | Filler that the trainer itself saves, or that few users watch in an unsealed export |
| [B229](B229-old-request-newer-arrival.md) | A request on a stream took a later one's time of arrival | Standstills under 0.12 s |
| [B241](B241-bad-runs-push-out-a-good-model.md) | Four bad runs push out a good model that served briefly | Runs that served equally long, unless one is kept |
| [B342](B342-trial-misses-requests.md) | Requests that a trial does not meet escape it | Values that no request has had yet |
| [B529](B529-centred-export-of-two-runs.md) | An export of two runs passed if all its vectors were then centred or scaled | Only `--unsealed`, which also holds a sound export with a trained gain |
| [B801](B801-items-of-an-unpublished-checkpoint.md) | A tower passed with the items of a checkpoint that was never published | Only `--unsealed` |
| [B934](B934-tiny-sample-weakens-the-checks.md) | A tiny `--histories` turned the quality checks off | Samples of under 100 users |
| [B2040](B2040-empty-any-of-passed-everything.md) | An empty `any_of` beside another test passed everything | Callers' own gRPC stubs |
| [B2051](B2051-damaged-attribute-files.md) | Damaged or cut attribute files pass | Feather and CSV |
| [B2078](B2078-a-bake-ignored-a-gateway-without-etcd.md) | A bake took the silence of a gateway without etcd for health | A gateway that reaches neither etcd nor the leader |
| [B2516](B2516-a-new-frame-for-a-sorted-batch.md) | `embed_rows` refused a new frame of vectors for a sorted batch | Code that errs only on batches unlike the sample |

## Fixed

| Bug | What went wrong |
|---|---|
| [B1](B001-rollback-through-a-copy.md) | A publish or rollback through a copy of the store was acknowledged, and never served |
| [B2](B002-refused-rollback-serves.md) | A rollback through a copy of the store said `refused`, and served |
| [B3](B003-lost-reply-stores-a-change-twice.md) | A lost S3 reply stored a takedown change twice |
| [B4](B004-takedown-number-taken-by-another.md) | `takedown add` exited 0 although another command had taken its version's number |
| [B5](B005-controller-on-a-copy-acknowledges.md) | A controller on an old copy of the store acknowledged a takedown |
| [B6](B006-old-controller-marks-new-store.md) | An old cluster's controller wrote into a new cluster's store |
| [B7](B007-backup-reuses-an-id.md) | After a restore an id was claimed twice, and a rollback served the wrong model |
| [B8](B008-backup-serves-nothing.md) | A copy that was taken during a publish served nothing, and its rollback failed |
| [B9](B009-proxy-page-taken-for-a-write.md) | A proxy's page with status 200 counted as a stored write |
| [B10](B010-served-generation-reported-refused.md) | A suspended `publish` reported a generation that had served as `refused` |
| [B11](B011-served-generation-shown-superseded.md) | After a restore of etcd, `status` called a generation that had served `superseded` |
| [B12](B012-list-lost-under-a-stream.md) | A list that was lost during a stream of takedowns was never stored again |
| [B13](B013-damaged-entry-under-a-stream.md) | A damaged entry was never mended under a stream of takedowns |
| [B14](B014-old-command-after-a-restored-list.md) | After a lost list was stored again, the command of 0.3.0 took nothing down |
| [B15](B015-future-dated-file.md) | One file dated in the future made the clean-up delete a running publish's files |
| [B16](B016-copy-drops-proven-model.md) | In a copy without file times, the clean-up deleted the proven model |
| [B17](B017-rolled-back-to-model-deleted.md) | The model that was last rolled back to was deleted after 16 more generations |
| [B18](B018-paused-clean-up.md) | A clean-up that was paused for 90 s could delete a file that was published again |
| [B19](B019-stray-quote-swallows-rows.md) | One stray quote dropped the rows after it from a takedown |
| [B20](B020-row-numbers-taken-down.md) | A sheet's ID column of row numbers was taken down in place of its videos |
| [B21](B021-rows-above-a-header.md) | Rows with unreadable ids above a later header were dropped as a title |
| [B22](B022-input-cut-short.md) | A failed read of standard input passed for the end of the list |
| [B23](B023-output-cut-short.md) | `takedown list > FILE` exited 0 on a full disk |
| [B24](B024-export-not-synced.md) | `write_export` never synced |
| [B25](B025-job-skips-export.md) | The Kubernetes job skipped an export for good |
| [B26](B026-parquet-part-lost.md) | A Parquet part that was lost with its checksum was not noticed |
| [B27](B027-stored-tower-not-the-checked-one.md) | The tower that `publish` stored was not the one that it checked |
| [B28](B028-sparse-training-hides-new-tower.md) | After sparse training a new tower was taken for the old one |
| [B29](B029-stale-vectors-after-upgrade.md) | After an upgrade, the previous run's vectors passed with a new tower |
| [B32](B032-padding-side-guessed.md) | `publish` guessed the wrong side of padding for a causal tower |
| [B33](B033-padding-id-guessed.md) | `publish` guessed the wrong padding id |
| [B34](B034-ids-one-row-out-of-step.md) | Ids that were one row out of step passed the pairing check |
| [B35](B035-quality-hold-compared-two-samples.md) | The quality hold passed broken exports, and held a sound one for its sample |
| [B36](B036-new-user-gets-noise.md) | A new user got 200 arbitrary items, and `publish` was silent |
| [B37](B037-publish-cancels-rollback.md) | A scheduled publish cancelled an emergency rollback |
| [B38](B038-old-task-replaces-newer-model.md) | A retried old task replaced a newer model |
| [B39](B039-accept-cost-skips-other-holds.md) | `--accept-cost` also skipped the holds for quality, refusals and a rolled-back run |
| [B40](B040-rollback-forgotten.md) | The `rolled-back` hold was forgotten after 17 generations, and missed a new name |
| [B41](B041-acceptance-outlives-generation.md) | An acceptance carried over to a generation that the command of 0.2.0 staged |
| [B42](B042-octal-generation.md) | `rollback --to 0000000010` served generation 8 |
| [B43](B043-integer-mean.md) | The mean of integers wrapped around in a tower |
| [B44](B044-python-client-cuts-ids.md) | The Python client cut a NumPy array of ids in silence |
| [B45](B045-get-many-retired-answers.md) | `get_many` handed over retired answers |
| [B46](B046-mean-recall-not-measured.md) | `--mean-recall` was promised where it was not met |
| [B47](B047-mean-recall-depends-on-batch.md) | Under `--mean-recall` one request got different answers |
| [B48](B048-mean-recall-missed-in-upgrade.md) | `--mean-recall` was missed half-way through an upgrade |
| [B49](B049-runaway-neighbour.md) | A runaway request got a sound neighbour refused as invalid |
| [B50](B050-bound-for-short-pages.md) | The recall bound did not hold for pages under 200 |
| [B51](B051-old-view-unloads-every-shard.md) | A controller that took over with an old view made every replica drop the serving generation |
| [B52](B052-old-view-moves-shards-to-departed-replicas.md) | A late takeover moved shards to replicas that had left |
| [B53](B053-quick-restore-unloads-every-shard.md) | A quick restore of etcd unloaded every shard |
| [B54](B054-restored-etcd-brings-back-old-addresses.md) | A restored snapshot brought back old addresses, and serving stopped |
| [B55](B055-roster-forgets-stopped-replicas.md) | The roster forgot a replica as it stopped |
| [B56](B056-replica-without-etcd-forgotten.md) | A replica that lacked only etcd was forgotten at the next cutover |
| [B57](B057-quiet-watch.md) | A gateway whose watch went quiet answered in part for up to 40 s |
| [B58](B058-reset-gives-partial.md) | A reset connection gave a partial answer at once |
| [B59](B059-silent-copies-one-by-one.md) | With many silent copies, a costly request timed out |
| [B60](B060-slow-names-cut-off-replicas.md) | With a slow name server, a gateway never reconnected |
| [B61](B061-one-name-blocks-others.md) | One unanswered name blocked the dials to all others |
| [B62](B062-slow-names-cut-off-etcd.md) | Slow names cut nodes off from etcd and S3 |
| [B63](B063-trial-without-answers.md) | The trial passed a generation that answered nothing |
| [B64](B064-trial-waits-for-ever.md) | One gateway that refused for lack of the store stopped every publish |
| [B65](B065-leader-keeps-lead-without-store.md) | A leader without the store led on |
| [B66](B066-timeout-overrun.md) | `--timeout` was overrun by 72 s while the store hung, and the generation stayed staged |
| [B67](B067-burst-of-takedowns.md) | A burst of takedowns failed, and kept a rollback out |
| [B68](B068-very-large-takedown.md) | A takedown of 20 million ids stopped the gateways for 9 s |
| [B69](B069-rollout-never-ends-when-sets-shrink.md) | A rollout never ended if the sets became fewer during it, and a slow reboot moved too much |
| [B70](B070-hung-disk.md) | A replica with a hung disk showed no problem, and was never replaced |
| [B71](B071-full-store-never-cleaned.md) | A full store was never cleaned |
| [B72](B072-damaged-claim.md) | One damaged old claim stopped every `publish`, and `recover` |
| [B73](B073-hidden-file-among-markers.md) | A hidden file among the markers stopped publishes and restarted gateways |
| [B74](B074-status-fails-while-etcd-is-full.md) | `status` failed while etcd was full, and one lagging member failed every call |
| [B75](B075-new-cluster-refuses-users.md) | After the runbook's recovery from a lost store, users with `min_generation` were refused |
| [B76](B076-etcd-member-with-new-volume.md) | An etcd member that lost its volume never returned, and `status` was silent |
| [B77](B077-nested-field.md) | One small request got its whole group refused |
| [B78](B078-json-features-memory.md) | Four legal JSON bodies took a gateway past its memory limit |
| [B79](B079-tls-resumption.md) | An expired certificate was served through TLS resumption |
| [B80](B080-costly-requests-crowd-out.md) | A few costly requests could take a gateway from the rest |
| [B81](B081-ties-stall-the-scan.md) | New users stalled the cluster if every item had the same first coordinate |
| [B82](B082-json-collapses.md) | JSON collapsed under overload |
| [B83](B083-small-gateway-ends-stream.md) | A gateway with 512 MiB ended a sound stream under overload |
| [B84](B084-large-count-starves.md) | Requests with a large `count` starved at half load |
| [B86](B086-malformed-date.md) | A tower's process inherited the S3 keys |
| [B86](B086-tower-environment.md) | A tower's process inherited the S3 keys |
| [B87](B087-old-manifests-hold-features.md) | Manifests of releases before 0.4.0 keep sample users' features |
| [B88](B088-package-reads-build-paths.md) | The package read files under the paths of the machine that built it |
| [B89](B089-etcd-peer-port.md) | A node's certificate opened etcd's peer port in a local cluster |
| [B90](B090-half-written-authorities.md) | A half-written file of authorities was taken into use |
| [B92](B092-retired-tower-heap.md) | A retired tower's heap stayed counted, so no third generation loaded |
| [B93](B093-lost-tower.md) | A gateway that could not reload its tower stayed ready |
| [B94](B094-stopped-tower-process.md) | A stopped spare tower process blocked every rollout, and SIGTERM |
| [B95](B095-withdrawn-tower-load.md) | A rollback waited for the whole load of the tower that it withdrew |
| [B96](B096-removed-package.md) | A gateway loaded no tower once its package was removed |
| [B97](B097-failed-sendmsg.md) | One failed sendmsg could deadlock a gateway's workers |
| [B98](B098-no-thread-aborts.md) | A node aborted when it could not start a thread |
| [B99](B099-no-descriptor-aborts.md) | A replica that was out of descriptors aborted at the next rollout |
| [B100](B100-killed-host-memory.md) | A killed tower host left an uncounted copy of the weights |
| [B101](B101-runs-outside-limit.md) | A tower's runs lay outside the memory limit |
| [B102](B102-load-scratch.md) | A load that passed the memory check went past the limit |
| [B103](B103-past-overload.md) | An overload that was over blocked later rollouts |
| [B104](B104-requests-pass-limit.md) | A silent shard under load took a gateway past its limit |
| [B105](B105-live-shards-as-cache.md) | From the third generation on, the kernel counted live shards as cache |
| [B106](B106-many-shards-grow-with-their-square.md) | Memory and etcd's traffic grew with the square of the shards |
| [B107](B107-python-client-after-fork.md) | The Python client hung after a fork |
| [B108](B108-python-client-dead-connection.md) | The Python client kept a dead connection |
| [B109](B109-cpp-client-aborts.md) | The C++ client aborted the program that used it |
| [B110](B110-retries-on-dead-addresses.md) | Both clients spent their retries on dead addresses |
| [B111](B111-cpp-client-broken-utf8.md) | One user's broken UTF-8 failed other users' requests |
| [B112](B112-id-table-held-as-unwritten.md) | The PyTorch example was held on MovieTweetings |
| [B113](B113-fixed-length-view-feature.md) | A tower of fixed history length could not take a feature for each view |
| [B114](B114-float16-table.md) | A float16 tower converted its whole table for every request |
| [B115](B115-sparse-retraining-refused.md) | Sound sparse retraining was refused as a late item job |
| [B116](B116-infinite-bounds-refused.md) | Infinite bounds were refused as a diverged model |
| [B117](B117-mended-tower-refused.md) | The repair of a half-written tower was refused under both names |
| [B118](B118-loop-arena.md) | A tower with a Loop was refused for memory that it did not use |
| [B119](B119-get-many-message-size.md) | `get_many` built messages over 4 MiB |
| [B120](B120-python-client-early-certificate.md) | The Python client took a certificate that was not yet valid |
| [B121](B121-async-client-cancelled.md) | `AsyncClient` raised `CancelledError` in tasks that nobody had cancelled |
| [B122](B122-numpy-booleans.md) | NumPy booleans were refused |
| [B123](B123-export-beside-tower-data.md) | `write_export` failed beside a `tower.data` |
| [B124](B124-s3-retries.md) | S3 errors of unknown names were tried once, and SlowDown used up the retries of others |
| [B125](B125-slow-uploads.md) | A slow completion, or a slow link, failed an upload |
| [B126](B126-overwriting-store-stops-no-controller.md) | A store that overwrites stopped no controller |
| [B127](B127-protocol-details.md) | Three details of the protocols were not as documented |
| [B128](B128-upgrade-takes-last-gateway.md) | `upgrade next` listed the last working gateway |
| [B129](B129-upgrade-lists-every-replica.md) | From 0.1.0, `upgrade next` listed every replica at once |
| [B130](B130-upgrade-ends-half-done.md) | `upgrade next` listed nothing while old replicas remained |
| [B131](B131-takedown-fails-after-going-back.md) | After going back to the controllers of 0.3.0, every takedown failed |
| [B132](B132-controller-without-etcd-shows-the-past.md) | A controller without etcd stayed ready and showed the past |
| [B133](B133-generation-age-drops.md) | The serving generation's age dropped to 0, which ended its alert |
| [B134](B134-fenced-alert-misses-new-gateway.md) | `GenpinGatewayFenced` was silent for a gateway that had just started |
| [B135](B135-interrupted-up.md) | An interrupted `cluster up` left processes that `down` missed |
| [B136](B136-up-with-small-replica.md) | `cluster up` failed for a replica that is too small for shards |
| [B137](B137-refused-up.md) | A refused `cluster up` spoiled its directory |
| [B138](B138-unit-cannot-write-store.md) | The systemd unit could not write a directory store |
| [B139](B139-documents-disagree.md) | Documents contradicted the code, or each other |
| [B201](B201-batched-long-history.md) | With `--batch-users`, a long history's vector depended on its neighbour's length |
| [B202](B202-parquet-parts-out-of-order.md) | Parquet parts of ids and of vectors were paired out of order |
| [B203](B203-ids-override-parquet-ids.md) | `--ids` overrode a Parquet file's own ids in silence |
| [B204](B204-unfinished-partition.md) | An unfinished Spark partition passed on yesterday's `_SUCCESS` |
| [B205](B205-feature-taken-for-length.md) | A feature that the sample lacked was fed the history's length |
| [B206](B206-feature-named-weights.md) | A feature named `weights` was ignored |
| [B207](B207-int8-not-loaded.md) | Ordinary int8 towers did not load |
| [B208](B208-int8-table.md) | An int8 tower dequantised its whole table for every request |
| [B209](B209-export-records-rounded-hash.md) | `write_export` recorded wrong vectors for a tower that hashes ids |
| [B210](B210-type-inference-crash.md) | Our type inference crashed on sound towers |
| [B211](B211-float16-einsum.md) | The mend around Einsum rounded a float16 tower |
| [B212](B212-get-many-raises.md) | `get_many` raised for one request that could not be encoded |
| [B213](B213-index-on-mount-point.md) | `index build --out` on a mount point failed after all the work |
| [B214](B214-query-misreads-flags.md) | `query` read a null feature as 0, and `--count 010` as 8 |
| [B215](B215-copy-uses-the-originals-replicas.md) | A cluster started from a copy of a store used the original's replicas |
| [B216](B216-copy-that-is-ahead.md) | `recover`, or one gateway, with a copy of the store that was ahead stopped the cluster |
| [B217](B217-hold-credits-wrong-model.md) | A long hold credited the wrong model as proven |
| [B218](B218-total-outage-pages-nobody.md) | A total outage paged nobody |
| [B219](B219-list-after-restore.md) | After a restore of etcd, `takedown list` left out acknowledged takedowns |
| [B220](B220-grouped-digits.md) | `takedown add 1,034` took down 1 and 34 |
| [B221](B221-controller-certificate-not-in-status.md) | `status` was silent about a controller's certificate |
| [B222](B222-takedowns-cut-trial.md) | Under takedowns the trial skipped all gateways but the first |
| [B223](B223-accept-skips-trial.md) | Accepting one hold set aside the rest of the trial |
| [B224](B224-stalled-takedown-applies-twice.md) | A stalled takedown command applied its change twice |
| [B225](B225-inverted-mask-at-batch-one.md) | An inverted mask went live if the tower's batch was fixed at 1 |
| [B226](B226-input-with-default.md) | A tower's input that has a default was never fed |
| [B227](B227-old-opset-function.md) | The mends broke local functions of opset 13 and 14 |
| [B228](B228-rollback-leaves-out-loading-gateway.md) | A rollback committed without a gateway that was still loading |
| [B230](B230-old-gateway-mixes-users.md) | Half-way through an upgrade, a gateway of 0.3.0 mixed users |
| [B231](B231-old-index-skips-zero-hold.md) | An index that 0.3.0 built skipped the hold for zeros |
| [B232](B232-drain-leaves-no-room.md) | `drain` left no memory for a rollback |
| [B233](B233-authority-warning-ends-early.md) | A change of authority ended the old root's warning |
| [B234](B234-json-silent-on-absent-export.md) | `publish --json` printed nothing if the export was absent |
| [B235](B235-damaged-file-alert-misses-repeat.md) | `GenpinDamagedFile` missed damage that was found at two starts in a row |
| [B240](B240-abort-through-a-copy.md) | An abort through a copy of the store was undone by a restore of etcd |
| [B242](B242-copy-in-name-order-lacks-the-list.md) | A copy of a running store in the order of names could lack the takedown list |
| [B250](B250-failed-takedown-comes-with-the-next.md) | A takedown change that failed took effect with anyone's next change |
| [B251](B251-restart-replays-every-takedown.md) | A gateway that started replayed up to ten minutes of takedowns, one by one |
| [B252](B252-takedown-stops-gateways-without-the-store.md) | A takedown that exited 0 stopped the gateways that could not read the store |
| [B260](B260-batches-may-mix-users.md) | With `--batch-users`, a tower could mix users whom the sample lacked |
| [B261](B261-no-known-answers.md) | A tower that failed on features of 0 and 1 got no known answers |
| [B270](B270-replica-waiting-for-its-name-is-unknown.md) | A replica that waited for its old name was ready, and unknown to the gateways |
| [B271](B271-stuck-alert-after-recover.md) | `GenpinRolloutStuck` could fire just after `recover` |
| [B272](B272-shard-a-copy-short-for-five-minutes.md) | A lost machine left its shards a copy short for 5 minutes |
| [B280](B280-address-limit.md) | No tower ran under ulimit -v |
| [B281](B281-unreadable-file-deleted.md) | A node deleted a sound file that it could not open |
| [B282](B282-shared-download.md) | Two generations that share a file wrote into one download |
| [B283](B283-identity-not-rewritten.md) | Identity.json was not written again after a wipe |
| [B284](B284-predecessor-without-etcd.md) | A gateway without etcd never dropped the previous generation to make room |
| [B290](B290-get-many-other-users.md) | The fix of B45 gave one user another's answer |
| [B291](B291-get-many-starves.md) | The fix of B45 refused most of a list while takedowns came |
| [B292](B292-get-many-during-upgrade.md) | The fix of B45 refused sound answers during an upgrade |
| [B293](B293-client-sticks-to-silent-gateway.md) | The fix of B110 kept the C++ client on a frozen gateway |
| [B294](B294-large-feature-turns-negative.md) | The fix of B44 made an integer feature from 2^63 negative |
| [B295](B295-build-output-committed.md) | A source archive installed the old Python client |
| [B301](B301-removal-mixes-two-lists.md) | A fix for B85 let an answer mix two takedown lists |
| [B302](B302-withdrawn-change-goes-into-force.md) | A withdrawn takedown change went into force without its withdrawal |
| [B303](B303-gateway-on-copy-serves-takedown.md) | A gateway on a copy of the store that was ahead served a takedown |
| [B304](B304-ordinary-titles-refused.md) | Ordinary titles were refused, and a stray quote with a comma dropped a row |
| [B305](B305-backup-lacks-takedown-list.md) | A backup by the runbook could lack the takedown list |
| [B306](B306-slow-store-never-acknowledges.md) | On a slow store no takedown was ever acknowledged |
| [B307](B307-history-never-mended.md) | On a distant store the history was never mended, and the lead kept changing |
| [B308](B308-trial-blind-to-memory.md) | The trial passed a tower that the gateway had no memory to run |
| [B309](B309-held-generation-takes-memory.md) | A generation that did not fit took the serving one's memory |
| [B310](B310-lost-tower-behind-staged.md) | A lost serving tower was not loaded again behind a staged one |
| [B311](B311-upgrade-trusts-refusing-gateway.md) | `upgrade next` still listed the last gateway that answered |
| [B312](B312-member-check-aborts-controller.md) | The check of etcd's members aborted a controller that was short of descriptors |
| [B313](B313-lead-flaps-on-unwritable-store.md) | With a store that took no writes, the lead changed every 11 s |
| [B314](B314-own-traffic-holds-sound-model.md) | A better model was held when the sample was the cluster's own traffic |
| [B315](B315-changed-feature-skips-quality.md) | A dropped or widened feature turned off the holds for hits and overlap |
| [B316](B316-tower-exported-again.md) | A tower that was exported again was taken for a new one |
| [B317](B317-item-job-stops-early.md) | With rows by popularity, an item job that died at 40% went live |
| [B318](B318-held-run-frees-its-vectors.md) | Any doubt about a run freed its vectors for the next tower |
| [B319](B319-ids-beside-two-id-columns.md) | `--ids` overrode a table's own ids if it also had `creator_id` |
| [B320](B320-new-videos-hide-faults.md) | Garbage rows and lost hits passed when the catalog had many new videos |
| [B321](B321-looked-up-infinities-and-part-names.md) | Infinite rows passed through `Max`, and a lost part under other names |
| [B323](B323-woken-controller-skips-trial.md) | A controller that woke from a pause skipped the trial |
| [B324](B324-export-refuses-int8.md) | `write_export` failed on ordinary int8 towers |
| [B325](B325-tests-crash-at-exit.md) | A test program could crash after its last test |
| [B330](B330-long-turns-starve-a-port.md) | Large messages held up every round of a port's loop |
| [B340](B340-accepted-cost-hides-machine-cost.md) | Accepting one role's cost hid what the other added to the machines |
| [B341](B341-slow-etcd-costs-the-lead.md) | A slow etcd cost the leader its lease |
| [B344](B344-two-tests-less-strict.md) | Two tests had become less strict |
| [B345](B345-hold-keeps-one-slow-second.md) | A hold kept the latency of one slow second |
| [B350](B350-overlapping-withdrawals.md) | Two failed changes to one id could leave it changed |
| [B351](B351-full-store-does-not-show.md) | `status` did not show a full store |
| [B360](B360-new-model-taken-for-an-old-one.md) | A new model was held as an earlier one |
| [B361](B361-unrelated-pair-passes.md) | An unrelated pair passed by luck as a first generation |
| [B370](B370-lost-tower-behind-rollback.md) | A lost tower's reload waited behind a rollback's load |
| [B371](B371-scores-summed-in-float32.md) | Among near copies, rounding chose the answer |
| [B372](B372-load-spends-the-quota.md) | A load spent a node's CPU quota, and the kernel stopped its serving threads |
| [B400](B400-staged-shards-squeeze-out-the-floor.md) | A replica that loaded a staged generation first never loaded a serving shard |
| [B401](B401-takedown-list-passes-memory-limit.md) | A legal takedown list took every node past its memory limit |
| [B402](B402-runners-pass-the-limit.md) | With many cores, towers' processes took a gateway past its limit |
| [B403](B403-json-values-pass-memory-limit.md) | JSON bodies of under 1 MB took a gateway past its memory limit |
| [B404](B404-lost-serving-tower-skips-trial.md) | One kill of the serving tower's process skipped the trial |
| [B405](B405-trial-blind-when-both-lack-room.md) | The trial passed a tower whose weights took the room for its runs |
| [B406](B406-scan-threads-keep-memory.md) | After an overload, a replica with many cores had no room for a rollout |
| [B407](B407-staged-size-keeps-shard-missing.md) | A staged generation that was too large kept a lost shard from being placed |
| [B408](B408-outage-skips-trial.md) | After a short outage a busy cluster counted as idle |
| [B409](B409-commit-on-half-returned-view.md) | When etcd came back, the leader committed on the first statuses to return |
| [B410](B410-small-gateway-ends-stream.md) | A gateway of 256 MiB still ended a sound stream |
| [B420](B420-qat-weights-saturate.md) | A tower from quantisation-aware training gave wrong vectors without VNNI |
| [B421](B421-first-publish-after-upgrade.md) | While a generation of 0.4.0 served, a far worse model was not held |
| [B422](B422-dropped-feature-lowers-the-bar.md) | A dropped or renamed feature still turned off the hold for hits |
| [B423](B423-zero-rows-free-the-tower.md) | A few zero rows let the serving tower go live with the next run's vectors |
| [B424](B424-part-numbers-after-other-digits.md) | A lost middle part passed if its name had an earlier digit |
| [B425](B425-random-part-names-refused.md) | Whole exports with random part names were refused now and then |
| [B426](B426-late-tower-calibrated-again.md) | A late tower went live with the next run's vectors if it was calibrated again |
| [B427](B427-one-refusal-stops-renewal.md) | One refusal in `get_many` got all outdated answers refused unasked |
| [B428](B428-package-without-libraries.md) | The package had no libraries if the toolchain's path had a link |
| [B429](B429-null-features-raise.md) | `get_many` raised for one request with `features=None` |
| [B430](B430-busy-gateway-taken-for-silent.md) | With a slow tower, a second gateway made `get_many` fail every request |
| [B440](B440-backup-has-a-gap-in-the-list.md) | A backup by the runbook could restore a cluster in which every `takedown add` failed |
| [B441](B441-joined-files-fuse-two-ids.md) | Joined takedown files fused two ids at a byte-order mark |
| [B442](B442-row-taken-for-title.md) | A row above the header was dropped as a title, and a title was taken for the header |
| [B443](B443-adopted-store-forgets-a-rollback.md) | After `recover --adopt-store`, a model that was rolled back went live without a hold |
| [B444](B444-two-documented-steps.md) | Two documented steps did not work as written |
| [B445](B445-marked-id-swallowed.md) | A stray quote swallowed a row whose id was marked, and `1,234,` was two ids |
| [B446](B446-backup-needs-bash.md) | The runbook's backup copied in the wrong order under `sh` |
| [B447](B447-own-certificates-refused.md) | `cluster up --tls` failed on a user's own certificates |
| [B448](B448-false-races-on-notifications.md) | The thread sanitizer reported false races around `absl::Notification` |
| [B460](B460-outage-of-etcd-revives-a-killed-change.md) | After an outage of etcd, a killed takedown change takes effect with the next one |
| [B461](B461-long-changes-at-once-pass-the-memory-limit.md) | Long takedown changes that run at once take nodes past their memory limit |
| [B462](B462-title-with-a-date-taken-for-the-header.md) | A title with a date beside it is taken for the header |
| [B470](B470-rolled-back-model-calibrated-again.md) | A rolled-back model goes live again if its int8 export is calibrated again |
| [B471](B471-repaired-history-length-held.md) | The repair of a history's length is held as the model that was rolled back |
| [B472](B472-two-workers-parts-refused.md) | A whole export is refused if two workers take turns at the parts' numbers |
| [B473](B473-listed-part-in-partition.md) | A lost part that _SUCCESS lists passes if another partition has its name |
| [B474](B474-views-at-different-times.md) | A tower that needs its views at different times is refused |
| [B480](B480-pause-in-a-parse-counts-twice.md) | After a pause, a gateway takes no large request for as long again |
| [B481](B481-lapses-stall-an-idle-rollout.md) | One gateway's short lapses stall an idle cluster's publish, with no hold |
| [B500](B500-trial-passes-a-hungrier-tower.md) | The trial passed a tower that needs more memory for its runs |
| [B501](B501-trial-copies-pass-the-limit.md) | The trial's copies of large requests took a gateway past its limit |
| [B502](B502-leases-that-end-one-by-one.md) | A commit spent the last spare copy while leases ended one by one |
| [B504](B504-gives-way-only-once.md) | A staged generation made way for a lost tower only once |
| [B505](B505-outage-spends-the-wait-for-traffic.md) | An outage used up the trial's wait for traffic |
| [B520](B520-newest-view-without-weight.md) | A sample whose requests end in a view of weight 0 turned the quality checks off |
| [B521](B521-dropped-feature-with-default.md) | A dropped feature with a default lowered the bar for hits |
| [B522](B522-recorded-name-adds-old-vectors.md) | A run's second catalog could be filled up with an earlier run's vectors |
| [B523](B523-filler-that-is-not-normal-noise.md) | Unwritten rows passed if their filler was not normal noise |
| [B524](B524-int8-tower-refused-by-rounding.md) | A sound int8 tower was refused now and then for depending on its neighbours |
| [B526](B526-rolled-back-run-named-after-its-twin.md) | A bad calibration that was rolled back went live again, as the good one |
| [B527](B527-zero-rows-free-tower-in-large-catalog.md) | In a large catalog, a few zero rows still let a late tower go live |
| [B528](B528-repair-of-tower-held-for-hits.md) | The repair of a tower that was held for its hits is refused |
| [B530](B530-narrow-table-of-tags-held.md) | A table from ids to tags was held for its zeros if it had 8 or 16 bits |
| [B531](B531-export-of-refilled-histories.md) | `write_export` wrote the last request for all, if a generator refilled one array |
| [B532](B532-error-under-status-200-tried-once.md) | An S3 error that came under status 200 was tried once |
| [B533](B533-sample-with-cut-feature.md) | A sample was refused if a feature for each view was cut to a fixed length |
| [B534](B534-nan-in-an-unused-feature.md) | A NaN in a feature that the tower does not use was refused |
| [B535](B535-unrelated-pair-small-sample.md) | An unrelated pair passed as a first generation if the sample was small |
| [B536](B536-luck-in-many-dimensions.md) | An unrelated pair passed by luck over 256 dimensions |
| [B540](B540-first-try-of-a-deletion-arrives-late.md) | The first try of a retried deletion took a file that was published again |
| [B541](B541-more-titles-taken-for-the-header.md) | A title was still taken for the header |
| [B542](B542-stray-quote-swallows-a-short-row.md) | Two stray quotes swallowed a row that lacked its last cell |
| [B543](B543-stale-stamp-blocks-abort.md) | After going back to the controllers of 0.4.0, `abort` could refuse the right store for good |
| [B544](B544-abort-through-hard-links.md) | An abort through a copy that kept its times was undone by a restore of etcd |
| [B545](B545-mending-etcd-restarts-healthy-members.md) | The runbook's repair of an etcd member took the healthy ones away on Kubernetes |
| [B546](B546-sudo-locks-nodes-out-of-the-store.md) | Commands under sudo made folders in the store that the controllers could not write |
| [B547](B547-interrupted-certificates-spoil-a-directory.md) | An interrupted `cluster up --tls` spoiled its directory |
| [B548](B548-renamed-rolled-back-model-with-other-items.md) | A rolled-back model passed under a new name with one more item, once its files were gone |
| [B549](B549-fenced-alert-silent-without-a-record.md) | `GenpinGatewayFenced` was silent while etcd had no record |
| [B550](B550-restarted-gateways-count-as-lost.md) | Gateways that were restarted in good order counted as lost to the trial |
| [B551](B551-row-numbers-under-an-items-name.md) | Row numbers were taken down if their column was named for items |
| [B552](B552-stray-quote-swallows-an-annotated-id.md) | Stray quotes swallowed a row that had words beside its id |
| [B560](B560-title-that-begins-with-a-year.md) | A takedown file titled `2027: removals` was refused |
| [B570](B570-replaced-part-is-read.md) | A part that its job had replaced was read |
| [B571](B571-killed-publish-leaves-files.md) | An interrupted or killed `publish` left the serving tower or shards in `TMPDIR` |
| [B580](B580-json-rounds-an-integer.md) | JSON rounded an integer that was written as a float |
| [B581](B581-costly-run-waits-without-end.md) | A costly run could wait for a runner without end |
| [B582](B582-pause-charged-to-a-priority.md) | A replica charged a pause to the priority that it was scanning for |
| [B583](B583-lost-tower-backs-off.md) | A gateway waited up to 30 s to load its serving tower again |
| [B584](B584-costly-run-rests-beside-an-idle-core.md) | A costly run rested for half of its time beside an idle core |
| [B590](B590-lost-shard-test-races-placement.md) | The test of a shard lost in mid-rollout raced with placement |
| [B591](B591-overload-test-samples-no-answer.md) | The overload test could sample no answer |
| [B592](B592-more-tests-less-strict.md) | More tests had become less strict than in 0.4.0 |
| [B593](B593-trial-passes-over-a-returned-gateway.md) | A trial that had just stopped one gateway was risked on the only other |
| [B594](B594-tests-that-need-cpu.md) | Three tests failed now and then on a crowded machine, and no fault was found |
| [B600](B600-short-answers-unaudited.md) | Answers for a `count` under 200 were never audited |
| [B601](B601-status-calls-copies-replicas.md) | `status` called copies of shards replicas |
| [B620](B620-starting-gateway-builds-every-list.md) | A gateway that started built a takedown list for every long change |
| [B621](B621-removals-at-once-pass-the-limit.md) | Long removals or many short additions at once took a gateway past its memory limit |
| [B622](B622-restarting-replicas-hold-commit.md) | Replicas that kept restarting held a commit without end |
| [B623](B623-long-change-repeated.md) | Adding one long takedown file again and again killed the controllers |
| [B624](B624-orderly-stops-go-unseen.md) | A gateway that stopped in good order during a trial was gone before the controller saw it |
| [B625](B625-audit-blind-to-last-item.md) | The audit never counted a miss of an answer's last item |
| [B640](B640-retry-under-a-new-name.md) | A retry under a new name could fill its catalog up from an earlier run |
| [B641](B641-export-copies-whole-tensor.md) | `write_export` copied a whole PyTorch tensor for each of its rows |
| [B642](B642-sample-padded-by-the-trainer.md) | A sample that was padded with ids turned the quality checks off |
| [B643](B643-mend-of-one-vector-refused.md) | Rows that served as copies of one cannot be mended under the same tower |
| [B644](B644-restarted-gateway-backs-off.md) | A gateway that had just started waited up to 30 s to load its serving tower again |
| [B645](B645-luck-test-takes-minutes.md) | The test for luck took minutes in thousands of dimensions |
| [B660](B660-etcd-member-restarted-during-repair.md) | The repair of an etcd member failed if it was restarted meanwhile |
| [B661](B661-halves-of-two-exports.md) | The halves of two Parquet exports passed for one whole |
| [B662](B662-upgrade-from-first-release-by-zone.md) | The steps from 0.1.0 gave partial answers if no zone held every shard |
| [B664](B664-stalled-command-brings-a-killed-change.md) | A takedown command that stood still put a killed one's change in force |
| [B665](B665-deletion-resent-in-silence.md) | A deletion that libcurl sent again in silence took a file that was published again |
| [B666](B666-superseded-through-hard-links.md) | A generation that was superseded through a copy came back with a restore of etcd |
| [B680](B680-takedown-waits-without-end.md) | `takedown` waited without end while etcd was empty |
| [B681](B681-id-like-a-year-above-the-header.md) | An id that looks like a year was passed over as a title |
| [B682](B682-listed-part-of-one-partition.md) | A lost part that `_SUCCESS` lists passed if only its partition was given |
| [B683](B683-certificates-folder-with-a-stray-file.md) | `cluster up --tls` ended in etcd's stack trace if `certs/` held only a stray file |
| [B690](B690-weak-pair-allows-random-rows.md) | `--allow-weak-pair` let unwritten rows go live |
| [B700](B700-float16-attention-crashes-the-runtime.md) | A float16 tower with attention crashed `write_export`, and `publish` refused it |
| [B711](B711-large-json-bodies-close-each-other.md) | Large JSON bodies that arrived together were all lost |
| [B712](B712-large-grpc-messages-close-each-other.md) | Large gRPC messages that arrive together were nearly all lost |
| [B720](B720-checker-passed-short-answers.md) | The checker passed a short answer that was under the recall floor |
| [B730](B730-export-of-protobuf-fields.md) | `write_export` crashed on a history that was a protobuf repeated field |
| [B731](B731-export-of-refilled-arrow-arrays.md) | `write_export` wrote the last history for all, if Arrow arrays shared a refilled buffer |
| [B732](B732-pandas-nan-in-a-sample.md) | A sample that pandas wrote was refused for a NaN in an unused feature |
| [B733](B733-nans-crowd-out-forms.md) | NaNs in unused features kept a rare request out of the trial |
| [B734](B734-row-numbers-from-two.md) | Row numbers were taken down if they counted the header |
| [B735](B735-stray-quote-swallows-other-forms.md) | Stray quotes still swallowed rows with words before the id |
| [B736](B736-diverged-table-taken-for-caps.md) | A diverged table went live if values of the request capped it |
| [B740](B740-stalled-uploads-keep-others-out.md) | Stalled uploads had another address's requests refused |
| [B742](B742-slow-uploads-that-fit-are-refused.md) | Slow uploads that fitted the budget were refused |
| [B750](B750-slow-store-stalls-a-burst.md) | On a slow store, waiting takedowns came into force one at a time |
| [B751](B751-checkpoint-beside-a-whole-list.md) | A gateway that started after a long `replace` passed its memory limit |
| [B752](B752-halves-under-other-names.md) | Halves of two exports still built as one index under other names |
| [B760](B760-trained-item-head-refused.md) | A trained scale or norm over fixed item vectors was refused at every retraining |
| [B761](B761-scaled-retry.md) | A retry that fills its catalog up from an earlier run passes if it is scaled |
| [B762](B762-decayed-rows-refused.md) | Rows that had only decayed were refused after a longer sibling run, or once centred |
| [B763](B763-constant-matrix-frees-vectors.md) | A constant of two axes let a late item job pass as the repair of a tower |
| [B764](B764-turned-rows-hold-a-sound-run.md) | A sound warm start is held if some of its rows turn |
| [B765](B765-mend-from-the-next-run.md) | A mend could take its rows from the next run |
| [B766](B766-sample-padded-beyond-the-tower.md) | A sample that was padded beyond the tower's length was refused as a weak pair |
| [B770](B770-small-calls-wait-behind-uploads.md) | Small gRPC calls wait behind large ones that would fit |
| [B802](B802-build-ignored-the-run-file.md) | `index build` stamped any run on vectors whose export named another |
| [B803](B803-structureless-catalog-held.md) | A sound catalog with little structure was held |
| [B804](B804-short-id-above-the-header.md) | `502 urgent` above a takedown file's header was dropped |
| [B805](B805-python-reads-bytes-as-ids.md) | The Python client sent each byte of `bytes` as an id |
| [B806](B806-rolled-back-model-with-other-padding.md) | A rolled-back model went live with other padding |
| [B807](B807-padded-sample-hides-quality.md) | A padded sample turned the quality hold off |
| [B808](B808-dry-run-hides-hold.md) | A dry run passed an export that would be held |
| [B809](B809-tower-fails-on-unseen-requests.md) | A tower that failed on long histories or new users went live |
| [B810](B810-second-cluster-on-one-etcd.md) | A second cluster on the same etcd takes over the first one's shards |
| [B811](B811-replacements-get-no-shards.md) | Under churn, replacements got no shards until nothing served |
| [B812](B812-restarts-stop-repairs.md) | A rolling restart stopped repairs and drains |
| [B813](B813-restarts-hold-a-rollback.md) | A rolling restart held a rollback, and `status` hid why |
| [B814](B814-unreached-replicas-take-the-catalog.md) | Replicas out of reach were told to load the whole catalog |
| [B816](B816-a-lost-zone-holds-a-rollout.md) | A lost zone held a sound generation |
| [B817](B817-drained-names-fill-the-record.md) | Drained names filled the record |
| [B818](B818-stopping-gateway-gave-no-notice.md) | A gateway that stopped in good order lost requests behind a balancer |
| [B819](B819-slow-and-long-json-bodies.md) | Slow or long JSON bodies made others late |
| [B820](B820-sick-node-cost-more-than-a-dead-one.md) | A node that ran a tenth of the time cost more than a dead one |
| [B821](B821-killed-tower-refuses-everything.md) | When the process that holds a tower is killed, its gateway refuses everything |
| [B822](B822-python-client-under-gevent-and-windows.md) | `get_many` timed out under gevent, and `import genpin` needed Unix clocks |
| [B823](B823-s3-ignored-config-and-proxies.md) | S3 ignored `~/.aws/config` and proxies |
| [B824](B824-lowering-case-needed-a-locale.md) | A tower that lowers a string's case did not load in a slim container |
| [B825](B825-sample-read-whole.md) | `publish` held all of its sample in memory |
| [B826](B826-finished-spark-export-refused.md) | A finished Spark export was refused |
| [B827](B827-mismatches-from-reading.md) | Four mismatches with KMS, MinIO, chunked bodies and etcd's releases |
| [B828](B828-a-refresh-supersedes-a-new-model.md) | A refresh of the serving catalog superseded a staged new model |
| [B860](B860-string-ids-and-blank-padding.md) | A tower with string ids was refused, and one with a blank row 0 was asked for its padding |
| [B930](B930-rolled-back-vectors-return.md) | Rolled-back item vectors went live again with the next catalog refresh |
| [B931](B931-holdout-weakens-the-checks.md) | `--holdout` could turn the quality checks off |
| [B932](B932-dry-run-misses-a-staged-run.md) | A dry run passed an export that `publish` then refused |
| [B935](B935-new-cluster-reports-an-empty-store.md) | A first `publish` said that the store holds no cluster |
| [B950](B950-a-full-etcd-lingers-in-status.md) | A full etcd lingered in `status` as a fault of the store's clean-up |
| [B1020](B1020-no-tally-passes-over-128-dimensions.md) | Over 128 dimensions, nearly every loose round was doubted |
| [B1060](B1060-long-histories-take-the-lanes-time.md) | Long histories got cores that the lanes and ports needed |
| [B1080](B1080-restart-behind-a-firewall.md) | A restart behind a firewall moved a spare |
| [B1081](B1081-restarts-look-like-crashes.md) | Rolling restarts under frequent elections looked like crashes |
| [B1082](B1082-a-cut-off-zone-tries-every-peer.md) | A zone that was cut off tried every peer before the store |
| [B1200](B1200-later-rounds-overspend-the-bound.md) | Later rounds could spend more than their share of the bound |
| [B1201](B1201-growing-uploads-leave-holes.md) | Uploads that grew together kept the memory of their earlier steps |
| [B1300](B1300-an-answer-depended-on-its-crowd.md) | On a dealt index, an answer depended on the queries that shared its pass |
| [B1340](B1340-hedges-fed-their-own-storm.md) | In a fleet, hedges turned a hiccup into hundreds of milliseconds of overload |
| [B1360](B1360-loaders-take-most-of-a-busy-core.md) | Loaders took most of a busy core |
| [B1420](B1420-a-change-of-several-columns-was-torn.md) | An `items set` of several columns was applied one column at a time |
| [B1421](B1421-a-value-was-lost-under-another-type.md) | A value in the item log counted as none where a generation had another type |
| [B1422](B1422-a-lost-shard-waited-too-long.md) | A shard with no copy left waited as long as one that had some |
| [B1480](B1480-a-canarys-key-changed-sides.md) | A canary's key changed sides when its liked item or its own vector failed |
| [B1500](B1500-reserved-places-broke-the-bound.md) | `min_per_vector` was outside the bound of one in a million |
| [B1520](B1520-capped-answers-depend-on-neighbours.md) | A capped answer depended on the requests beside it |
| [B1540](B1540-benchmark-of-192-processes-held-768-copies.md) | The benchmark of 192 processes held 768 copies |
| [B1560](B1560-costly-frames-double-a-long-pass.md) | Costly frames doubled a pass that was long already |
| [B1580](B1580-an-arm-lost-its-first-keys.md) | An arm that was ramped up and back lost its first keys |
| [B1581](B1581-holds-did-not-add-up-the-models.md) | The holds for cost, and the room for added items, did not add up the models |
| [B1600](B1600-another-clusters-position.md) | A cluster took another's position for its own |
| [B1601](B1601-attributes-in-folders-and-capitals.md) | Attributes in partition folders, or under names in capitals, were misread |
| [B1602](B1602-cronjob-dropped-attributes.md) | The Kubernetes job published without attributes or a position |
| [B1620](B1620-a-starting-gateway-denied-models.md) | A gateway that had just started said that models and routes did not exist |
| [B1621](B1621-route-set-returned-early.md) | `route set` returned while a gateway still went by the old shares |
| [B1622](B1622-an-idle-model-seemed-to-refuse.md) | The status of an idle model said that every request was refused |
| [B1623](B1623-look-up-takes-a-lagging-shard-for-an-empty-one.md) | A look-up took a lagging shard for one that lacks the item |
| [B1624](B1624-an-old-disk-without-etcd-lacks-the-canary.md) | A gateway that returned with an old disk and without etcd refused a canary's callers |
| [B1625](B1625-two-staged-models-waited-for-each-other.md) | A node fetched neither of two staged generations |
| [B1626](B1626-cut-off-relays-delayed-the-log.md) | Replicas that were cut off from the store delayed the item log for the others |
| [B1627](B1627-a-cut-off-gateway-misses-the-opening.md) | A gateway that was cut off from etcd did not hear that a canary had opened |
| [B1660](B1660-a-repeated-addition-dropped-attributes-in-silence.md) | A repeated addition dropped its attributes in silence |
| [B1720](B1720-the-judge-made-other-vectors.md) | The record's judge made other vectors than the cluster had |
| [B1760](B1760-least-window.md) | An overloaded cluster that slowed down answered nearly everything late |
| [B1761](B1761-costly-on-shared-cores.md) | On shared cores, 1% of costly requests make others late |
| [B1780](B1780-a-restored-log-used-a-position-again.md) | An index from before a restore hid later additions |
| [B1781](B1781-a-canary-after-recover-asked-for-an-upgrade.md) | Just after `recover`, `publish --canary` asked for an upgrade |
| [B1820](B1820-a-change-that-a-shard-could-not-read-stopped-filters.md) | A change of attributes that one shard could not read stopped all filtered requests |
| [B1821](B1821-a-route-passed-the-holds-for-filters.md) | `route set` passed the holds for attributes and required filters |
| [B1822](B1822-uploads-reached-one-model.md) | The Python writer gave uploads to one model only |
| [B1823](B1823-an-explanation-was-behind-its-position.md) | An explanation called an item unknown that the response's position covered |
| [B1824](B1824-a-relaying-gateway-lost-the-store.md) | Plain takedowns stopped gateways whenever several lacked the store |
| [B2001](B2001-publish-drops-additions-of-an-earlier-run.md) | A publish dropped confirmed additions, once one export had had them |
| [B2002](B2002-trimmed-log-lets-a-publish-drop-additions.md) | After a trim, an index without `--position` dropped additions |
| [B2003](B2003-position-of-a-forgotten-run.md) | A trimmed `--position` passed once its run's additions were all deleted |
| [B2004](B2004-trim-hides-the-gap-of-a-rollback.md) | After a trim, `items missing` listed nothing of what a rollback had dropped |
| [B2005](B2005-holds-ignore-added-videos.md) | The holds for size and quality ignored added videos |
| [B2006](B2006-retry-takes-another-position.md) | `--if-serving` took a generation with another position for its own |
| [B2007](B2007-abandoned-write-undid-a-later-one.md) | A write that its caller had given up undid a later, confirmed one |
| [B2008](B2008-another-generation-typed-a-write.md) | A held generation, or another model, decided the type of a confirmed write |
| [B2009](B2009-change-reached-one-spelling.md) | `items set` changed only a retired generation's spelling of an attribute |
| [B2010](B2010-repair-gave-up-intact-packs.md) | `items repair` gave up every intact pack before a lost object |
| [B2011](B2011-repair-deleted-a-pack-after-one-bad-read.md) | `items repair` deleted an intact pack after one bad read |
| [B2012](B2012-repair-followed-uncommitted-segments.md) | After a repair, readers followed segments that were never committed |
| [B2013](B2013-second-loss-skipped-in-silence.md) | After a repair, a later loss beside the first was skipped in silence |
| [B2014](B2014-damaged-entry-hid-the-log.md) | With an empty etcd, one damaged entry hid the whole item log |
| [B2015](B2015-restored-log-ignored-changes.md) | A restored cluster confirmed additions and changes, and ignored them |
| [B2016](B2016-controller-on-a-copy-confirmed-additions.md) | A controller on an outdated copy of the store confirmed additions into the copy |
| [B2017](B2017-clean-up-deletes-restored-model.md) | The clean-up deleted a restored model's serving generation |
| [B2018](B2018-confirmed-in-mid-upgrade.md) | `items add` and `keep` were confirmed in the midst of an upgrade, and did not hold |
| [B2019](B2019-confirmed-without-a-sync.md) | A takedown or an addition was confirmed although its entry was never synced |
| [B2020](B2020-late-deletion-undoes-keep.md) | A late deletion undid a confirmed `keep` |
| [B2021](B2021-another-model-vouches.md) | `get_many` handed over a retired generation, for which another model had vouched |
| [B2022](B2022-currency-lacks-routes-and-lease.md) | `get_many` went by a route's old shares, and past a region's lease |
| [B2023](B2023-second-model-loses-its-marker.md) | A second model went back to an older generation |
| [B2024](B2024-seal-ignores-parts-of-the-model.md) | A wrong pair went live as sealed, since a seal ignored parts of its model |
| [B2025](B2025-rows-tagged-before-the-check.md) | `embed_rows` handed out rows before it checked the weights |
| [B2026](B2026-rollback-of-canary-drops-flags.md) | A `rollback` that ended a canary ignored its flags |
| [B2027](B2027-replace-drops-lease-and-fence.md) | `takedown replace` of a lost list removed the lease and the fence of `items set` |
| [B2028](B2028-refused-change-takes-effect.md) | A `remove` that said "nothing was changed" took effect |
| [B2029](B2029-old-gateway-ignores-the-lease.md) | A gateway of 0.5.0 was not locked out, and served past the lease |
| [B2030](B2030-region-from-backup-has-the-same-id.md) | A region that was started from the other's backup had its `cluster_id` |
| [B2031](B2031-replica-on-copy-hides-videos.md) | A replica on a copy of the store hid allowed videos |
| [B2032](B2032-region-without-a-lease.md) | Without a lease, a region that returned served what was taken down meanwhile |
| [B2033](B2033-worse-model-after-an-overlapping-cutover.md) | A much worse model went live if a cutover happened during its publish |
| [B2034](B2034-retry-undoes-rollback-of-attributes.md) | A retried publish undid the rollback of wrong attributes |
| [B2035](B2035-late-refresh-undoes-a-newer-one.md) | A late refresh replaced a newer one |
| [B2036](B2036-fill-gaps-brings-back-dropped-videos.md) | With two models, `fill_gaps` brought back what a refresh had dropped |
| [B2037](B2037-mean-recall-missed-added-items.md) | Under `--mean-recall`, most added videos were never found |
| [B2038](B2038-mean-recall-with-seen-lists.md) | `--mean-recall` was missed when the best items were excluded or taken down |
| [B2039](B2039-mean-recall-with-unused-interests.md) | `--mean-recall` was missed if the tower left interests unused |
| [B2041](B2041-json-rounded-a-bound.md) | JSON rounded a whole bound above 2^53 |
| [B2042](B2042-numpy-time-sent-as-ticks.md) | Python sent a NumPy time as nanoseconds |
| [B2043](B2043-repeated-request-lost-exclusions.md) | A repeated `Request` lost exclusions that were an iterator |
| [B2044](B2044-writer-ignored-a-series-index.md) | The writer gave videos each other's values |
| [B2045](B2045-writer-stored-json-as-a-string.md) | The writer stored a JSON list as one string |
| [B2046](B2046-time-stored-as-ticks.md) | A time for an integer attribute was stored as raw ticks |
| [B2047](B2047-spreadsheets-rounded-number.md) | A spreadsheet's `4.81516E+11` was taken for an exact creator |
| [B2048](B2048-attributes-joined-by-row-key.md) | The vectors' `--id-column` overrode the attributes' own `item_id` |
| [B2049](B2049-csv-cells-misread.md) | CSV kept quotes, and misread marks for no value and dates |
| [B2050](B2050-joined-feather-parts.md) | Joined Feather parts were read as the first alone |
| [B2052](B2052-s3-export-replaced-between-files.md) | An export on S3 that was replaced between its ids and its vectors was paired wrongly |
| [B2053](B2053-table-logs-unseen-on-s3.md) | On S3, Hudi tables and Delta partitions were read with their deleted rows |
| [B2054](B2054-additions-passed-the-memory-limit.md) | Accepted additions took replicas past their memory limit, also at each restart |
| [B2055](B2055-loads-counted-no-additions.md) | A load counted no additions, and those to a rollback target had no bound |
| [B2056](B2056-members-of-lists-were-not-counted.md) | The members of lists were not counted against memory |
| [B2057](B2057-additions-left-no-room-for-their-export.md) | Accepted additions left no room for any rollout that kept them |
| [B2058](B2058-packing-exhausted-the-controller.md) | Packing changed attributes took one controller after another past its memory limit |
| [B2059](B2059-calls-of-items-exhausted-a-controller.md) | Eight legal calls of `Items` exhausted a controller |
| [B2060](B2060-item-vectors-exhausted-a-gateway.md) | One client's `return_item_vectors` took a gateway to four times its limit |
| [B2062](B2062-routes-outgrow-etcd.md) | Changes of routes outgrew etcd's limit, and then stopped takedowns and rollbacks |
| [B2063](B2063-missing-lists-nothing-for-a-shared-run.md) | `items missing` listed nothing for a held run that two models have |
| [B2064](B2064-receipts-outgrow-etcd.md) | The receipts of a burst of takedowns outgrew etcd's limit |
| [B2065](B2065-row-groups-took-quadratic-time.md) | Parquet took time by the square of its row groups |
| [B2066](B2066-bad-text-flooded-the-log.md) | Any client could flood a gateway's log |
| [B2067](B2067-rollouts-under-many-elections.md) | A rollout never ended if no leader outlasted one of its waits |
| [B2068](B2068-restored-backup-refused-all-filters.md) | The documented backup could restore to a cluster that refused every filtered request |
| [B2069](B2069-backup-routes-to-missing-model.md) | The documented backup could route users to a model that it lacked |
| [B2070](B2070-adopt-store-knows-one-model.md) | A store that was set back was noticed and adopted only for `default` |
| [B2071](B2071-pending-version-blocks-replace.md) | A pending version kept `takedown replace` from mending a lost list |
| [B2072](B2072-recover-takes-a-dead-branch.md) | `recover` raised the takedown list to a lost cluster's version |
| [B2073](B2073-damage-hides-an-intact-list.md) | A damaged version or checkpoint hid an intact takedown list |
| [B2074](B2074-unreadable-change-stops-takedowns.md) | One unreadable queued change stopped all takedowns |
| [B2075](B2075-damaged-pack-stopped-replicas.md) | A damaged pack stopped replicas that had all of it on disk |
| [B2076](B2076-lost-manifest-stops-all-writes.md) | One lost manifest stopped every model's writes |
| [B2077](B2077-min-generation-hid-a-canarys-failures.md) | A failing canary was promoted if callers sent `min_generation` |
| [B2079](B2079-promotion-checks-no-hold.md) | A promotion dropped an attribute that requests used |
| [B2080](B2080-canary-guards-needed-the-store.md) | With a silent, slow or lost store, a bad canary kept its users |
| [B2081](B2081-no-canary-without-etcd.md) | A gateway without etcd never loaded a canary after a cutover |
| [B2082](B2082-a-held-model-kept-a-canary-from-loading.md) | Another model's held generation kept a new gateway from loading a canary |
| [B2083](B2083-ready-before-the-canary.md) | A replica was ready before it had the canary |
| [B2084](B2084-a-replica-that-cannot-load-an-arm.md) | A replica that cannot load a second model keeps its place |
| [B2085](B2085-no-trial-in-a-lull.md) | A second model got no trial if it was staged in a lull |
| [B2086](B2086-no-permit-for-a-new-model.md) | A gateway without the store refused a new model |
| [B2087](B2087-a-route-to-a-model-without-a-record.md) | `route set` admitted a model that had no record |
| [B2088](B2088-other-models-cost-the-permit.md) | Without etcd, reads for other models cost `default` its permit |
| [B2089](B2089-stopped-gateways-block-takedowns.md) | Gateways that had stopped already blocked every takedown |
| [B2090](B2090-long-log-kept-a-replica-down.md) | Without etcd, a replica could not restart if the item log was long or the store slow |
| [B2091](B2091-added-items-needed-the-store.md) | A shard with added items could not be loaded without the store |
| [B2092](B2092-a-silent-store-delayed-a-tower.md) | A silent store in a rollout kept a gateway from replacing its tower |
| [B2093](B2093-a-stored-index-keeps-a-damaged-tower.md) | After `index build --store`, publishing again does not replace a damaged tower |
| [B2094](B2094-a-returning-region-never-reaches-its-lease.md) | A returning region's queue never reached its lease |
| [B2096](B2096-lost-gateway-hid-the-reason.md) | One lost gateway hid the `reason` of every refusal |
| [B2097](B2097-second-gateway-halved-the-deadline.md) | A second gateway halved the Python client's deadline |
| [B2098](B2098-bad-string-failed-its-neighbours.md) | One bad string in the C++ client failed other users' requests |
| [B2099](B2099-legal-item-vectors-never-answered.md) | Some legal requests for item vectors could never be answered |
| [B2100](B2100-status-silent-on-the-item-log.md) | `status` named nothing while replicas were stuck on the item log |
| [B2101](B2101-add-names-no-run-of-another-model.md) | `items add` named no staged run of another model |
| [B2102](B2102-model-delete-wiped-rollback-files.md) | `model delete` wiped every model's rollback generation from the nodes' disks |
| [B2103](B2103-copy-takes-another-models-id.md) | A publish through a copy of the store took another model's id |
| [B2104](B2104-regions-give-users-other-arms.md) | Regions with equal shares gave users other arms |
| [B2105](B2105-query-vectors-ended-a-canary.md) | Requests with `query_vectors` ended a sound canary |
| [B2106](B2106-a-wiped-etcd-hides-a-retreat.md) | After a wipe of etcd, `status` had neither the canary nor why it retreated |
| [B2107](B2107-clients-probe-held-a-rollout.md) | The Python client's own test request held a rollout |
| [B2108](B2108-taken-down-videos-hold-an-export.md) | An export that left out taken-down videos was held for quality |
| [B2109](B2109-get-many-kept-a-slow-gateway.md) | `get_many` never avoided a slow gateway |
| [B2110](B2110-explain-gives-wrong-ranks.md) | `explain` gives wrong ranks |
| [B2111](B2111-ordinary-inputs-refused.md) | Ordinary inputs were refused |
| [B2201](B2201-one-lane-missed-a-replica-that-was-back.md) | A gateway left out a replica that had just answered it |
| [B2202](B2202-forget-left-files-on-nodes.md) | `forget` left a generation's files on the nodes if a withdrawn one shared them |
| [B2203](B2203-a-restart-deleted-another-models-files.md) | A restarting replica deleted another model's canary and rollback generation |
| [B2204](B2204-a-repaired-set-blocks-rollouts.md) | After a lost set is repaired, no rollout or rollback can end |
| [B2205](B2205-stand-ins-keep-lost-shards-unplaced.md) | Stand-ins for spare copies keep a shard with no copy from being placed |
| [B2206](B2206-a-trade-of-sets-deadlocks.md) | With several models, two replicas that trade sets wait for each other |
| [B2207](B2207-two-shard-counts-overfill-replicas.md) | Two models with different shard counts overfill the replicas |
| [B2208](B2208-a-scale-out-unloads-a-canary.md) | A scale-out can unload every copy of part of a canary |
| [B2209](B2209-a-rollback-and-a-publish-deadlock.md) | A rollback and another model's publish wait for each other's memory |
| [B2210](B2210-moved-shards-orphaned-added-items.md) | After its shards had moved, a replica could not restart without the store |
| [B2211](B2211-empty-replica-vouched-for-a-change.md) | A replica that had loaded nothing vouched for `items set` |
| [B2212](B2212-replica-without-etcd-missed-the-first-addition.md) | A replica without etcd never found a cluster's first addition |
| [B2230](B2230-lost-lineup-trims-serving-additions.md) | With a lineup lost, the trimmer deleted a serving model's additions |
| [B2231](B2231-late-trim-deletes-serving-additions.md) | A trim that was held up deleted the additions of a run that served again |
| [B2232](B2232-catalogs-cannot-stand-in-for-the-trimmed-log.md) | After a trim, a slow export still dropped additions, and a sound one was held |
| [B2233](B2233-lost-manifest-holds-its-replacement.md) | With the serving manifest lost, another model's additions hold its replacement |
| [B2250](B2250-fill-gaps-failed-on-an-aborted-run.md) | `fill_gaps` raised if a run was aborted while it worked |
| [B2251](B2251-one-run-stopped-fill-gaps-for-all.md) | One run that refused items stopped `upload` and `fill_gaps` for all |
| [B2252](B2252-a-large-call-failed-its-neighbours.md) | One large call of `Items` had its neighbours refused |
| [B2253](B2253-writer-never-looked-its-name-up-again.md) | The writer never looked its controllers' name up again |
| [B2255](B2255-handed-back-shards-filled-the-disk.md) | Shards that a replica had handed back filled its disk for good |
| [B2256](B2256-frame-of-vectors-in-another-order.md) | A data frame of vectors in another order than the ids was confirmed |
| [B2257](B2257-one-change-doubles-its-columns.md) | The first change of an attribute copies its whole column, unpriced |
| [B2258](B2258-additions-outgrow-the-generation-before-a-refresh.md) | Additions can outgrow the generation from before a refresh |
| [B2270](B2270-repair-deletes-before-it-writes.md) | One bad read could delete a version of the takedown list |
| [B2271](B2271-lost-manifest-costs-kept-files.md) | One lost manifest made the clean-up delete a kept generation's intact files |
| [B2272](B2272-hours-beside-a-canary.md) | The hours that a generation served beside a canary did not count |
| [B2273](B2273-rollback-takes-a-place.md) | A rollback to an older generation deleted one of the last four |
| [B2274](B2274-clean-up-spoils-a-backup.md) | The clean-up deleted what a backup under way still needed |
| [B2275](B2275-snapshot-brings-back-a-drain.md) | A restored etcd snapshot brought back a drain that was undone |
| [B2276](B2276-damaged-lineup-has-no-remedy.md) | No command mended a backup's damaged lineup |
| [B2290](B2290-client-returned-to-a-gateway-that-left.md) | The C++ client went back to a gateway that had left the name |
| [B2291](B2291-clients-never-left-a-refusing-region.md) | Behind a balancer, the clients never left a region that refused or hung |
| [B2292](B2292-retries-kept-failed-gateways-for-an-arm.md) | For a second model, neither client avoided gateways that had failed |
| [B2293](B2293-go-example-waited-to-dial-again.md) | The Go example lost all requests when a gateway was killed after another's reboot |
| [B2294](B2294-java-example-stopped-without-dns.md) | The Java example stopped when only the name server was away |
| [B2295](B2295-node-took-an-untrusted-certificate.md) | A node replaced its certificate by one that nobody trusts |
| [B2296](B2296-threads-sealed-with-dropout.md) | Threads that shared a model sealed vectors made with dropout |
| [B2297](B2297-writer-wrapped-a-number-for-a-float.md) | The writer stored an integer from 2^63 as a negative float |
| [B2298](B2298-get-many-failed-through-nginx.md) | Through nginx, `get_many` lost most requests that had a `SeenFilter` |
| [B2310](B2310-ready-without-replicas.md) | A gateway that reached no replica said that it was ready |
| [B2311](B2311-a-set-stayed-on-one-machine.md) | All three copies of a set stayed on one machine |
| [B2312](B2312-no-stand-in-for-a-resharded-canary.md) | Nobody stood in for the lost shard of a canary with another shard count |
| [B2313](B2313-two-test-stores-shared-a-socket.md) | The S3 stores of two tests could share a socket |
| [B2314](B2314-a-test-counted-the-clients-probes.md) | A test took the client's probes for a trial's requests |
| [B2320](B2320-no-leader-after-restarts-without-the-store.md) | Controllers that restarted while the store was away left a bad canary its users |
| [B2321](B2321-the-use-of-an-attribute-was-forgotten.md) | The hold for `attributes` forgot a gateway that had restarted or lost etcd |
| [B2322](B2322-a-try-without-a-filter-ended-a-canary.md) | One try without its required filter ended a sound canary |
| [B2323](B2323-regions-parted-after-an-import.md) | After `route import`, regions parted again when changes were undone |
| [B2340](B2340-stand-ins-block-a-rollout.md) | Stand-ins for a dead replica took the memory that a rollout needed |
| [B2341](B2341-first-publish-gets-no-stand-in.md) | A second model's first generation gets no stand-in |
| [B2360](B2360-retreats-hid-a-models-service.md) | After a canary's retreat, four brief runs pushed out a model that had served long |
| [B2361](B2361-repeats-undid-a-later-export.md) | The upgrade of a restored cluster appended old writes again, over a later export |
| [B2362](B2362-late-entry-replaces-a-new-clusters-log.md) | An old cluster's late entry replaced a new cluster's item log |
| [B2363](B2363-dropped-takedown-was-called-pending.md) | A takedown was dropped after its command had said that it stays pending |
| [B2364](B2364-controller-on-a-level-copy.md) | A controller on a level copy of the store still confirmed additions, and `chown` made the store a copy |
| [B2365](B2365-commands-of-0.6.0-were-not-locked-out.md) | The commands of 0.6.0 could still act on an upgraded cluster |
| [B2366](B2366-old-model-passed-for-new.md) | After a damaged lineup, a restored etcd alone could give a model its permit |
| [B2367](B2367-uploads-confirmed-onto-a-mount-point.md) | While a directory store was unmounted, the leader confirmed uploads onto the empty mount point |
| [B2368](B2368-damaged-settings-had-no-remedy.md) | No command mended a store whose `cluster.json` was damaged or lost |
| [B2369](B2369-restore-deleted-a-kept-generation.md) | A restored cluster deleted a kept generation that its backup had whole |
| [B2370](B2370-mended-end-repeats-old-writes.md) | Mending the item log's end can append old writes again, over a later export |
| [B2371](B2371-drain-without-store-is-undone.md) | A drain that is made after a restore of etcd, while the store is away, is undone |
| [B2372](B2372-wrong-digit-in-settings-is-believed.md) | A wrong digit in a backup's `cluster.json` is believed |
| [B2373](B2373-controller-on-empty-mount-point.md) | A controller that starts before its store is mounted fails writes with `DATA_LOSS`, and says that it is ready |
| [B2380](B2380-replica-on-a-copy-served-its-item-log.md) | A replica on a copy of the store served the copy's item log |
| [B2381](B2381-mean-recall-missed-for-long-answers.md) | `--mean-recall` was missed for a `count` over 200 |
| [B2382](B2382-mean-recall-missed-for-own-vectors.md) | `--mean-recall` was missed with `like_item_ids` and `query_vectors` |
| [B2383](B2383-room-left-out-what-a-replica-needs-itself.md) | The room for writes left out what a running replica needs itself |
| [B2384](B2384-no-peer-was-found-after-a-cutover.md) | Without the store, a replica found no peer for its added items after a cutover |
| [B2385](B2385-a-lagging-copy-counted-the-rank.md) | A copy that lagged in the item log counted the rank |
| [B2386](B2386-explain-missed-a-shard-that-was-behind.md) | A complete answer explained an item as on a missing shard, if that was behind an `items set` |
| [B2387](B2387-chown-kept-replicas-down-without-etcd.md) | After a `chown` of the store, no replica could restart while etcd was down |
| [B2388](B2388-failing-loads-starved-other-fetches.md) | Without the store, failing loads kept a new replica from fetching its other shards |
| [B2400](B2400-gateway-on-copy-kept-its-routes.md) | A gateway on a drill's store went by the drill's routes and takedowns |
| [B2401](B2401-gateway-knew-only-default.md) | Parts of a gateway knew only `default` |
| [B2402](B2402-answer-below-min-generation.md) | A request that the canary had refused was answered below its `min_generation` |
| [B2403](B2403-complete-answer-explained-a-missing-shard.md) | A complete answer explained a video by a missing shard |
| [B2404](B2404-late-replica-counted-as-missing.md) | After a reshard, replicas that were merely late counted as having no copy |
| [B2405](B2405-few-item-vectors-were-underpriced.md) | `return_item_vectors` with a small `count` was priced far too low |
| [B2420](B2420-a-second-upload-was-taken-for-a-copy.md) | A publish dropped a video that had been added twice |
| [B2421](B2421-a-trim-hid-the-gap-of-a-deep-rollback.md) | After a rollback past a retired run, `items missing` listed none of its videos |
| [B2422](B2422-a-forgotten-run-served-without-additions.md) | An old index of a forgotten run went live without its additions |
| [B2423](B2423-a-bare-position-undid-a-respelt-change.md) | A bare `--position` undid a change of an attribute that the export spells another way |
| [B2424](B2424-a-repeated-publish-ignored-above.md) | `publish --above N --if-serving M` exited 0 with an id below N |
| [B2425](B2425-a-lost-segment-turned-the-size-hold-off.md) | One lost segment made `publish` ignore all added videos |
| [B2426](B2426-a-writer-with-one-name-never-wrote.md) | A writer with one name for two controllers wrote nothing while one lacked etcd |
| [B2427](B2427-a-seal-ignored-common-vocabularies.md) | A seal ignored vocabularies that a module keeps in other forms |
| [B2428](B2428-a-seal-made-a-sparse-graph-dense.md) | A seal made a module's sparse graph dense |
| [B2429](B2429-an-unsaved-buffer-changed-during-a-job.md) | Rows were sealed though an unsaved buffer had changed during the job |
| [B2430](B2430-seals-refused-models-that-change-in-place.md) | Seals refused a `defaultdict`, and layers that count or keep scratch in place |
| [B2431](B2431-the-text-of-a-list-was-one-member.md) | A JSON list that came as plain text was stored as one member of a list |
| [B2432](B2432-the-writer-misjudged-a-frames-index.md) | The writer missed ids as text in a frame's index, and refused a sorted frame |
| [B2433](B2433-serial-dates-pass-an-embargo.md) | A spreadsheet's serial dates passed an embargo |
| [B2434](B2434-sound-files-were-refused.md) | A handle like `may.99`, or one logged filter, stopped a pipeline |
| [B2435](B2435-get-many-raised-index-error.md) | `get_many` raised `IndexError` |
| [B2436](B2436-get-many-dropped-timely-answers.md) | The blocking `get_many` dropped the timely answers of a late group |
| [B2437](B2437-a-hudi-partition-was-read.md) | A partition of a Hudi table was read as plain Parquet |
| [B2438](B2438-a-takedown-hid-a-small-export.md) | After a large takedown, a small export went live unheld |
| [B2439](B2439-a-second-gateways-overload-ended-the-first-attempt.md) | A second gateway's overload threw away the first one's answer |
| [B2440](B2440-a-seal-kept-a-caches-first-value.md) | A seal kept the first value of an attribute that a layer had once touched |
| [B2441](B2441-seals-misread-containers-and-odd-values.md) | Seals missed encoders in containers, and failed on odd values |
| [B2442](B2442-rolled-back-variants-still-returned.md) | Rolled-back attributes and flags still returned in three ways |
| [B2443](B2443-sizes-were-compared-unevenly-without-files.md) | With the serving files damaged, the hold for `small` miscounted |
| [B2444](B2444-copies-and-uploads-were-still-confused.md) | Copies and second uploads were still taken for each other |
| [B2445](B2445-another-runs-loss-hid-a-rollbacks-gap.md) | Another run's lost segment failed `items missing` after a rollback |
| [B2446](B2446-a-test-raced-a-stand-in.md) | The status page's test raced a stand-in |
| [B2447](B2447-a-test-of-a-hold-needed-a-fast-cluster.md) | A test of a hold needed a cluster that answers in 30 ms |
| [B2449](B2449-unit-tests-starved-cluster-tests.md) | Unit tests starved the cluster tests beside them |
| [B2450](B2450-a-stall-refused-a-sound-tower.md) | A stalled machine made `publish` refuse a sound tower |
| [B2451](B2451-tests-shared-the-index-of-another-export.md) | Tests got the index of another test's export |
| [B2452](B2452-a-repeat-of-a-served-addition-was-dropped.md) | A publish dropped a video that served by an addition, and was added again elsewhere |
| [B2453](B2453-a-lost-lineups-number-was-used-again.md) | Running gateways ignored a `route set` after etcd and the newest lineup were lost |
| [B2454](B2454-an-upload-let-a-rolled-back-refresh-return.md) | After one upload, a job brought back what was rolled back |
| [B2455](B2455-lost-additions-counted-as-none.md) | Additions that the store had lost counted as none |
| [B2456](B2456-a-paused-command-blamed-etcd.md) | A command that had stood still failed with "etcd is away" |
| [B2457](B2457-keyless-requests-moved-past-a-filter.md) | `route set` moved the requests without a key to an arm that lacked their filter |
| [B2460](B2460-pending-takedowns-were-dropped.md) | A takedown that was called pending could be dropped |
| [B2461](B2461-import-moved-keys-past-filters.md) | `route import` moved keys to an arm without their filters |
| [B2462](B2462-backup-held-in-a-copy.md) | `backup begin` and `items repair` took a copy for the store |
| [B2463](B2463-a-dead-backups-hold-never-ended.md) | A dead backup's hold never ended if no leader lasted a day |
| [B2464](B2464-refreshes-reset-a-runs-service.md) | Refreshes of its catalog reset a good model's time of service |
| [B2465](B2465-a-lost-record-cost-a-generations-files.md) | After the loss of one claim or marker, the clean-up deleted a generation's files |
| [B2466](B2466-a-wrong-digit-reached-the-spare.md) | A wrong digit in a live store's `cluster.json` was copied over its spare |
| [B2480](B2480-a-rollout-waited-for-an-accept-that-nothing-asked-for.md) | A rollout waited for an `accept` that nothing asked for |
| [B2481](B2481-replicas-kept-the-additions-of-shards-that-had-left.md) | Replicas went on taking the additions of shards that had left |
| [B2482](B2482-a-gateway-hung-in-a-named-models-retreat.md) | A gateway that started in a named model's retreat never became ready |
| [B2483](B2483-a-tight-fleet-leaves-a-canary-short-of-copies.md) | A tight fleet that loses half of its replicas leaves a canary short of copies |
| [B2484](B2484-a-drain-waited-for-a-first-generation.md) | A drain waited for another model's first generation that nobody could load |
| [B2485](B2485-a-filled-gap-did-not-end-an-unloaded-hold.md) | Filling a gap did not end the hold of a generation that had lost its memory |
| [B2486](B2486-changes-are-kept-once-for-each-arrival.md) | A replica keeps all changed attributes once for each arrival of shards |
| [B2500](B2500-others-ids-taken-down.md) | A takedown list headed `sound_id` or `uid` was taken for videos |
| [B2501](B2501-json-decimal-bound-and-null-list.md) | JSON rounded a bound that ends in `.0`, and dropped an `any_of` that is null |
| [B2502](B2502-choices-ignored-attribute-types.md) | An index with other types of attributes passed for a retry |
| [B2503](B2503-lists-as-text-still-passed.md) | The text of a list still passed for one string |
| [B2504](B2504-rows-of-one-frame-in-two-orders.md) | The rows of one frame were paired by place, though their labels had another order |
| [B2505](B2505-a-cache-outlived-its-weights.md) | A seal hid a cached item table after other weights were loaded |
| [B2506](B2506-a-vocabulary-changed-during-a-job.md) | Rows were sealed after a module's vocabulary had changed during the job |
| [B2507](B2507-a-new-id-was-a-former-one.md) | Two different checkpoints of 0.7.0 passed as a sealed pair |
| [B2508](B2508-a-float-for-a-string-of-digits.md) | A CSV's `4.81516E+11` was taken for a string of digits |
| [B2510](B2510-an-empty-any-of-beside-null-lists.md) | An empty `any_of` passed everything if the unused lists were null |
| [B2511](B2511-a-look-up-that-counts-changed-the-id.md) | A module's mapper that counts or remembers changed the checkpoint id |
| [B2512](B2512-a-stale-cache-in-both-halves.md) | A stale cached item table was sealed if one process exported both halves |
| [B2513](B2513-words-after-the-ids-of-others.md) | A takedown list headed `creator_id_x` or `creatorIdsToBan` was taken for videos |
| [B2514](B2514-empty-lists-as-text.md) | `index build` took sets, and lists of at most one member, as text for strings |
| [B2515](B2515-sound-text-in-brackets-was-refused.md) | Sound tags, titles and versions were refused |
| [B2530](B2530-record-excused-missed-plants.md) | CI's record excused every planted error that its checker missed |
| [B2531](B2531-record-ignored-about-ranks.md) | The record did not check ranks that were `ABOUT` |
| [B2532](B2532-four-releases-had-no-stored-fixture.md) | CI did not open a whole store of every release |
| [B2550](B2550-pack-mixed-alike-attributes.md) | Packing gave an attribute the value of another with an alike name |
| [B2551](B2551-gap-check-exhausted-controllers.md) | The check for `fresh-gap` took one controller after another past its memory limit |
| [B2553](B2553-staged-refresh-hid-a-gap.md) | A staged refresh hid the serving generation's gap from `items missing` |
| [B2554](B2554-rollback-without-its-additions.md) | `keep` and `rollback` took a generation whose additions had been trimmed |
| [B2555](B2555-pack-dropped-a-value-that-was-not-replaced.md) | A pack dropped a value that a later write had not replaced |
| [B2556](B2556-a-files-column-took-another-models-spelling.md) | A file's column took another model's spelling, and changed the wrong attribute |
| [B2570](B2570-lost-manifest-let-an-export-drop-an-addition.md) | With the serving manifest lost, a slow export dropped another model's addition unheld |
| [B2571](B2571-another-models-canary-hid-a-gap.md) | Another model's staged generation hid the serving one's gap from `items missing` |
| [B2573](B2573-a-gap-brought-back-a-dropped-video.md) | With one run staged in two models, `items missing` brought back a dropped video |
| [B2590](B2590-an-empty-mount-point-kept-a-canary-open.md) | While the store was not mounted, `rollback` could not end a canary |
| [B2591](B2591-undoing-route-changes-of-0.6.0.md) | Undoing two changes of a route that 0.6.0 made can give an arm other users |
| [B2592](B2592-chown-between-two-releases-controllers.md) | After a `chown` between the controllers of two releases, the store passed for a copy |
| [B2593](B2593-a-mended-bucket-is-called-a-copy.md) | After `recover` had mended a bucket's settings, `status` called the store a copy |
| [B2594](B2594-a-mended-new-attribute-is-held.md) | An attribute that came with a rolled-back refresh is held even with other values |
| [B2595](B2595-times-of-service-are-cut-to-minutes.md) | A run's time of service lost up to a minute with each refresh |
| [B2610](B2610-two-tests-raced-a-stand-in.md) | Two tests failed on a crowded machine, as a stand-in ended the wait that they relied on |
| [B2611](B2611-controller-on-a-copy-acknowledged-a-cutover.md) | A controller on a level copy of the store acknowledged a cutover |
| [B2612](B2612-advice-without-its-model.md) | The advice for a hold without memory did not name its model |
| [B2613](B2613-a-false-copy-stops-rollouts.md) | Where the real store was taken for a copy, no rollout or takedown was confirmed |
| [B2630](B2630-an-unknown-word-in-a-large-defaultdict.md) | An unknown word in a module's large `defaultdict` changed the checkpoint id |
| [B2631](B2631-embed-was-called-twice.md) | `embed_rows` sealed the vectors of a second call of `embed` |
| [B2632](B2632-stale-vectors-in-lists.md) | Stale vectors were sealed if a module remembered them as lists |
| [B2633](B2633-threads-changed-a-table-that-was-being-hashed.md) | Threads that shared a module changed a table while another hashed it |
| [B2634](B2634-ids-joined-to-other-words.md) | A takedown list headed `userid_str` or `CreatorIDList` was taken for videos |
| [B2650](B2650-a-reader-overtaken-by-packs-starts-over.md) | A replica that was six hours behind dropped its additions while it caught up |
| [B2651](B2651-a-failed-check-passed-a-stale-cache.md) | A stale cache was sealed if the check for it failed |
| [B2652](B2652-a-stale-cache-that-grew-was-not-checked.md) | One new video turned the check for stale caches off |
| [B2653](B2653-remembered-features-go-stale.md) | Features that a module remembers as lists of floats go stale with its weights |
| [B2654](B2654-a-frozen-table-raised.md) | The helpers raised on a module that keeps a frozen dictionary |
| [B2655](B2655-no-copy-no-check.md) | A stale cache was sealed if its module allowed no copy |
| [B2656](B2656-harmless-caches-that-cannot-be-checked.md) | A harmless cache is refused if the model's copy cannot run without it |
| [B2657](B2657-the-check-for-stale-caches-was-quadratic.md) | Each upload took seconds beside a growing cache of tensors |
| [B2658](B2658-weight-norm-allowed-no-copy.md) | A module with `weight_norm`, pruning or kept attention weights was refused at its second checkpoint |
| [B2659](B2659-tensors-with-a-history-are-in-no-seal.md) | A stale tensor that was computed from the weights is in no seal |
| [B2701](B2701-a-replica-claimed-a-position-without-its-writes.md) | A replica turned ready without any addition or change, and claimed their position |
| [B2702](B2702-a-lagging-export-undid-confirmed-writes.md) | The documented pipeline undid confirmed changes and dropped uploads |
| [B2703](B2703-a-replicated-bucket-passed-for-the-store.md) | A replicated bucket passed for the store |
| [B2704](B2704-seals-skipped-a-modules-own-eval.md) | A seal skipped a module's own `train(False)` |
| [B2705](B2705-slow-clock-drops-the-proven-model.md) | A publisher whose clock was hours behind got the proven model deleted |
| [B2706](B2706-iceberg-rows-returned.md) | An Iceberg table's deleted rows returned |
| [B2707](B2707-period-read-as-days.md) | A pandas `Period` was read as a count of days |
| [B2708](B2708-json-routing-key-changed-arms.md) | JSON read a routing key that was text as base64 |
| [B2709](B2709-repeated-route-changes-parted-the-regions.md) | Changes of a route that were delivered again gave users other arms |
| [B2710](B2710-the-local-s3-store-lost-writes-in-a-power-cut.md) | The local S3 store lost confirmed changes in a power cut |
| [B2711](B2711-bound-at-end-of-int64.md) | A `min` of 2^63 - 1 missed that value |
| [B2712](B2712-seen-lists-never-avoided-a-sick-replica.md) | Requests with a seen list never avoided a sick replica |
| [B2713](B2713-a-slow-tower-left-nothing-in-time.md) | With a real tower, overload left almost nothing in time |
| [B2714](B2714-the-scan-gave-its-core-to-any-neighbour.md) | The scan gave its core to a neighbour of the lowest priority |
| [B2715](B2715-later-additions-held-beside-another-model.md) | Once another model had staged a generation, every upload held a rollout |
| [B2716](B2716-minio-refused-partitions.md) | On MinIO, no input could be a partition |
| [B2717](B2717-folder-marker-stopped-build.md) | A folder's marker without a slash stopped a build from S3 |
| [B2718](B2718-max-norm-could-not-be-sealed.md) | `nn.Embedding(max_norm=1)` could not be sealed |
| [B2719](B2719-an-overlay-made-the-store-a-copy.md) | An overlay's copy-up, or a rewritten `cluster.json`, made the store a copy |
| [B2801](B2801-weights-left-random-were-sealed.md) | Weights that `load` left random were sealed |
| [B2802](B2802-same-items-as-compared-a-sample.md) | `same_items_as` compared only a sample |
| [B2803](B2803-finishing-again-changed-the-id.md) | Finishing a checkpoint again changed its id |
| [B2804](B2804-same-items-as-with-features.md) | `same_items_as` compared only a sample of items that have features |
| [B2840](B2840-old-time-took-serial-dates.md) | After the upgrade, an old store's time took a spreadsheet's dates as seconds |
| [B3120](B3120-a-test-took-hedges-for-a-failed-rest.md) | A test took hedges for a lagging copy's failure to rest |
| [B3140](B3140-rollback-to-the-mended-export-lifted-the-mark.md) | A rollback to the mended export lifted the faulty one's mark |
| [B3141](B3141-lost-lineup-renumbered-versions.md) | A lost lineup renumbered a route's versions |
| [B3142](B3142-backup-of-a-damaged-log-was-called-whole.md) | A backup of a damaged item log was called whole |
| [B3143](B3143-resumed-backup-trusted-its-files.md) | A repeated backup trusted the files of the failed one |
| [B3144](B3144-backup-in-an-upgrade-lost-a-keep.md) | A backup in the midst of an upgrade lost another model's `keep` |
| [B3145](B3145-next-keep-hid-a-lost-one.md) | The next `keep` hid that one was lost |
| [B3146](B3146-replica-slept-through-a-restore.md) | A replica that slept through a restore answered from the lost log |
| [B3147](B3147-killed-backup-kept-its-hold.md) | A killed backup kept its hold after it was repeated |
| [B3148](B3148-a-trial-in-a-lull-ended-at-once.md) | A model had no peak although it had made the cluster's, and went live without its trial |
| [B3149](B3149-each-takedown-read-every-id.md) | Each `takedown add` read every id of the catalog from the store |
| [B3150](B3150-a-mean-of-too-few-requests.md) | A test of `--mean-recall` judged too few requests |
| [B3280](B3280-planning-counted-as-queueing.md) | Admission counted planning as queueing |
| [B3340](B3340-json-limit-omits-sources.md) | JSON refused the largest request with sources |
| [B3430](B3430-an-escape-slowed-a-json-body.md) | One escape made a JSON body several times as costly |
| [B3432](B3432-a-long-takedown-waited-for-each-message.md) | A long takedown from Python waited for each message, and could say that nothing was changed |
| [B3433](B3433-publish-refused-its-own-remedy.md) | `publish` refused the `--schema` that it had asked for |
| [B3434](B3434-an-empty-either-was-an-unknown-attribute.md) | An empty `either` was refused as an unknown attribute |
| [B3435](B3435-a-long-change-waited-for-each-message.md) | A long change from Python waited for each message |
| [B3460](B3460-new-fields-sank-their-batch.md) | In an upgrade, a request with a new field had its whole batch refused |
