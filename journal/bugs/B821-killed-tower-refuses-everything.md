# B821: when the process that holds a tower is killed, its gateway refuses everything

**How it showed**. Under load, every request was refused for about a second. As process 1 of a container, the gateway also kept a zombie for each kill (half of B824).

**Cause**. The runners died with their host, on purpose, so that no weights stayed in memory uncounted. The node noticed at its next look, up to 500 ms later, and then verified and loaded the tower again.

**Fix**. The host keeps an heir: a fork that sleeps on a socket, and has the weights and the gateway's pipe already. When the host dies, the heir goes on forking runners, and the old runners never stop.
All form one process group, and the gateway is their subreaper, so it can still end them and wait for them as one.

If host and heir are both killed, the first request that finds out wakes the node. Requests then wait for the reload, for up to 60% of their time, so a client can still try another gateway.

| Option | Why not |
|---|---|
| Only waiting for the reload | A large tower takes longer to load than a request lives. |
| Orphaned runners serve while the tower loads again | That takes the tower's memory twice, just when the kernel may be short of it. |
| A new heir at once | The kernel could then never free the tower, and would kill the gateway. So the place stays empty for 500 ms. |

**Test**. `test_no_request_is_refused_when_the_host_is_killed_again_and_again` and `test_requests_wait_for_a_lost_tower_to_load_again`. The tests of a lost tower now kill the heir too.

**Cost**. One more process for each resident tower, which has only its page tables to itself.
