# B591: the overload test could sample no answer

**Found by** a model running `test_overload_is_refused_never_partial_and_passes` on crowded cores, where one of eight cases failed.

**How it showed.** The checker got 0 responses, which it rightly does not pass.

**Cause.** The sample was 200 of 240,000 requests, whatever became of them. That run had 1,030 answers, so the sample had none with a chance of about 40%.

**Fix.** The sample is 5,000 requests, so 25 times as many answers are checked. The load and the limits are the same. The test's proxy also connects to the gateway
only once it has a client, since a gateway closes a silent connection. That was not seen to fail.

**Test.** That one.

**Cost.** None that was measured.

**What failed.** The proxy was suspected first. Its counts were never wrong.
