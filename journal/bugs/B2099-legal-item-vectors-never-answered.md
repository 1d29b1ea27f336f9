# B2099: some legal requests for item vectors could never be answered

**Found by** models testing the clients and the search.

**How it showed.** With 16 liked videos and 10,000 exclusions, an idle cluster refused 8 of 8 as "overloaded". With 8,192 dimensions and the user's vectors too, an answer was over 4 MiB and ended its stream.

**Cause.** Replicas attach a vector to each hit of each query vector, excluded ones too, and drop a reply that is too large. The limit on `count` left `user_vector` out.

**Fix.** Such a request searches without vectors, and then looks up those of its answer. At first it then started again, which was less code, but a second search took 7 of 8 past their deadline. The limit counts both fields.

**Test.** `test_item_vectors_come_with_any_exclusions` and `test_no_answer_is_too_large_for_a_client`.

**Cost.** One more round for a request whose hits could have over 1.92 million values.
