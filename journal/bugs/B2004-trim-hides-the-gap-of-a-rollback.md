# B2004: after a trim, `items missing` listed nothing of what a rollback had dropped

**Found by** a model that let hours pass for the controllers.

**Cause.** A run's additions were kept only for its own generations. The list passed over what was trimmed.

**Fix.** A kept run's additions stay back to the least position of any kept generation. Where 0.6.0 has trimmed more, and the catalogs differ, the command fails and says so.

**Test.** `TheGapOfARollbackOutlastsTrimming`.

**Cost.** The store keeps more of a run that is often refreshed.
