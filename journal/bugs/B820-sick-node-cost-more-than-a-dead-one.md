# B820: a node that ran a tenth of the time cost more than a dead one

**How it showed**. At 65% of the peak, such a replica or gateway made 7% of requests late.

**Cause**. It still answered, and most of its replies were quick.

**Fix**. Gateways and clients average latency over time: see [choosing-by-latency](../choosing-by-latency.md).

**Test**. `PeerShare.ASickPeerLosesItsWorkWithinASecondAndWinsItBackGradually`, and its likes in `balancer_test.cc` and `test_python_shares.py`.

**Cost**. A node that has recovered takes a few seconds to get its whole share.
