# B442: a row above the header was dropped as a title, and a title was taken for the header

**Found by** a model testing the operator's tools.

**How it showed**. `5001;hate speech, spam` above `video_id;why`, or `5001 (urgent)` above `video_id`, left 5001 up. Under the title `Video IDs,,`
the row numbers were taken down. All exited 0.

**Cause**. A title's line was split only by its own likeliest delimiter, and one line might mention a number anywhere. A column that is named for items
was never checked for rivals.

**Fix**. A title's line may neither begin with an id nor hold one when split as the header is. A name that stands alone in its row is checked for rivals.

**Test**. `ParseIdList.NorIsALineThatBeginsWithAnIdOrHasOneInTheHeadersForm` and `ATitleIsNotTakenForTheNameOfTheRowNumbers`.

**Cost**. A title such as `1. Removals` must be deleted. `12 videos to remove` still passes as a title, though 12 could be an id.
