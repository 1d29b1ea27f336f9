# B90: a half-written file of authorities was taken into use

**Found by** a model testing the clients.

**How it showed.** A copy broke off inside its second certificate, and that authority's holders were refused with no
word in `status`.

**Cause.** The parser took any error for the end of the file. `status` also watched only the files that a caller reads,
which leaves out `client-ca.pem`.

**Fix.** Only a missing start line ends the file. Nodes watch all of their files, so `status` names this one, and warns
before it expires.

**Test.** `TlsTest.AFileThatBreaksOffInItsSecondCertificateIsRefused` and
`TlsTest.TheClientsAuthorityCountsTowardsTheExpiry`, which failed before.

**Cost.** None. A file that ends exactly between two certificates cannot be told from a whole one.

**What a tester broke.** A file that ended inside a `-----BEGIN` line passed. The test now tries every cut.
