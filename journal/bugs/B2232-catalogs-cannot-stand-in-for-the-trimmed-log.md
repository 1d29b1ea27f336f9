# B2232: after a trim, a slow export still dropped additions, and a sound one was held

**Found by** a model testing the fix of [B2002](B2002-trimmed-log-lets-a-publish-drop-additions.md).

**How it showed.** Two jobs noted one position, and only one of them saw five later uploads. Once their run was trimmed, the other went live unheld.
And a pipeline without `--position` was held at every publish that dropped any video, even one that was never added.

**Cause.** That fix compared the two catalogs in place of the trimmed log, unless their positions were in order. But a position only bounds when an export was read, and catalogs do not tell what was added.

**Fix.** Before each trim, the ids and their positions are stored under `default/items/trimmed/`, and the gap reads those. The catalogs stand in only for what 0.6.0 has trimmed, or the store has lost, and then in any order of positions.

That fix also made `publish` fail on a damaged list of models. It now goes on without.

**Test.** `OfTwoExportsWithOnePositionEitherMayHaveBeenReadFirst` and `RunsThatAreGoneStillCount`. The random histories of B2001 no longer excuse a hold for a trim.

**Cost.** The store keeps about 8 bytes for good for each video that is added to each run. An export without `--position` is compared with all of them.
