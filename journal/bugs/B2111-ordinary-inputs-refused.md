# B2111: ordinary inputs were refused

**Found by** models testing exports and services.

**How it showed.** A column of only nulls could not clear a string. Decimals from 2^63, and any decimal32, failed a build. So did 16 parts on S3 over a slow link, with "the server was silent".

**Cause.** Types were compared before any value was seen. Decimals were left to Arrow's cast. The wait for one of the SDK's 25 connections counted as the server's silence.

**Fix.** The cluster's type is compared only with cells that have values. Decimals are read as ids are. A request's clock starts when it has its connection.

**Test.** `tests/test_awkward_values.py`. For the slow link, `S3Transport.TheWaitForAConnectionIsNoSilenceOfTheServers`, which fails without the fix.
