# B427: one refusal in `get_many` got all outdated answers refused unasked

**Found by** a model testing the clients.

**How it showed.** A takedown fell into a long list, whose first request could no longer be met. 512 of 700 were refused.

**Cause.** The others were asked for again only if the first one's new answer came.

**Fix.** They are asked for in any case.

**Test.** `test_a_request_that_is_refused_on_renewal_costs_no_other` in `tests/test_python_client.py`.

**Cost.** If the cluster has gone by then, the list takes longer to fail.
