# B2053: on S3, Hudi tables and Delta partitions were read with their deleted rows

**Found by** a model testing the libraries and services that genpin uses.

**How it showed.** A Delta partition's 100 deleted videos were served. The same folder was refused on a disk.

**Cause.** The checks read a local copy, which lacked every name with a leading dot, and all that lay above the prefix.

**Fix.** Inputs are listed with their hidden names, and the hidden names above a partition are copied as empty files. If the credentials may not list those folders, the partition is read as before.

**Test.** `test_hidden_signs_count_as_they_do_on_a_disk`.
