# B1621: `route set` returned while a gateway still went by the old shares

**Found by** the same record as B1620. It was never released.

**How it showed.** A gateway that was cut off from etcd gave keys their old arms for 0.5 s after the command had returned.

**Cause.** The command waited for the gateways that etcd lists. One that goes by the store is not listed, and it renewed its permit before it read the lineup, even if that reading then failed.

**Fix.** The lineup is fenced as the floor is. A round through the store earns no permit without it, and the command waits until older permits have run out.
The lineup is read beside the markers, since reading it afterwards would double a round's time on a slow store. One that is damaged is reported and costs no permit, or it would stop `default` too.

**Test.** The simulation of two models checks that no request goes by an older route once a change has returned, and finds a permit that is renewed without the lineup.

**Cost.** Changing a route or a model takes 7 s, as a takedown does.
