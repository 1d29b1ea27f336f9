# B1760: an overloaded cluster that slowed down answered nearly everything late

**How it showed.** At three times its highest rate, a cluster of four cores answered 17% of that rate in time on e5d2ca7, while 5.6% was stolen. Shortly before b4579ee it had answered 118%.

**Cause.** We suspected five commits, but b4579ee collapses too. The window never fell under 64 requests, and a cluster that finishes 1,600 a second takes 40 ms for so many.

**Options.** A gateway and a replica shared two cores of a busy Zen 5, with 2M items and 7,800 requests/s. `bench/hosts/thief.py` stole time.
The figures are answers a second within 40 ms, and in brackets all answers. The last five rows took turns in one cluster, six times for 0.8 s. `experiments/choice/least-window.patch` has them, against 0dacae3.

| | Nothing stolen | 15% | 30% |
|---|---|---|---|
| b4579ee, in a run of its own | 2,279 (2,502) | 1,159 (1,877) | 460 (1,493) |
| 0dacae3 | 2,992 (3,041) | 1,273 (1,916) | 495 (1,555) |
| A floor of 16 | 3,144 (3,163) | 1,765 (2,088) | 930 (1,588) |
| That, and less queueing once the whole takes 28 ms | 3,171 (3,205) | 1,670 (1,975) | 1,122 (1,648) |
| Or 26 ms | 2,987 (3,027) | 1,707 (1,961) | 1,068 (1,469) |
| A floor of 32, and 28 ms | 2,890 (2,933) | 1,788 (2,100) | 1,046 (1,655) |

With 40% stolen, b4579ee answered 85 of 1,192 in time. Steering by the whole latency added little, and could go on refusing a load that had been served before.

**Fix.** The floor sinks towards 16, with two limits that the table's rows lack. It stays above what starts in 25 ms, so a quick cluster whose ports are flooded keeps its rate.
And it sinks only by the share that is refused, so it cannot prolong an overload.

**Test.** `Admission.KeepsGoodputWhenAnOverloadedClusterLosesMostOfItsSpeed` has over 90% of capacity in time, and 0.4% without the fix.

**Cost.** A replica whose pass takes over 40 ms at any load shares it among fewer queries under overload. We reckon that it may then answer half as many.

**What remains is speed:** how many requests are answered within 40 ms, of three times what the cluster can take.
With the fix, `bench/peak_faults.py` had 109% with nothing stolen, and 67% with 1.1% stolen. The target is 90%.
That run does not tell whether fewer were answered, or as many too late. If the latter, steering by the whole latency is the next thing to try.
