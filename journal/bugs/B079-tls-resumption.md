# B79: an expired certificate was served through TLS resumption

**Found by** a model testing in the field.

**How it showed.** A client that kept its session got answers on new connections after its certificate had expired.

**Cause.** A resumed session shows no certificate, and each brought a new ticket.

**Fix.** No port issues tickets or keeps sessions.

**Test.** `TlsTest.NoSessionCanBeResumedWithoutItsCertificate`, which failed before.

**Cost.** Every connection takes a full handshake.
