# B2102: `model delete` wiped every model's rollback generation from the nodes' disks

**Found by** a model testing canaries and models.

**How it showed.** No node had the previous generation of `default` afterwards. From reading, `forget` did the same to other models' lower ids.

**Cause.** The disk was cleaned with one number of generations to keep, for all models.

**Fix.** The caller says which generations of which model may stay.

**Test.** `test_deleting_a_model_leaves_the_others_rollback_files`.

**Cost.** None.

**A twin.** A model testing the fix found that a node that was down during `model delete` kept that model's files. Every clean-up now drops those of unknown models (`KeeperTest.TheFilesOfAModelThatWasDeletedMeanwhileGo`).
