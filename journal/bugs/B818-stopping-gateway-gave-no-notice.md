# B818: a gateway that stopped in good order lost requests behind a balancer

**Found by** a model trying what users of other systems have reported.

**How it showed**. With a probe of `/readyz` each second, 42 of 316 JSON requests were lost.

**Cause**. The gateway failed its readiness and closed its ports in the same instant, so no probe saw it.

**Fix**. After SIGTERM it fails `/readyz` and gRPC health, serves on for `--stop-delay`, and only then sends GOAWAY. Meanwhile HTTP connections end with a reply
that says so, because HTTP/1.1 has no safe way to close an idle one. The default of 7 s lies between HAProxy's three probes (6 s) and Docker's patience (10 s).
The Kubernetes manifest has 35 s, since clients find its headless service through a DNS cache.

**Test**. `test_a_stopping_gateway_fails_its_readiness_and_serves_on`, and `Grpc.AGatewayThatIsAboutToStopFailsItsHealthAndStillServes`.

Behind HAProxy with its default probes and no retries, two of three gateways were stopped in turn. Plain HTTP clients lost 785 of 6,379 requests before, and none of 6,596 now.
Our own clients lost 24 before and none now, over JSON, unary calls and streams, balanced both by request and by connection. Envoy was not run.

**Cost**. A restart takes 7 s more. SIGINT skips the delay, and `cluster down` sends that.

**Not chosen**. A `preStop` hook helps only on Kubernetes. Stopping once requests have ceased is a guess that fails at low traffic, and never comes true for
clients that probe nothing. A second SIGTERM does not end the delay, since wrappers pass on a signal that the whole group has had.
