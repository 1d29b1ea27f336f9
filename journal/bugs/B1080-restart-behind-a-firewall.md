# B1080: a restart behind a firewall moved a spare

**Found by** the churn simulation, `Restarts_Firewall` with seed 85.

**How it showed.** With nearly all replicas out of reach, the last one in reach changed sets, and another followed when the firewall was lifted.

**Cause.** While most fail, replicas that run but are out of reach keep their places. One that restarted was for 2 s not running, so the time that it had been out of reach counted in full, and its set seemed to lack a copy.

**Fix.** It stays out of reach for 15 s after it was last seen so.

**Test.** `Fleet.AMachineThatRestartsBehindAFirewallKeepsItsPlace`.

**Cost.** One that dies behind the firewall is made up for 15 s later.

**What failed.** We first blamed the 20 s over which gateways report, and meant to wait longer for every replica out of reach. The trace showed that over half had been reported by then.
