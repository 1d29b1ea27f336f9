# B501: the trial's copies of large requests took a gateway past its limit

**Found by** a model testing the core.

**How it showed.** With requests of 3.8 MB, a gateway with a limit of 256 MiB reached 462 during an ordinary `publish`.

**Cause.** A window kept up to 64 requests of any size, and the mirror copied 32 of them again.

**Fix.** Each kind of sample keeps 2 MiB besides its largest request. The uniform one gives up places at random, and a new form waits for a later window.

**Test.** `TrialSample.KeepsOneLargeRequestOfEachKindAtATimeAndComesToTheOtherFormsLater`, which failed before, and `TrialSample.OneLargeRequestCrowdsOutNoOthers`. The tester's
script then peaked at 232 MiB, where the two generations take 220.

**Cost.** With requests of over 64 KiB the trial sees fewer, or takes longer, up to its 20 s. What is left, at most 6 MiB and four requests, is still in no budget.
