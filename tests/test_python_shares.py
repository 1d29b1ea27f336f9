"""How the Python client shares its calls, on a simulated clock."""

from genpin._shares import Share, UsualLatency, next_in_turn


def test_a_gateway_that_runs_a_tenth_of_the_time_loses_its_calls_and_wins_them_back_gradually():
    shares, usual, now = [Share() for _ in range(3)], UsualLatency(), 0.0

    def share_of_the_first(seconds, sick):
        nonlocal now
        chosen, end = [], now + seconds
        while now < end:
            chosen.append(next_in_turn(shares, now))
            took = 0.003 + (max(0, 0.09 - now % 0.1) if sick and chosen[-1] == 0 else 0)
            now += took
            shares[chosen[-1]].answered(took, usual.observe(took), now)
        return chosen.count(0) / len(chosen)

    assert 0.33 < share_of_the_first(2, sick=False) < 0.34
    share_of_the_first(1, sick=True)
    assert share_of_the_first(10, sick=True) < 0.01
    assert share_of_the_first(1, sick=False) < 0.05
    share_of_the_first(6, sick=False)
    assert share_of_the_first(1, sick=False) > 0.3


def test_a_gateway_that_answers_nothing_is_left_with_few_calls():
    shares = [Share() for _ in range(3)]
    for _ in range(300):
        shares[0].owed += next_in_turn(shares, 0) == 0
    assert shares[0].owed < 10


def test_equal_gateways_take_strict_turns_through_retries():
    for _ in range(100):
        shares, order = [Share() for _ in range(4)], []
        for attempts in (3, 3, *[1] * 10):
            untried = shares.copy()
            order += [untried.pop(next_in_turn(untried, 0)) for _ in range(attempts)]
        assert order == 4 * order[:4]
