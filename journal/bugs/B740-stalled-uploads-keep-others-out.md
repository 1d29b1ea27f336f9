# B740: stalled uploads had another address's requests refused

**Found by** a model testing the nodes.

**How it showed.** At a gateway of 256 MiB, 600 uploads of 130 KB from one address stalled after their headers, and were retried each second. A client at another address got 429 for 11 to 15% of its requests of that size.

**Cause.** The fix of [B711](B711-large-json-bodies-close-each-other.md) kept only one place for each address, whatever the others claimed.

**Fix.** An address may fill an equal share of the limit, among those that have claims.

**Test.** `Uploads.AMachineHasItsShareWhateverAnotherClaims`, which fails without the fix.

**Cost.** Claims can pass a third of the budget until the first address's have ended. Clients at the stalling address itself still share its refusals.

**What failed.** Nothing was tried in vain.
