# B3144: A backup in the midst of an upgrade lost another model's `keep`

**Found by** a model that tested 0.8.0 from its promises, before its release.

**How it showed.** The restored cluster no longer kept that generation.

**Cause.** Until an upgrade ends, the marks under `MODEL/kept/` decide. The backup listed only the folder of `default`.

**Fix.** It copies every model's folder by the same rule.

**Test.** `test_a_backup_reads_its_item_log_back_and_has_what_other_models_store`.
