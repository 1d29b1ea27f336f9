# B3142: A backup of a damaged item log was called whole

**Found by** a model that tested 0.8.0 from its promises, before its release.

**How it showed.** With one segment damaged or missing, `backup --to` succeeded. The restored cluster refused every request until `items repair` gave the addition up.

**Cause.** Only generations' files and the takedown list were verified.

**Fix.** The copy's schema and item log are read back before it becomes a store. That reads the log once more.

**Test.** `test_a_backup_reads_its_item_log_back_and_has_what_other_models_store`.
