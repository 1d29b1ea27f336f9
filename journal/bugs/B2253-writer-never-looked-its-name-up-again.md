# B2253: the writer never looked its controllers' name up again

**Found by** a model testing the clients.

**How it showed.** The names moved to a new cluster, and the old one stayed up. A minute later `set_attributes` was still confirmed by the old one.

**Cause.** gRPC looks a name up again only when a connection ends.

**Fix.** The writer follows its names as the client does, and connects anew when their addresses change.

**Test.** `test_a_writer_connects_anew_once_its_name_has_moved`.

**Cost.** A thread for each name.
