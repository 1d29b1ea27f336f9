# B860: a tower with string ids was refused, and one with a blank row 0 was asked for its padding

**Found by** a model publishing towers as Keras and PyTorch export them.

**How it showed.** No flag admitted a history of decimal strings. A tower whose only input is `item_ids` needed `--padding-id 0`. A refusal also asked for vectors of short histories, where only an empty one shows the padding (B826).

**Cause.** Ids were only filled in as integers, and only `item_ids` together with `weights` meant 0.

**Fix.** `--ids-input` takes strings. The name `item_ids` means 0 if that id adds under a thousandth of what every other tried id adds, unknown ones included. Either sign alone would [guess wrongly](B033-padding-id-guessed.md). The refusal names the empty history.

**Test.** `test_ids_as_decimal_strings` and `test_item_ids_are_padded_with_0_if_that_id_alone_is_blank`.
