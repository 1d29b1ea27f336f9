# Local clusters: ports, sessions and etcd's disks

## Ports that outlive their process

Fault tests kill a node and restart it at the same address, while other clusters start on the same machine
and thousands of outgoing connections come and go. These options were reasoned about, and only the last was built.

| Option | Outcome |
|---|---|
| Bind port 0 and remember what the kernel gave | That port lies in the ephemeral range, so any outgoing connection can take it while the node is dead. |
| Probe for free ports below that range | Two clusters that start together pick the same ones, and a dead node's port looks free. |
| An address in 127.0.0.0/8 for each cluster | No collisions, but certificates and outside tools expect 127.0.0.1. |
| A supervisor that holds the sockets | A dead node's port would accept connections, which no dead machine does. |
| Blocks of 128 ports below the range, claimed by a bound socket that every node inherits | Chosen. It needs no daemon and no lock file, and the claim ends with the cluster's last process. |

The claim binds without `SO_REUSEADDR`, which fails if anyone holds the port, and sets the option afterwards,
so that a later `restart` can bind beside it.

## Sessions

The first version gave each node a session of its own, as a daemon has. Under load the gateway then starved:
with `sched_autogroup_enabled`, Linux shares CPU equally between sessions, so its 15 or so busy threads weighed
as much as one replica, and `nice` had no effect between processes. Nodes now get only a process group.

## Size

On a busy 32-core machine, `cluster up` at 64 × 3 took 5.1 s and `down` 0.7 s, and all 64 shards were in
three zones. The first run with 1,024 nodes used up the machine's 32,768 process ids: a replica had 31
threads, 16 of them gRPC's pool. That was one reason to take gRPC's library out of the nodes.

## etcd

A member with an empty disk is removed and added again through etcd's JSON gateway, which spares the package
`etcdctl`. Waiting for a restarted member on its client port would hang whenever there is no quorum, so
`restart` asks its peer port. Under TLS that port offers HTTP/2 in the handshake and then does not speak it.

## A store with no etcd

`cluster up` on a directory that held only a store waited two minutes, and then named a replica that had not joined.
The controllers were waiting, as they must, for `genpin recover`: a store with a past may still have another etcd.

| Option | Outcome |
|---|---|
| Always recover | A `--store` copied from a running cluster's flags would start a second etcd on it, and void the fence. |
| Never recover, but say so at once | Safe, but asks for two more commands where there is no doubt. |
| Recover from a store inside the directory, and refuse any other at once | Chosen. Only this cluster uses such a store. |
