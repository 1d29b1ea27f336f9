# One budget for what clients make a gateway hold

## The problem

At `5724c97` a gateway had seven separate limits for its public ports: on calls, streams, unparsed input, unwritten
answers, HTTP bodies, and the connections of each port. Each was global, so one client could take all of one, and each
counted one stage of a request, so memory in any other stage was free. `tests/test_greedy_clients.py` shows both faults.
Peak resident memory of a gateway that idles at about 70 MB, one run each, beside three ordinary clients:

| The client | Before | After |
|---|---|---|
| 200 unary calls of 4 MB in gzip, never half-closed | 849 MB | 156 MB |
| The same on 200 connections | 930 | 336 |
| 200 unfinished messages of 4 MB | 644 | 363 |
| 32 batches of 2 million empty requests | 1,694 | 204 |
| 200 health watches of a 4 MB name | 848 | 80 |
| Reflection on 200 connections, never read | 695 | 337 |
| 640,000 idle streams | Others refused | 269 |
| 3,072 idle connections, with 1,024 descriptors | Others timed out | 80 |
| 200 stalled uploads | Others refused | 355 |

The figures before are those of the test's size: they had no bound.

## Whom to refuse

Every buffer, parsed message and answer now holds a charge against its connection. What remained was who pays when
memory is short. These were reasoned through, and only the last was built.

| Rule | Why not |
|---|---|
| Refuse the newcomer, as before | The stalled keep what they have, and everyone else is locked out. |
| A fixed share for each connection | 16,384 shares that each suit a busy backend are 500 GB. |
| Close the largest holder | A backend at 100,000 requests a second holds about 5 MB, which is more than each of 1,000 stalled connections. |
| A share for each address | Behind a proxy there is one address. |
| **Close the most byte-seconds** | A busy client's bytes are milliseconds old. It costs one more sum in each account. |

The share, a quarter of what is free, is the dynamic threshold of switches with shared buffers. It also bounds what closed
connections still have in the request path, which closing cannot free.

## What the tests found in the first version

- **Closing the longest idle connection** closed an ordinary HTTP client's pooled ones under a flood of new connections.
  Closing only connections that never carried a request would close every newcomer, once the rest had carried one. So the
  two kinds are ranked apart, and the commoner pays. A flood that sends a request on each connection can still close
  another client's idle ones, which it must reopen.
- **514 MB were resident with 256 MB charged.** glibc keeps what a thread frees for that thread. Trimming after an
  eviction brought that case to 408.
- A unary call with an unreadable message was refused only at its half-close, and so never counted.

## Time, as well as memory

4 kB of gzip take milliseconds to inflate and parse, and one read holds many. A limit on the ratio would refuse honest
batches, which repeat themselves. So compressed and large messages wait in a queue that the event loop serves between
its sockets.

## When a request arrived

A request's clock started when a thread read it. With that thread short of CPU, unary calls waited in the socket for
hundreds of milliseconds, and the gateway counted them as quick. Reads now take the kernel's receive stamp, for one more
system call each. `TCP_INFO` gives only the newest packet's time, in ticks of up to 10 ms, so it cannot see a backlog.

At 80,000 unary calls a second on four cores, the one gRPC thread then ran for 3.4 s and waited for a core for 1.8, on a
flat profile led by `malloc` and nghttp2: about 8 µs for a refused call. So a port now has a thread for every two cores,
not four. The median refusal went from 96 ms to 7, in single runs on a machine with a load average of 36 and 83.

## Cost

`experiments/frontend/`, without a search, three alternating runs at a load average of about 25. CPU of the gateway in µs:

| | Before | After |
|---|---|---|
| Stream, 200,000/s | 2.4, 2.8, 3.0 | 2.7, 3.1, 3.4 |
| Unary, 60,000/s | 11.1, 10.0, 14.5 | 12.3, 11.6, 13.5 |
| HTTP, 5,000/s | 130, 131, 108 | 126, 99, 106 |
