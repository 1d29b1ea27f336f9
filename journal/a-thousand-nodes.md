# A thousand nodes

## The question for separate machines

On one machine a lost zone is killed, so its sockets answer with a reset at once, etcd writes to memory, and nothing uses TLS. Nodes that share a host also take turns at a rollout.
So that run cannot say this: **do 143 gateways and 857 replicas roll out with TLS and etcd on disks, all at once, when a zone is cut off in silence?**
The apertures matter most there. A gateway must find that a third of its copies are gone and dial others, and the reports on reach must condemn no sound replica.

The smallest cluster has three zones, each with a machine for etcd and a controller, and enough machines for a third of the nodes. One machine used 12 cores on average and over 20 in rollouts,
and TLS and the tunnels add to that. So each zone gets two of 8 cores. One more machine has the store, the operator and the load.
