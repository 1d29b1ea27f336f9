# B581: a costly run could wait for a runner without end

**Found by** a model reading the code.

**How it showed.** With memory for four runners and 16 threads that kept them busy, a costly request got no outcome for as long as they did, which was 30 s. This
was shown on a tower alone, and not on a cluster.

**Cause.** A costly run leaves one runner for the others, so it waits until two are free. Ordinary runs took each as it came free, and `TakeRunner` had no limit.

**Fix.** After a second, which no request outlives, it gets `RESOURCE_EXHAUSTED`. An ordinary run needs only one runner, and every run that holds one ends.

**Test.** `TowerFiles.ACostlyRunDoesNotWaitWithoutEndForRunnersThatOthersKeepBusy`, which failed before.

**Cost.** None.
