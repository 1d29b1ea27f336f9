# B552: stray quotes swallowed a row that had words beside its id

**Found by** a model testing the operator's tools.

**How it showed**. Between two stray quotes, a row that began with `502 (urgent)` was dropped, with exit 0. Without the quotes it is refused.

**Cause**. A line inside a quoted cell counted as a row only if it had something like a bare id in the id's place.

**Fix**. It also does if that place holds what would be a row above a header: a link, a code, a formatted number, or an id with words after it. So does `video 502`.

**Test**. `ParseIdList.AStrayQuoteSwallowsNoRowWhoseIdIsMiswritten` failed before. `ButANoteMayHaveNumbersAndLinks` guards the other side.

**Cost**. A note of several lines is refused if one of them reads like `5000 views, rising`, or is a link with a comma after it.

**What failed**. `BeginsWithId` alone takes a note's `1. spam, 2. fraud` for a row. A first version took any word with a digit for a code, and so refused
a note with no-break spaces. A number after other words, as in `ticket 1234, closed`, is still part of the note, and so is a short one before a word, as in `120 reports, upheld`.
