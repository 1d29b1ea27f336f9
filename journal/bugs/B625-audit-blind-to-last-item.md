# B625: the audit never counted a miss of an answer's last item

**Found by** a model testing the core.

**How it showed.** Under `--mean-recall 0.5`, 3 to 4% of answers for one item were wrong, and the worst audited recall was 1.

**Cause.** To allow for ties, the audit counted only missed items that were clearly better than the last exact one. That overstated recall by up to 1/`count`.

**Fix.** It also keeps the served scores, and an item that scores clearly below the last exact one is a miss.

**Test.** `AuditRecall.CountsAMissOfTheLastItem`, which fails without the fix.

**Cost.** Four bytes for each item of the 32 answers in an audit.

**What failed.** Nothing was tried in vain.
