# B22: a failed read of standard input passed for the end of the list

**Found by** a model trying faults that users of other systems report.

**How it showed**. From a pipe that does not block, or a connection that was reset, half a list and half an id were taken down, with exit 0.

**Cause**. `std::istreambuf_iterator` cannot tell an error from the end.

**Fix**. Standard input is read as files are, by `ReadToEnd`, which waits for a descriptor that does not block and reports any other error.

**Test**. `test_a_takedown_list_is_read_whole_or_refused` failed before.

**Cost**. None.
