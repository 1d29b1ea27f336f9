# B110: both clients spent their retries on dead addresses

**Found by** a model reviewing the design.

**How it showed.** In a fast rolling restart, requests failed with most of their time left, while the name listed a live
gateway.

**Cause.** An address that had failed ranked above the name itself once that had been tried, and no failure brought a
look-up forward. On Kubernetes, cluster DNS may also cache for 30 s.

**Fix.** The name ranks above its failed addresses, and a failure brings the next look-up forward to within 250 ms. The
gateways' manifest waits 40 s between replacements.

**Test.** `Balancer.RetriesOnTheNameAndNotOnItsAddressesThatHaveFailed`, which failed before, and
`test_retries_go_to_the_name_and_not_to_addresses_that_have_failed` in `tests/test_python_connections.py`.

**Cost.** Up to four look-ups a second while gateways fail. A rolling update of six gateways takes four minutes longer.
