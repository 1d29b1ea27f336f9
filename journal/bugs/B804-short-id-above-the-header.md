# B804: `502 urgent` above a takedown file's header was dropped

**Found by** a model testing 0.5.0's promises.

**How it showed**. The command exited 0 and mentioned a title, and 502 was still served.

**Cause**. A number of up to three digits before a word was taken for a count, as in `12 videos to remove`.

**Fix**. A title may have no number, by [one rule](../input-files.md#one-rule-in-place-of-the-guesses) for all text that is passed over.

**Test**. `ParseIdList.ATitlePassesOnlyWithoutNumbersAndLinks`.

**Cost**. `12 videos to remove` is refused too, and must be deleted.
