# B2369: a restored cluster deleted a kept generation that its backup had whole

**Found by** a model testing the fixes to backups.

**How it showed**. The generation was published and kept before the last pass. After the restore, the clean-up stopped, since its manifest was missing.

**Cause**. The copy had no claim of it, and a mark above the floor counted for nothing until the floor had passed it.

**Fix**. The clean-up spares such a generation too.

**Test**. `Sweep.AKeptGenerationFromLateInABackupStaysThoughItIsAboveTheFloor`, which failed before the fix.

**Cost**. One more listing for each model in a clean-up.
