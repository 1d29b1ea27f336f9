# B2098: one bad string in the C++ client failed other users' requests

**Found by** a model testing the clients.

**How it showed.** One request in 100 had a `cluster_id` that was not UTF-8, and 380 of 1,980 sound ones were refused.

**Cause.** Such a string makes a whole message unreadable. The client's check listed the fields by hand, and lacked two newer ones.

**Fix.** It finds every string by reflection.

**Test.** `RefusesARequestWithBrokenTextAlone`.
