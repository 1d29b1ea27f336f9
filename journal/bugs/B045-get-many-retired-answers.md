# B45: `get_many` handed over retired answers

**Found by** a model testing the clients.

**How it showed.** A process that was paused inside `get_many` returned answers of a retired generation, with an item
that had been taken down. A long list did so with no pause.

**Cause.** The deadline was checked as each answer was read, and the list was handed over later.

**Fix.** A request can ask for its answer's `currency`: how long the gateway's permit lasts, and its takedown version. A
new answer vouches for all older ones with at least its generation and version. The others are asked for again, up to
three times, and then refused. The last step before the return checks the clock.

**Test.** `test_a_long_list_is_current_when_it_is_handed_over`,
`test_old_answers_for_which_no_gateway_vouches_are_not_handed_over` and
`test_answers_that_were_read_before_a_pause_are_asked_for_again` in `tests/test_python_client.py`. All failed before.

**Cost.** The API gains `return_currency` and `currency`. A list of over 4 s never settles while takedowns keep coming,
and its older answers are refused. Gateways of 0.4.0 tell no currency, so with them only the generation is checked.

**What failed.** Checking each group's deadline at the hand-over would have refused every list that takes over a second.
Sending the field in every response would have broken JSON parsers that refuse unknown fields. The first fix caused
B290, B291 and B292.
