# B320: garbage rows and lost hits passed when the catalog had many new videos

**Found by** a model testing the fixes to `publish`.

**How it showed**. With 60% of the views on new videos, rows 40 times too long went live. With 140,000 spare rows, the hit rate
fell from 92% to 76% unheld.

**Cause**. Catalogs counted as unlike by their views, and a larger one was given more places than an answer has.

**Fix**. They are also alike if they share half of their ids, and a larger one gets no more places.

**Test**. `Judgement.ALargerCatalogGetsNoLongerAnswers`. The first half was shown only by the tester's script.

**Cost**. A catalog that grows so much that it loses 7% of its hits is held once.
