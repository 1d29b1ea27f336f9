# B125: a slow completion, or a slow link, failed an upload

**Found by** a model reading the S3 client against the API's reference.

**How it showed**. A completion of 20 s, with a space every 5 s, was cut off four times. At a steady 3 Mbit/s every part ran into a limit of 120 s.

**Cause**. libcurl's limits are a least speed and a fixed time for a whole request. Neither says whether a transfer is getting anywhere.

**Fix**. A progress callback judges in their place: 10 s without a byte, or 2 minutes more than the bytes would take at 2 kB/s. A completion gets 2
and 15 minutes. The kernel may hold only 64 KiB of unsent bytes, which would otherwise drain unseen. The same callback obeys `StoreDeadline`, by which
a caller gives its calls less time or cancels them.

**Test**. `S3Store.WaitsLongerForACompletionThanForOtherReplies` and `ACallToASilentServerEndsAtItsDeadlineOrWhenItIsStopped` failed before. The slow
link takes five minutes to show, so only the script that found it was run again.

**Cost**. A server that hangs in a completion holds a publish without `--timeout` for 8 minutes, where it was 40 s.
