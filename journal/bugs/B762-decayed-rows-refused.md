# B762: rows that had only decayed were refused after a longer sibling run, or once centred

**Found by** a model testing the fixes of `publish`.

**How it showed**. The newest items got no gradient under AdamW, and had 2.2% of a later sample's newest views. The run was refused after a longer one from the same checkpoint was aborted, or if every export was centred.

**Cause**. The fix of [B529](B529-centred-export-of-two-runs.md) excused only rows that had shrunk. Against the sibling they had grown, and centring shifts them.

**Fix**. Rows of any common move count only if they have over 15% of the newest views.

**Test**. The two cases on such rows in `test_sound_rows_may_move_alike`, which failed before.

**Cost**. Old rows with fewer views pass in a centred or scaled export, as they did before that fix.

**What failed**. Nothing.
