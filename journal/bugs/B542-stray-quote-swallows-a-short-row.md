# B542: two stray quotes swallowed a row that lacked its last cell

**Found by** a model testing the operator's tools.

**How it showed**. Under `video_id,title,note`, the rows `501,Cats,"see mail` and `502,Vinyl 12"` took down only 501, with exit 0.

**Cause**. A line inside a quoted cell was never taken for a row if it had fewer cells than the header.

**Fix**. It is, if it has two cells or more, an id in the id's place, and no quote before that.

**Test**. `ParseIdList.AStrayQuoteSwallowsNoRow`, whose new cases failed before.

**Cost**. A note is refused if one of its lines reads like `2024, as agreed`. A line that is only a number is still part of the note.
