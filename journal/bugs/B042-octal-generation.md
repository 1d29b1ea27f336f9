# B42: `rollback --to 0000000010` served generation 8

**Found by** a model trying what users of other systems have reported.

**How it showed**. The store and genpin's own errors write ids with leading zeros. The command did not say where it went back to.

**Cause**. CLI11 reads integers as C does.

**Fix**. Every integer flag of every command is decimal, and anything else is refused. `rollback` names the generation and its training run.

**Test**. `test_numbers_are_decimal_even_with_leading_zeros` fails with 0.4.0.

**Cost**. `0x10` is no longer a number.
