# B313: with a store that took no writes, the lead changed every 11 s

**Found by** a model testing the fix of [B65](B065-leader-keeps-lead-without-store.md), which brought it in.

**How it showed.** The store was read-only for both controllers, and a replica restarted. There were six terms in a minute, and `status` had no problem.

**Cause.** A leader that could not store the roster gave way before it had reported that, and forgot it as a standby. So each always looked fit to the other.

**Fix.** A controller that has given way tries the roster every 2 s, and stays unfit until it finds it in order or can store it. The second leader then has nobody to
give way to, and `status` shows both.

**Test.** `test_the_lead_comes_to_rest_if_no_controller_can_store_the_roster`, which failed before.

**Cost.** A standby may write one roster, which the leader checks within 10 s. A rollout that is stuck for every controller still passes the lead round every 11 s, as it always has.
