# B230: half-way through an upgrade, a gateway of 0.3.0 mixed users

**Found by** a model testing the operator's tools.

**How it showed.** A tower that reads across its batch was published without `--batch-users`. The old gateway batched it, and new users got vectors made of others' histories.

**Cause.** 0.3.0 ignores that setting of the manifest, and the commit looked only at the index's format.

**Fix.** A publish waits as `old-nodes` while a gateway runs a release before 0.4.0. A rollback does not wait.

**Test.** `Readiness.ACommitWaitsForNodesThatWouldIgnoreTheManifestsSettings`, which fails with the earlier rule.

**Cost.** In an upgrade from 0.2.0 or 0.3.0, nothing is published until the last gateway is upgraded, unless an operator accepts it. That also holds for the earlier release's own
`publish`, since its claim looks like one of 0.4.0.
