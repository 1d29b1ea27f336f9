# Frames made of sections

## The problem

Version 3's header of 160 bytes was full. Three of its fields meant one thing in a request and another in a reply, and both ends had to speak exactly one version.
Filters, caps, positions in the item log and the scan's own hints all need room, and a new version for each would mean an upgrade in lockstep for each.

## The design

Version 4 keeps only the kind, priority, id and name in its header. All else is a section: an id, a length and bytes. Two bits of the id are rules that any build can follow without knowing the section.

- **Required.** A replica that skipped a filter would answer wrongly, so it drops a frame with a required section that it does not know, and the gateway asks another copy. An unknown optional section is skipped.
- **By query.** Rounds of several groups travel in one frame. Such a section is a sparse list of entries, which are renumbered as rounds join and part. So a request that uses no feature adds no byte.

| Option | Why not |
|---|---|
| A protobuf message as the body | It has no notion of a field that must be understood, and parsing copies the hits. |
| Extensions inside each query of the payload | Every reader of the payload would have to step over them, and nothing could be said about a whole frame. |
| Closing the connection on an unknown required section | One request with a new feature would fail the frames of all others on that link. |
| A shorter header | A peer of another version would wait for the missing bytes, and not refuse at once. |
| Gateways that also speak version 3 | Any order of upgrade would work, but each feature would need a path for old replicas. |

## Upgrades

Replicas answer each frame in its own version. A gateway of 0.5.0 uses only replicas whose `Release.frames` is 3, so that field now gives the oldest version, and `newest_frames` the newest.
My first plan set it to 4, which would have hidden every upgraded replica from the old gateways.

The order used to alternate rows of replicas with gateways, and for a while a gateway had one copy of each shard. Now all replicas go first, and every gateway can use every copy throughout.
`tools/upgrade.py` took nine replicas and three gateways from 0.5.0, with a publish half-way and a rollback at the end. All 18,687 requests got a complete answer, and the checker passed.
