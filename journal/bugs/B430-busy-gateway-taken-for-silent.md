# B430: with a slow tower, a second gateway made `get_many` fail every request

**Found by** a model testing the clients.

**How it showed.** A list that one gateway answers in 0.7 s got no answer from two.

**Cause.** Workers ran the tower for a whole burst before they merged any of it. So the gateway was silent for over
0.5 s, and the client began again on the other.

**Fix.** Workers finish what has begun before they begin more, so only the rest of the list is sent again. A gateway that
has answered part of it does not count as failed.

**Test.** `Workers.WhatHasBegunIsFinishedBeforeMoreBegins`, and the tester's script.

**Cost.** None.
