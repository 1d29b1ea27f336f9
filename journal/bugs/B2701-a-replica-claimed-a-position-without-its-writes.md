# B2701: a replica turned ready without any addition or change, and claimed their position

**Found by** a model testing restores and power cuts.

**How it showed.** After a restore, or a leader's death in a write and a loss of etcd, a replica lost the store while it loaded. Its complete answers met `min_position` and lacked every added video.
A video that `items set` had rated 18 passed a filter for children.

**Cause.** A replica may serve without the log's newest entry, since the store can go between that entry's commit and its reading. For that it made up the head before, by dropping the newest name from each stream's `recent`.
An entry that takes up segments beyond the log's end leaves one name there. Without it the stream looked empty.

**Fix.** No head is made up. A reader lists the committed head's chain, and its position is the one before the first segment that it lacks, in either stream. A load succeeds if that is at most one short of the head.
Additions are read only as far as the changes, since no addition undoes one. A part of the changes counts only once the reader is past all packs, which lack values that later ones have replaced.

**Options.** Keeping more names in `recent` mends this one writer, and no log that is stored already. Reading the entry before from the store cannot work, as the store is what is away.
Refusing every load that lacks the newest entry keeps all replicas down that restart in an outage under a stream of uploads.

**Test.** `ClaimedPositions.AreTrueWhateverTheStoreWithholds` draws writes, packs, lost entries and outages, and compares what a running and a loading replica hold with all writes up to their positions.

**Cost.** None. A load that lacks the newest entry now reads the log once less.
