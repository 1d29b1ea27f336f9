# B73: a hidden file among the markers stopped publishes and restarted gateways

**Found by** a model trying what users of other systems have reported.

**How it showed**. A `.DS_Store` in `floors/` made every listing of the markers an error.

**Cause**. Any name that was not a marker counted as damage.

**Fix**. A name that begins with no number is another program's, and is passed over. That covers `Thumbs.db` too. One that begins with a number and
cannot be read is still an error, as it may be a later release's marker. A directory store also lists no hidden file.

**Test**. `Recovering.OtherProgramsFilesAmongTheMarkersStopNothing` fails without it.

**Cost**. None.
