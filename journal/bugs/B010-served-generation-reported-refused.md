# B10: a suspended `publish` reported a generation that had served as `refused`

**Found by** a model recording a cluster under faults.

**How it showed**. The command slept through 16 generations, and woke to say that its generation never serves.

**Cause**. The clean-up had deleted the `cleared` verdict. The command created `dead` in its place, and took that for proof.

**Fix**. A `dead` verdict counts only if the command's own claim is in the store before and after it, and the clean-up deletes claims first. Else the
outcome is `unknown`.

**Test**. `Recovering.ACommandThatSleptThroughTheCleanUpDoesNotSayThatItsGenerationNeverServed` fails without the check.

**Cost**. Two reads for each `dead` verdict.
