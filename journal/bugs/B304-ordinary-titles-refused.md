# B304: ordinary titles were refused, and a stray quote with a comma dropped a row

**Found by** a model testing the store and takedowns, after the fixes of B19 and B21.

**How it showed**. A sheet with `Sheet1`, `Week:,W01`, `Approved by:,N/A` or a mail address above its header was refused, though 0.4.0 read it. Under
`title,video_id,why`, the row `"Hello, world,5003,spam` was dropped in silence if a later title had a quote.

**Cause**. Any cell of one word with a digit counted as an item's code. The check for a swallowed row looked for the id only in the header's column,
and a comma in the title moves it.

**Fix**. A title may begin with a sheet's name, and may have values after a label that ends in a colon, unless the label speaks of items or a value is a
bare number. A mail address or a time's zone names no item. A line with spare cells is searched for an id in each place that it could have moved to.

**Test**. `ParseIdList.ASheetsNameAndLabelledValuesAreATitle` and `AStrayQuoteSwallowsNoRowWhoseTitleHasCommas` failed before.

**Cost**. A column called just `id` still needs `--id-column` beside cells such as `mod42`.
