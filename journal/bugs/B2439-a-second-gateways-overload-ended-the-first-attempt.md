# B2439: a second gateway's overload threw away the first one's answer

**Found by** a model reading the Python client.

**How it showed.** A slow request was sent to a second gateway, which shed it. The caller was refused, though the first gateway answered in time.

**Cause.** Such a refusal is never retried, so it ended the request for all attempts (B2097).

**Fix.** The request is not sent again, but an open attempt may still answer it. At first only the second attempt could be the one that is shed, as a model testing the fix found.

**Test.** `test_one_gateways_overload_does_not_end_anothers_attempt`, which failed before.

**Cost.** None.
