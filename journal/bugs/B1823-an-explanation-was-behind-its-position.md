# B1823: an explanation called an item unknown that the response's position covered

**Found by** a record of clients under faults, made by a model that had not written the code. It was never released.

**How it showed.** In 2 of 163 explanations of an unknown item, it had been added at the response's `position`.

**Cause.** The item is looked up before the search, and the response gave the search's position.

**Fix.** It gives the lower of the two, also for `like_item_ids`.

**Test.** The record's check of explanations. No test forces the race.
