# B680: `takedown` waited without end while etcd was empty

**Found by** a model testing the operator's tools, as a lead.

**How it showed**. etcd was wiped between a change and its acknowledgement. The command said what it waited for, and still ran after 160 s.

**Cause**. The wait for the acknowledgement outlasts any outage, and `takedown` has no `--timeout`. So a job never learnt that its video might still be served.

**Fix**. It fails after two minutes, names the cause, and says that it cannot tell whether the change is in force. In the same case it exited 1 after 126 s, and passed when run again after `recover`.

**Test**. `TakedownTest.TheWaitForAnAcknowledgementEnds` failed before.

**Cost**. After a longer outage of etcd or of all controllers, the command must be run again.
