# B2295: a node replaced its certificate by one that nobody trusts

**Found by** a model testing the clients.

**How it showed.** A gateway got a renewed leaf without its intermediate. Every new connection failed, and `status` named no problem.

**Cause.** New files were checked only for their dates and their key.

**Fix.** A new certificate must lead to `ca.pem` for each purpose for which the one in use did. A client's comes from another authority, and so is not held to that.

**Test.** `ARenewalMustBeAsGoodAsTheCertificateInUse`.
