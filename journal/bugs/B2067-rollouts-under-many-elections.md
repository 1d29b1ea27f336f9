# B2067: a rollout was suspected of never ending under churn and elections (not reproduced)

**Found by** a model reading the history of the tests.

**How it showed.** It never did. The churn simulation had been eased after a failure, to three copies, one election and 150 s, and each new leader starts a rollout's clocks again.

**What we did.** `FleetChurn.EveryWaitEnds` has its two or three copies, any number of elections, and 120 s again. It passed 200 seeds under each kind of churn, so a later change had mended what made it fail.

**What that does not show.** Its leaders last at least 30 s, and its churn spares a shard's last copy. A wait that one leader must see whole, such as that for permits, cannot end if none lasts that long. Carrying it over would mean trusting another machine's clock.
