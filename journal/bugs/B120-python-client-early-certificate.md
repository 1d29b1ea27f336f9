# B120: the Python client took a certificate that was not yet valid

**Found by** a model testing the clients.

**How it showed.** It dropped its working connections for a renewed certificate that began in an hour, and every call
failed.

**Cause.** The files were parsed, but no date was checked.

**Fix.** The client shakes hands with itself in memory, so OpenSSL judges the key and the dates. Files that fail are
tried again every second.

**Test.** `test_a_renewed_certificate_is_taken_only_while_it_is_valid` in `tests/test_python_connections.py`. Its two
cases of a certificate that is not valid fail without the handshake. The tester's script showed the fault before, and not after.

**Cost.** None.

**What a tester broke.** A `ca.pem` that was not valid yet was still taken. Its dates are now checked too
(`test_an_authority_that_is_not_valid_yet_is_not_taken`).
