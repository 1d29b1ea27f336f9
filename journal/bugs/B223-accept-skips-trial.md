# B223: accepting one hold set aside the rest of the trial

**Found by** a model checking the record of requests.

**How it showed.** After `accept --for slow`, the second gateway never tried the generation, and all of its callers were refused.

**Cause.** The first gateway's report became the final result if it raised a hold.

**Fix.** Such a result is marked as the first gateway's. Once nothing holds it, by `accept` or more cores, all gateways are asked.

**Test.** `Rollout.TheTrialGoesOnToAllOnceTheFirstOnesHoldIsAccepted`, which fails without the fix. Two tests that expected a cutover at once now
let the second gateway report first.

**Cost.** None.
