# B2006: `--if-serving` took a generation with another position for its own

**Found by** a model testing added items.

**How it showed.** A refresh with too late a position dropped 20 additions. The same command with the right index reported success, and staged nothing.

**Cause.** The position was not among the choices by which a retry knows its generation.

**Fix.** It is now, so that command is refused for its `--if-serving`.

**Test.** `test_an_index_with_another_position_is_no_retry`.

**Cost.** None.
