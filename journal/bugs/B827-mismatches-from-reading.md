# B827: four mismatches with KMS, MinIO, chunked bodies and etcd's releases

**Found by** a model reading others' documents and reports. Neither KMS, MinIO nor that etcd was run.

| Mismatch | Fix |
|---|---|
| A bucket with a KMS key needs `kms:Decrypt` and `kms:GenerateDataKey`. | The store's page lists them. |
| Given a prefix, MinIO lists only the uploads whose key equals it (its issue 20989), so abandoned ones stayed. | The clean-up lists the bucket's and picks its own. `S3Store.DropsOnlyItsOwnUploadsKnownToBeOld` |
| A chunked body counted as empty, and skipped the wait for memory. | It [reserves](../uploads.md) like any other. `Http.LargeBodiesThatWouldPassTheBudgetTogetherAreAllAnsweredWithinIt` |
| The manifests named etcd 3.6.16. | They name 3.6.18. |
