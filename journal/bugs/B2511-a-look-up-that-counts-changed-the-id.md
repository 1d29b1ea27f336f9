# B2511: a module's mapper that counts or remembers changed the checkpoint id

**Found by** a model testing the fixes to the clients and input files.

**How it showed.** An `IdMapper` counted unknown ids. A service's first upload was confirmed, and all later ones were refused.

**Cause.** The fix of B2427 made the tables in such objects count, but only a layer's own attributes were watched for what it caches.

**Fix.** The attributes of its look-ups are watched as its own are, also in a dictionary or list of up to 64. Those in a tuple or a deeper container are not.

**Test.** `test_nor_does_what_its_look_ups_count_or_remember`, which failed before.

**Cost.** A look-up's small tables are copied for each batch.
