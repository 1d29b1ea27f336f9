# B16: in a copy without file times, the clean-up deleted the proven model

**Found by** a model testing backup, restore and upgrade.

**How it showed**. After `cp -r`, a model that had served seven hours was "cleaned up".

**Cause**. Each clean-up worked out anew how long models had served, from the dates of the claims' files.

**Fix**. The clean-up logs each generation once, as it retires, with whether it served six hours (`past.h`). The log is never deleted. For a
generation that was not logged before the copy, the time inside its claim stands in if the claim's file is over an hour younger.

**Test**. `Sweep.ACopyWithoutFileTimesKeepsTheProvenModelOfAStoreThatHasNoLog` and the end of `TheHoursOfAHoldCountForTheModelThatServedThem` fail if
only the files' dates count.

**Cost**. One object of a few bytes for each generation, for good, under `past/`: 4,400 a year at one publish every two hours. Earlier releases pass
over them. The test that the store stops growing now counts them apart.
