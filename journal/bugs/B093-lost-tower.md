# B93: a gateway that could not reload its tower stayed ready

**Found by** a model reading the code.

**How it showed.** With its tower's processes killed and the reload failing, a gateway refused 20 of 20 requests, while `/readyz` was 200
and `status` said `ready`.

**Cause.** The session reloaded the tower by itself, on a request's worker, with no memory check, back-off or report. The node never heard
of it.

**Fix.** A session is never revived. `Resident::Health` tells the node that it is lost, `/readyz` fails at once, and the keeper loads the
generation by its usual path, ahead of any staged one. A known answer that could not be computed no longer reads as "gives other vectors".

**Test.** `test_a_gateway_is_not_ready_while_it_cannot_load_its_lost_tower` in `tests/test_tower_life_cycle.py`, which failed before.

**Cost.** A killed host now ends its runners too, so the gateway refuses until the tower is verified and loaded again. Before, it served on
from the runners that it had. A `publish` whose tower's process is killed fails.
