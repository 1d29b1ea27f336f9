# B2252: one large call of `Items` had its neighbours refused

**Found by** a model testing crashes and leaks. It was first listed as a half of B2098.

**How it showed.** Ten writers each changed one rating, and another 200,000 items, for which there was no room. Six of the ten got `RESOURCE_EXHAUSTED`.

**Cause.** Calls that wait together become one change, which the leader judged as a whole.

**Fix.** Its refusal names the largest batches, without which the others fit. The service refuses those calls, and appends the others again.
A receipt cuts its reason at a kilobyte, which at first spoilt a refusal of many calls. Such a refusal now names all, and the service tries those under half the size of the largest again.

**Test.** `ARefusalSparesTheSmallCallsAndUrgentChanges`.

**Cost.** The others wait for one more entry.
