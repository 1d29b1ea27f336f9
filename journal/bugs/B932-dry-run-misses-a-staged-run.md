# B932: a dry run passed an export that `publish` then refused

**Found by** a model refreshing a catalog while a newer run was held.

**Cause.** Only staging asked whether a newer run or a rollback comes first.

**Fix.** A dry run asks too, by the same rule.

**Test.** `test_a_held_generation_can_be_left_staged`.
