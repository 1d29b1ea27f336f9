# B1626: replicas that were cut off from the store delayed the item log for the others

**Found by** a record of clients under faults, made by a model that had not written the code. It was never released.

**How it showed.** With two of six replicas cut off from the store, the sound ones fell 1.5 to 3 s behind the log, every 10 s. Gateways refused 250 filtered requests in 3 s after an `items set`. No answer was wrong.

**Cause.** A reader waited 1.5 s for each of two relays, and tried a silent one again after 10 s.

**Fix.** It asks a further relay every 150 ms, up to six, and takes the first reply. Those that were overtaken are left out for 10 s.

| Option, not built | Why not |
|---|---|
| Read the store after 150 ms | A store that is merely slow would then be read by every replica. Among relays, the readings stay bounded. |
| The leader names only relays that reach the store | A replica learns that it does not only from a reading that times out, and readers would have waited by then. |

**Test.** `RelaysThatAreCutOffFromTheStoreAreOvertakenByOneThatIsNot`.

**Cost.** Each silent relay still costs a reader 150 ms once in 10 s. A store that takes over 150 ms is read up to six times for a segment.
