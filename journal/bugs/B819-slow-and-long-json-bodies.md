# B819: slow or long JSON bodies made others late

**Found by** a model testing 0.5.0's promises.

**How it showed**. Beside 200 slow bodies of 200 kB from their own address, 26 to 38% of requests with 10,000 exclusions got 429 or 504. And a few histories of 10,000 views made other requests late.

**Cause**. Slow bodies held places for their declared lengths. And protobuf's parser held a port's thread for over 5 ms on a long body.

**Fix**. Memory is [reserved in steps](../uploads.md), and a [faster reader](../interfaces.md) brings such a body to 1.1 ms.
The first alone was not enough: on busy cores the bodies that it now let in overloaded the parser, and up to a fifth of the fast requests were refused. With both, 273 of 273 were answered, and so were all 3,701 slow bodies.

**Test**. `UploadsTest.SlowBodiesHoldOnlyWhatTheyHaveSentSoAFastOnePasses` and `TheFasterSenderGetsWhatComesFree`. `experiments/frontend/interfaces.py --requests` times long bodies.
