# B3145: The next `keep` hid that one was lost

**Found by** a model that tested 0.8.0 from its promises, before its release.

**How it showed.** The store lost both copies of the inventory's version with `keep 1`. After a `keep 2` before the next clean-up, generation 1 was left to it.

**Cause.** The leader notices such a loss by a count of keeps, which the second brought level again.

**Fix.** `keep` leaves a count that is below etcd's as it is.

**Test.** `Retention.AnotherKeepDoesNotHideThatOneWasLost`.
