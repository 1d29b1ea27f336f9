# B770: small gRPC calls wait behind large ones that would fit

**Found by** a model testing the last fixes of serving.

**How it showed**. 40 clients at one address sent calls of 1 MB, each over 0.8 s, to a gateway of 256 MiB. Another there sent two such calls and 100 small ones a second on one connection.
Of the small ones, 296 of 828 missed their 200 ms. None did before the fix of [B712](B712-large-grpc-messages-close-each-other.md), or with 16 such clients.

**Cause**. That fix stops reading a connection while the declared lengths under way pass a third of the budget, though slow messages hold little of it yet.

**Fix**. None. B712's fix stays, since without it such an overload loses nearly every call and its connection.

**Test**. `Uploads.SlowBodiesThatHoldNoMemoryYetStillMakeTheirMachineWait` was an expected failure.

**Cost**. None.

**What failed**. Nothing was tried. Reading on until a share of the budget is really held was weighed: that share and the places' third must stay under a half, and this load holds more than the sixth that is left.

**Fixed in 0.6.0.** Memory is now [reserved in steps](../uploads.md). The test is `UploadsTest.SlowBodiesHoldOnlyWhatTheyHaveSentSoAFastOnePasses`.
