# Telling a store from its copies

**The problem.** A copy of the store has the cluster's id and all its content. A controller on one confirms writes that no node reads, and a gateway on one takes permits that no takedown ends.
Up to 0.7.0 a store was known by a stamp: the time when its `cluster.json` arrived, and its folder's time of birth. That erred both ways. Replication and a clone of the disk keep those times (B2703, B2030).
A `chown`, an overlay and a mended file move them (B2592, B2593, B2613, B2719). Each fix had traded one error for the other.

**The invariant.** A store is known by stated facts. A replica never claims a position whose writes it lacks.

## The design

| Fact | Who states it | What it tells | What it misses |
|---|---|---|---|
| The addresses, in the store and the record | The founding, `recover`, and the leader | Any copy elsewhere, even without etcd | The same path on another machine |
| The leader's token | Each new leader, and the nodes that look for it | A copy at any address, if it is older than the token | A gateway without etcd knows no token (B303) |
| The public id | `recover`, which draws one unless it is given `--same-cluster` | A clone that is the same to the last bit | An operator who gives the flag for a backup |

## Options

These were weighed by reasoning, and only the last of each kind was built.

**Further addresses.** One store often has several, by mount points, endpoints for each zone, or a forwarded port.

- *Operators list them.* It is the least code, but every such cluster would stop at the upgrade, and a declaration that is run on the copy makes the copy pass.
- *An address counts if it has the leader's token.* Wrong: every copy that was taken in this term has it.
- *The process asks, and a token is written after that.* No copy can have it, except one that replication fills. So controllers and commands write the token and the leader looks, against the direction of replication.
  Nodes may have no right to write, and look once for the leader's. A replica that is filled within that moment is recorded. The nodes' denial of a leader's token still keeps a controller off it.

**Who may deny a token.** If any node may, one node on a stale copy stops every later leader. If none may, a controller and one node on the same local copy suffice.
So a node abstains if its address is not recorded, and yields to the others if it lacked the last leader's token too. One that is on a copy from the last term cannot be told from a sound one. It stops the next leader, and `status` names it.

**A store that takes no token.** To wait would stop acknowledgements in an outage, and the clean-up of a full store. So the address decides meanwhile, except for the item log, where a wrong write is a loss.

**The first leader after an upgrade** has no address to go by, and nodes of 0.7.0 abstain. It records its own if its `--store` is the last leader's, whose digest etcd has had since 0.6.0.

**`cluster up`** could keep the id when only etcd's directory is gone. It does not, since the store may have been restored in place, and nothing states that.

## The item log's epoch

A reader used to start over whenever it could not see its last segment in the log. A pack hides segments just as a restore does (B2650).
Now each entry names the last recovery. Within an epoch a reader keeps what it has. In a new one it keeps it if the chain still goes through its last segment, so a recovery that has lost nothing costs no reading.
If the chain contradicts a reader within an epoch, the store and etcd were set back with no recovery. The reader then claims position 0, and says so.

## Cost

A new leader waits for the nodes before it writes: for one exchange with each, at most 1 s after the first has found the token, and 3 s if none can tell. Each node lists the tokens a few times at a change of leader, and once every 30 s.
Each recovery adds one empty entry to the item log.
