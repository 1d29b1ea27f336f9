# B2203: a restarting replica deleted another model's canary and rollback generation

**Found by** a model testing the operator's tools.

**How it showed.** With the store away, all of that canary's keys were refused after the restart.

**Cause.** The replica cleaned its disk once it knew the files of `default`, which is before it has heard of the other models' generations.

**Fix.** It cleans only once it has heard of every model.

**Test.** `test_a_restart_deletes_no_files_of_another_model`.

**Cost.** After such a start, unused files may stay until the next load, or until the disk is full.
