# B233: a change of authority ended the old root's warning

**Found by** a model testing the operator's tools.

**How it showed.** With both roots in `ca.pem`, the warning left `status`, though every certificate was of the root with
ten days left.

**Cause.** The latest root counted, whichever had signed.

**Fix.** The root that signed the node's own chain counts.

**Test.** `TlsTest.ANewRootBesideTheOneInUseEndsNoWarning`, which failed before.

**Cost.** None. In `client-ca.pem` the latest root still counts, since a node cannot know which one its clients use.
