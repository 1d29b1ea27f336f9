# B2043: a repeated `Request` lost exclusions that were an iterator

**Found by** a model testing the clients.

**How it showed.** After a timeout, the same request was answered with all 100 excluded videos.

**Cause.** The first sending used the iterator up.

**Fix.** A `Request` or `Vector` copies its iterators when it is made. One that is given for two fields fills both. Refusing them would have broken working callers.

**Test.** `test_a_request_of_iterators_is_the_same_each_time`.
