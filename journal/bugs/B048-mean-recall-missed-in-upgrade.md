# B48: `--mean-recall` was missed half-way through an upgrade

**Found by** a model testing the operator's tools.

**How it showed.** Behind a gateway of 0.3.0, a generation that was published for a mean of 0.99 gave 0.981 to 0.985.

**Cause.** The fit counts on a setting that 0.3.0 ignores, and the commit looked only at the index's format.

**Fix.** Such a generation waits as `old-nodes` while any node runs a release before 0.4.0. A rollback does not wait.

**Test.** `Readiness.ACommitWaitsForNodesThatWouldIgnoreTheManifestsSettings`, which fails with the earlier rule.

**Cost.** See [B230](B230-old-gateway-mixes-users.md).
