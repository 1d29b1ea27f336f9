# B403: JSON bodies of under 1 MB took a gateway past its memory limit

**Found by** a model testing the core.

**How it showed.** Bodies of 99,000 to 260,000 short strings, from 32 clients, took a gateway of 256 MiB to 281.

**Cause.** A body was charged only after it was parsed, and nothing asked whether there was room.

**Fix.** What its values may take is set aside before parsing, if half of the budget holds it. The peak is now 98 MiB.

**Test.** `JsonCall.ABodyIsParsedOnlyIfThereIsMemoryForItsValues`.

**Cost.** A small gateway parses few such bodies at once, and gives the rest 429.
