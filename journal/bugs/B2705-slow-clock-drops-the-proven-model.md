# B2705: a publisher whose clock was hours behind got the proven model deleted

**Found by** a model recording the cluster's promises under faults.

**How it showed**. Generation 1 had served for seven hours. The next came from a machine whose clock was eight hours behind. Four publishes later, generation 1 was gone.

**Cause**. A claim's file that was much younger than the time in it was taken for a copy's, and that time then stood for the cutover. So two machines' clocks were subtracted.

**Fix**. Controllers [measure](../inventory.md#time) the time of service as it passes, and store it. No claim's time decides anything. The store's own dates can keep a further generation, and never cost one.

**Test**. `Sweep.MeasuredServiceOutlastsItsControllerAndAnyDates`.

**Cost**. A version of the inventory every ten minutes, while a generation has served under six hours. A copy of an old store without its files' times counts its serving generation's hours from zero.
