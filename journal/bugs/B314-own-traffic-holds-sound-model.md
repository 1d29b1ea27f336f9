# B314: a better model was held when the sample was the cluster's own traffic

**Found by** a model testing the fixes to `publish`.

**How it showed**. Users watch what the serving generation offers, so it had 98.8% of the next views among its 200. A better model
had 89.9%, and was held.

**Cause**. The comparison of B35 took the views as neutral.

**Fix**. Each manifest records its hit rate on its own sample. If the serving generation now hits 3 points more, the new one gets
three times the places. Broken rows fall much further than that.

**Test**. `Judgement.ViewsThatTheServingOneOfferedMaySlipALittle`.

**Cost**. On such a sample a mild loss passes.

That test was not run on the earlier code, where the tester's script failed.
