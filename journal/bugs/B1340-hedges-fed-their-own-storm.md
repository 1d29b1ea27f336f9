# B1340: in a fleet, hedges turned a hiccup into hundreds of milliseconds of overload

**How it showed**. At 200,000/s, bursts of late answers hit all gateways at once. In a simulation of that fleet, a stall of 30 ms every 2 s made 30% of rounds late.

**Cause**. Hedges were saved by link, and earned by any frame.

**Fix**. A set has one budget, which only timely replies fill. [hedge-storms](../hedge-storms.md) has the options.

**Test**. `HedgeBudget.AllowsAQuarterOfTheFramesAndNoneWhileHalfAreLate` and `SavesUpOnlyAPartOfWhatIsInFlight`.

**Cost**. While half of a set's replies are late, a lost one waits four patiences for its hedge.
