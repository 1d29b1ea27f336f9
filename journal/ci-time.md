# Where the time of the tests goes

## The problem

`.ci/run` took 33 minutes on 32 cores at 769a8c3. Its stages ran one after another, and the cluster tests on ten workers.

The guess was that cluster tests only wait. Sampling their processes each second showed at least 113 CPU-minutes: `publish` 27, etcd 21,
replicas 19, gateways 10, and making exports 8. With three builds and clang-tidy, the whole is about 400 CPU-minutes. So the floor is
some 13 minutes however well the stages overlap, and compiling less matters as much as more workers.

## What each change gained

| Change | Gain, on a crowded Emerald Rapids machine |
|---|---|
| 25 workers, longest tests first, and tests that share a cluster on one worker | The cluster tests take 9.3 minutes. With 24 workers in the files' order they took 15.9, and ended with four workers busy. That run was on a more crowded machine. |
| CLI11 is compiled once | A command's file takes 3.3 s under ASan, where it took 19.5. There are 24 of them, in three builds. |
| The sanitizers' builds precompile the libraries' headers | 3.5 to 4.4 s for each of five files that took 8 to 23 s |
| Lint and those builds run beside the tests, at idle priority | They take the cores that waiting tests leave |
| Each unit test program runs in four parts | Two programs took 96 and 100 s, and all others under 45 |

The ordinary build precompiles nothing. It is the one that finds a missing include, and clang-tidy cannot read GCC's precompiled headers.

## Quiet cores

At a load average of up to 340, three of 922 tests failed, each because a request missed its deadline of 1 s. They were in the files on greedy
clients, fatal values and tower processes. Those files and the overload tests now get a quarter of the cores to themselves. No limit changed.

## Pids come round

With 25 clusters at once, the 32,768 pids can be used up within one test. The harness kept a dead node's pid, and could signal whatever had it next.
It now also compares the time at which the process started. That was found by reading, after one replica never turned ready in a test's set-up.
That run's logs were lost, so this is not known to have been the cause.

The first form of this fix made signals do nothing to gateways that a test had started itself. Only a test that waits for a pause noticed.

Ports come round too. A cluster gives up its block of ports once none of its processes runs, and in one run another took it before the restart.
The harness now holds the block for as long as the test has the cluster.

## Compiling less

At 481b4d8b `.ci/run` took 37 minutes. A review guessed that headers were 63% of GCC's time, and that precompiling them would save most of that.
These are user seconds for one file, once each, on a machine from which the host stole over half of the time.

| | `sweep.cc` | `item_gap.cc` | `sweep_test.cc` |
|---|---|---|---|
| GCC, `-O2` | 19.0 | 16.1 | 31.2 |
| With the libraries' headers precompiled | 14.5 | 11.9 | 28.5 |
| Also `-O1` | 11.4 | 9.6 | 20.7 |
| Also `-Og` | 7.7 | 7.8 | 16.2 |
| Clang, `-O1`, precompiled | 9.6 | 9.2 | 20.8 |
| Clang, `-O0`, precompiled | 7.0 | 6.8 | 11.0 |

So precompiling saves only a quarter. Clang's trace puts most of the rest in each file's own templates, such as ranges and their constraints.
The ordinary build now precompiles too, and clang-tidy, which runs without that, finds missing includes. Tests outside the search are built with `-Og`.
Workers share their exports, and clang-tidy keeps its verdicts by content, which helps only a second run.

| What failed | Why |
|---|---|
| Sharing ccache between checkouts | The precompiled header missed in a second checkout, even with no path in it, and so did all that use it. Only the search's libraries are shared. |
| PyTorch as it comes | It brings a BLAS that uses OpenMP. `threadpool_limits` then holds only for the thread that calls it, and pytest's workers each had up to 52 threads spinning. Tests now set `OMP_NUM_THREADS=1`. |
| 26 workers on that machine | The load passed 500, and etcd timed out in a sixth of the first tests. That says nothing of a quiet machine. |

Not tried for want of a quiet machine: 25 workers again, and the four last stages side by side. The schedule is as it was. Unity builds would share the templates, but names in unnamed namespaces would have to differ within a module.
