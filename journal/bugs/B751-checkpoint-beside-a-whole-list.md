# B751: a gateway that started after a long `replace` passed its memory limit

**Found by** a model testing the fixes of takedowns.

**How it showed**. With 4.5 million ids it peaked at 312 MiB under a limit of 288, against 241 before the fix of [B623](B623-long-change-repeated.md).

**Cause**. That fix starts from the newest checkpoint, and read it even when a later version was a whole list.

**Fix**. The later versions are read first, and the checkpoint only if they need it. That replaces the special case for a damaged checkpoint. The peak is 241 MiB again.

**Test**. `TakedownLogTest.ACheckpointIsNotHeldBesideALaterWholeList` failed before.

**Cost**. None. Since B623, repeated long replacements get checkpoints too, which took 242 MB of the store here in place of 138.

**What failed**. Nothing.
