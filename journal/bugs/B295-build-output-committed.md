# B295: a source archive installed the old Python client

**Found by** a model testing the fixes to the clients.

**How it showed.** `pip install` of an archive gave 0.4.0's files under the version 0.5.0.

**Cause.** `python/build/` had been committed with another change, and setuptools took its files for newer.

**Fix.** It is removed, and ignored.

**Test.** None of its own: git no longer takes such files.

**Cost.** None.
