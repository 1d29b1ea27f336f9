# B1627: a gateway that was cut off from etcd did not hear that a canary had opened

**Found by** a record of clients under faults, made by a model that had not written the code.

**How it showed.** Such a gateway renewed its permit from the store, and answered the canary's keys from the floor until it reached etcd again. So keys changed sides between gateways 132 times after `publish --canary` had returned.
No answer was mixed or stale.

**Cause.** The store's marker named the canary, but only etcd had its share. `publish` waited for an echo from the gateways that etcd listed.

**Fix.** The share is [part of the fence](../canary-commit-rule.md), and only rises: unopened, open, closed. Each phase gets a marker, and `publish` returns with the acknowledgement of the open one. The echo is gone.
A gateway that was still loading the canary had moved keys too. It is now unready until the load ends, as it is for a floor.

| Option, not built | Why not |
|---|---|
| The first marker has the share, and each gateway opens it 6.6 s after it first saw that | One that restarts cannot tell the marker's age without trusting the store's clock, and a retreat's order would still not reach it. |
| Open the share with the first marker | A caller gets the canary from one gateway, and is refused by another that has not heard of it. |
| Wait for echoes of all gateways that have a plan | One that is cut off never echoes, and would hold up every canary. |

**Tests.** The simulation's new check failed in 95 of 1,500 seeds before the fix, and in none after. `test_a_gateway_that_is_cut_off_from_etcd_gives_a_new_canary_its_keys` runs it on a cluster.

**Cost.** `publish --canary` takes 6.6 s longer, unless it bakes.

**A remainder, now fixed.** A gateway gave the canary's keys to the floor while it restarted the canary's tower, when that tower was busy, or if it had failed to load it. The promise and the record's judge had been changed to allow that.
Those requests now wait for the restart, as a floor's do. If the load has failed they are refused, which counts against the canary, and the other keys are served on. The exception has left the promise and the judge.
`test_a_restarting_tower_moves_none_of_the_canarys_keys` fails on 0.6.0. The cost is availability: such a request used to get the floor's answer.
Routes have no such gap since [B1621](B1621-route-set-returned-early.md), and an arm that a gateway lacks is refused.
