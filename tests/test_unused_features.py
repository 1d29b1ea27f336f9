"""A value that is not finite is refused only by a tower that reads it."""

import numpy as np
from test_cutover import hold, start_traffic
from test_tower_ports import refusal
from test_towers import ask_together
from towers import histories, history_inputs, tower, write_run

from genpin import Candidates, Refused
from harness.program import wait_until

NOT_FINITE = 'feature "age" has a NaN or infinite value'


def aged(age):
    return [request | {"features": {"age": {"floats": [age]}}} for request in histories()]


def test_a_feature_must_be_finite_only_once_a_tower_reads_it(start_cluster, tmp_path):
    cluster = start_cluster(1, 1)
    plain = write_run(tmp_path, tower(), aged("NaN"))
    cluster.publish(plain)
    requests = [aged(age)[0] for age in (30.0, np.nan, np.inf, -np.inf)]
    answers = ask_together(cluster, requests)
    assert all(isinstance(answer, Candidates) for answer in answers)
    assert all(answer.user_vector == answers[0].user_vector for answer in answers)

    def reading(name, sample):
        """A comparison would hide a NaN that reached it."""
        body = "old = Greater(age, limit) more = Mul(pooled, limit) user_vector = Where(old, more, pooled)"
        model = tower(body, history_inputs() + ", float[batch,1] age", limit=np.float32(2))
        (tmp_path / name).mkdir()
        return write_run(tmp_path / name, model, sample)

    assert f"line 301: {NOT_FINITE}" in refusal(cluster, reading("spoilt", [*aged(1), aged("NaN")[0]]))

    start_traffic(cluster, plain, 200, aged("NaN"))
    generation = cluster.publish(reading("sound", aged(1)), "--no-wait")
    assert NOT_FINITE in hold(cluster)
    cluster.run("accept", generation, "--for", "refusals")
    wait_until(
        lambda: getattr(ask_together(cluster, aged(1)[:1])[0], "generation", 0) == generation, "the cutover"
    )
    answer, *refusals = ask_together(cluster, requests)
    assert answer.generation == generation
    assert all(isinstance(each, Refused) and each.message == NOT_FINITE for each in refusals)
