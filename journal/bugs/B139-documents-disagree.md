# B139: documents contradicted the code, or each other

**Found by** models that listed the promises and reviewed the design.

**How it showed.** Fourteen places, such as what etcd and the store keep, when an answer is partial, and how to upgrade
from 0.3.0.

**Cause.** Pages were not read again when their subject changed.

**Fix.** Those places are rewritten. The promise that no client can crowd out the others holds since B80 was mended, and
the page says how a client is known. Nobody else has read every page against the program yet.

**Test.** `test_the_pages_agree_on_whether_a_client_can_crowd_out_others` in `tests/test_docs.py`.

**Cost.** None.
