# B2097: a second gateway halved the Python client's deadline

**Found by** a model testing the clients.

**How it showed.** Answers took 0.6 s. With one gateway 12 of 12 arrived, and with two none.

**Cause.** A try was cancelled after 0.5 s, to leave time for another gateway.

**Fix.** It stays open beside the next one, and the first answer counts. A patience that follows recent latency would still have failed the rare long history.

**Test.** `test_the_first_gateway_may_still_answer_once_a_second_is_asked`.

**Cost.** With several gateways and a timeout over 0.5 s, the blocking client starts a thread for each call.
