# B1781: just after `recover`, `publish --canary` asked for an upgrade

**Cause.** A rebuilt record has the older format until the leader has watched the nodes' releases for 8 s. Canaries, models and routes took that format for a sign of old nodes.

**Fix.** They wait up to 40 s for the leader, and ask for an upgrade only if etcd lists an older program.
A marker in the store would spare the wait, but would be wrong for a backup that is restored under an older release.

**Test.** `test_a_canary_can_be_published_just_after_a_recovery`.
