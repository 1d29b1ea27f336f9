# B2630: an unknown word in a module's large `defaultdict` changed the checkpoint id

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** A vocabulary had over 4,096 words. After an upload with a new hashtag, all later ones were refused until the process restarted.

**Cause.** A table that is too large to copy is cut back to its earlier length, and that made a plain dictionary of it. So `"<unk>": 0`, which equals the default, began to count. The fix of B2511 extended this to the tables of look-ups.

**Fix.** What is cut from a `defaultdict` keeps its factory.

**Test.** `test_nor_does_an_unknown_word_in_a_defaultdict_of_any_size`, whose large cases failed before.

**Cost.** None.
