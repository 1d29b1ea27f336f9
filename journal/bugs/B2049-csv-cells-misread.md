# B2049: CSV kept quotes, and misread marks for no value and dates

**Found by** a model testing exports and input files.

**How it showed.** `123, "age restricted"` kept its quotes. `None` and `N/A` were ratings. A serial date passed an embargo, and `01-Jan-2020` became text. A takedown list headed `creator_id` was taken for videos.

**Cause.** Each could mean two things, and the reader chose one.

**Fix.** Each is refused with its line and remedy, as is a later column that has values and no name. Spaces within quotes are kept. `NA` and `none` stay values. Only its name tells a column of serial dates from counts, so one is refused if it is named as a date and all its values are days from 1970 to 2100. A list's single header is refused if it names creators, users, tickets or the like.

**Test.** `test_text_that_could_be_misread_is_refused`, `test_ordinary_text_is_not_doubted` and `NeverChoosesBetweenColumnsThatCouldBeTheIds`.
