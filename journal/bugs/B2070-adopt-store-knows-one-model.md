# B2070: a store that was set back was noticed and adopted only for `default`

**Found by** a model testing the operator's tools.

**How it showed**. The store lacked the newest generation of `wide`, and a route. `recover --adopt-store` reported success, and the next publish took the id that `wide` served.

**Cause**. Each check and each repair took the record of `default`.

**Fix**. Controllers, `publish`, `rollback` and `recover` check every model's floor, and the lineup. `recover` mends each, and names what each lacks. Takedowns still ask only about `default`, so that another model's loss does not stop them.

**Test**. `Models.AStoreThatIsBehindInOneIsRefusedForAllUntilItIsAdopted`.

**Cost**. A read for each model, and a listing, at each check.
