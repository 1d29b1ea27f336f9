# B2093: after `index build --store`, publishing again does not replace a damaged tower

**Found by** a model testing the store and etcd.

**How it showed.** A gateway with an empty disk stayed down.

**Cause.** `publish` skips every stored file of the right size, though the build wrote only the index's.

**Fix.** The build vouches only for the index's files, so the tower's are always stored.

**Test.** `test_publishing_a_stored_index_again_replaces_a_damaged_tower`, which failed before.

**Cost.** A refresh after `index build --store` uploads its tower again, as any other does.
