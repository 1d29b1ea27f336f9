# B2079: a promotion dropped an attribute that requests used

**Found by** a model following up leads.

**How it showed.** A canary lacked an attribute. While it was open, callers without a routing key began to filter on that. It was promoted, and their requests were refused.

**Cause.** The holds were judged only before a canary opened, and the bake sees only the canary's own requests.

**Fix.** A promotion is held for `attributes`, unless that was accepted before. The other holds rest on the manifests, on a trial that the bake has replaced, or on the last day's peak.

**Test.** `Canary.APromotionIsHeldForAnAttributeThatHasComeIntoUse`.

**Cost.** None.
