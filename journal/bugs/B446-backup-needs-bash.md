# B446: the runbook's backup copied in the wrong order under `sh`

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** Under `dash`, which runs cron's jobs on Debian, the second and third passes left nothing out, and so read the markers last.

**Cause.** Their lists of folders used brace expansion, which POSIX lacks.

**Fix.** Each folder has an `--exclude` of its own.

**Test.** `test_the_steps_of_a_backup_mean_the_same_in_any_shell` in `tests/test_backup.py`, which failed before.

**Cost.** None.
