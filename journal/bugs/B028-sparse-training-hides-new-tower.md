# B28: after sparse training a new tower was taken for the old one

**Found by** a model testing `publish` with real models.

**How it showed**. Retraining moved the rows of 1% of the items, and the item job was late. `publish` called the pair the earlier
run's, and it served. With sound vectors, the same tower was refused as an old one.

**Cause**. A tower was the same if it gave half of an earlier manifest's known answers. Those are made of random items, which
mostly nobody watches.

**Fix**. The manifest has a digest of each trained tensor. A tower is new if one of them has other values, whatever it answers. A
tensor that is only added, dropped or recast leaves it to the answers. For a manifest without digests, the tower is read from the
store. As the tower's identity is now exact, an old one is refused once 0.5% of the vectors differ, where it took half.

**Test**. `test_an_export_of_two_runs_is_refused` and `test_sound_retraining_passes_without_a_flag`, which failed before.

**Cost**. About 150 bytes of manifest for each tensor, and a second hash of the tower.
