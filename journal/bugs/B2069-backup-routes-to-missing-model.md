# B2069: the documented backup could route users to a model that it lacked

**Found by** a model testing the operator's tools.

**How it showed**. An experiment began after the first pass. The restored cluster refused that arm's users, and `recover` said nothing.

**Cause**. The first pass took the floors, and the later ones the routes.

**Fix**. The first pass takes the routes, before the floors, and no other does. For backups that exist, `recover` names the route and the remedy. It also sets the model up, so that it can be published to.

**Test**. `test_a_backup_has_no_route_that_is_newer_than_its_floors`, and `Models.ARecoveryNamesARouteToOneThatTheBackupLacksAndLetsItBePublished`.

**Cost**. Backup jobs need the new commands.
