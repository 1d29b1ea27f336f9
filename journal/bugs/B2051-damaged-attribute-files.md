# B2051: damaged or cut attribute files pass (open)

**Found by** a model following other reports' leads.

**How it showed.** A CSV that was cut in its last cell turned 18 into 1. One changed byte of Feather did the like.

**Cause.** Neither format has a checksum, and CSV has no end mark.

**Fix.** A CSV whose last line is not ended is refused if its last cell is the start of another in that column, and equals none. Refusing every such file would refuse what Google Sheets saves. The rest cannot be told: a changed byte in a value, or a cut at a line's end, gives exactly the file that a writer makes of other values. Parquet with page checksums and gzipped CSV do show damage.

**Test.** `test_text_that_could_be_misread_is_refused`. `test_a_changed_byte_in_feather_is_noticed` is expected to fail.
