# B735: stray quotes still swallowed rows with words before the id

**Found by** a model testing the fixes of towers and clients.

**How it showed**. Between two stray quotes, rows that began `2034 (urgent)`, `urgent: 3002` or with full-width digits were dropped, with exit 0.

**Cause**. The check of [B552](B552-stray-quote-swallows-an-annotated-id.md) knew only some ways to miswrite an id, so that notes such as `ticket 1234` would pass.

**First fix**. If the closing quote looks like an inch or ditto mark, any number of three digits in the id's place could be a row. Digits of every script count.

**What failed**. If the closing quote follows a word, `urgent: 3002,Dogs` reads just like a note's `ticket 123456, closed`, which must pass.

**Fix**. Both readings are now refused, by [one rule](../input-files.md#one-rule-in-place-of-the-guesses) for all text that is passed over.

**Test**. `ParseIdList.SoDoesACellOverSeveralLines`.
