# B645: the test for luck took minutes in thousands of dimensions

**Found by** a model testing the clients and connectors.

**How it showed**. For a pair of 4,096 dimensions that scored under 75%, `publish` stood still for 225 s, also with `--allow-weak-pair`.

**Cause**. Since [B536](B536-luck-in-many-dimensions.md) the test has no upper limit. It decomposed two matrices before it knew whether it needed them.

**Fix**. They are decomposed only if the plain covariance does not stand out, and never with that flag. The tester's case, which has the flag, now takes 5 s.

**Test**. None fails without the fix, which changes only the time. The tests of luck show that the outcomes stay.

**Cost**. None. Such a pair still takes minutes if its plain covariance does not stand out.

**What failed**. Nothing.
