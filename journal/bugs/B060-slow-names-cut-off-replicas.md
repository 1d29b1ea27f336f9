# B60: with a slow name server, a gateway never reconnected

**Found by** a model testing the clients.

**How it showed.** With look-ups of 5 s and one network blip, every request was refused from then on.

**Cause.** Each dial looked its name up afresh, was given up after 1 s, and threw the result away.

**Fix.** A process remembers each name's addresses (`io/net/look_up.h`). A dial waits 100 ms for a fresh answer, and
then takes the last one. A look-up outlives the dial that began it.

**Test.** `tests/test_silent_names.py`, which failed before.

**Cost.** A dial by name may begin 1 ms late, and 100 ms late while the name server is slow. A name that is gone keeps
its last addresses.

**What failed.** c-ares was passed over: it ignores `nsswitch.conf`, so names would resolve otherwise than for every
other program. The system's resolver stays, and only the cache is ours.
