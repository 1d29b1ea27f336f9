# B315: a dropped or widened feature turned off the holds for hits and overlap

**Found by** a model testing the fixes to `publish`.

**How it showed**. The serving tower took no request of the new sample, so it scored 0, and an export with 45% filler went live.

**Cause**. Its failures counted as misses.

**Fix**. Those users are left out. If that is most of them, the generation counts as not compared, and each manifest's own figures
decide.

**Test**. `Judgement.AServingTowerThatTakesNoRequestIsNoYardstick`.

**Cost**. For that one publish, a harder sample can hold a sound model.

That test was not run on the earlier code, where the tester's script failed.
