# B2611: a controller on a level copy of the store acknowledged a cutover

**Found by** a model testing the operator's tools.

**How it showed.** The only controller ran on a copy, and `status` said so. `promote` still succeeded, and a gateway without etcd then gave 273 of 532 answers from the older generation.

**Cause.** Rollouts checked only that the store knew the floor. B2364's check of its stamp was not among their checks, so the marker went into the copy.

**Fix.** A leader takes no step of any rollout while its store is not the one in use, and the wait says so. It goes by the stamp that it read last, every 2 s, so an outage of the store holds up no acknowledgement.

**Test.** `test_a_controller_on_a_copy_commits_nothing` fails without the fix.

**Cost.** One more listing every 2 s on each controller. While only such a controller runs, no canary retreats either. Where the real store is taken for a copy, all rollouts now wait too ([B2613](B2613-a-false-copy-stops-rollouts.md)).
