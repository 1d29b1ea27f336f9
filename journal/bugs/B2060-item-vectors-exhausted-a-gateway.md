# B2060: one client's `return_item_vectors` took a gateway to four times its limit

**Found by** a model testing limits and overload.

**How it showed.** 100 HTTP connections asked for 2,000 vectors of 480 dimensions. A gateway of 256 MiB took 1,067 MiB, and refused 82% of a light client's requests. At 2,048 dimensions, a stream of such requests made others miss their deadlines.

**Cause.** A request was priced by its `count` alone, and the window by the vectors of `default`. A JSON answer was charged only once it was written out, whether there was room or not.

**Fix.** The price goes by `count` times the dimension, and both it and the window by the widest generation that answers. A unary or JSON answer gets its room before it is copied. A large one must leave as much again free, or else is refused.

**Test.** `test_large_answers_keep_a_gateway_within_its_limit` and `ItemVectorsArePricedByTheirValues`.

**Cost.** Beside a wide model, a narrow one's item vectors are priced as the wide one's.
