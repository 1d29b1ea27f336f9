"""A feature for each view follows a history of fixed length."""

import numpy as np
import pytest
from test_towers import ask_together
from towers import POOLING, histories, history_inputs, item_vectors, tower, write_run

SLOTS = 16


def watched(request):
    return request | {"features": {"watched": {"floats": request["weights"][::-1]}}}


@pytest.mark.parametrize("sample", ["any", "full"])
def test_a_feature_for_each_view_is_fitted_to_a_fixed_length(start_cluster, tmp_path, sample):
    model = tower(
        pooling="share = Mul(weights, watched)" + POOLING.replace("weights", "share"),
        inputs=f"{history_inputs(history=SLOTS)}, float[batch,{SLOTS}] watched",
    )
    given = list(histories(600))
    if sample == "full":
        given = [{key: one[key][:SLOTS] for key in one} for one in given if len(one["item_ids"]) >= SLOTS]
    cluster = start_cluster(2, 1)
    cluster.publish(write_run(tmp_path, model, map(watched, given)))
    requests = [watched(one) for one in histories(40, seed=2)]
    for request, answer in zip(requests, ask_together(cluster, requests), strict=True):
        shares = np.multiply(request["weights"], request["features"]["watched"]["floats"])[-SLOTS:]
        right = shares @ item_vectors()[request["item_ids"][-SLOTS:]]
        np.testing.assert_allclose(answer.user_vector, right, atol=1e-4)


def test_a_sample_may_have_a_feature_only_for_the_views_that_fit(cluster, tmp_path):
    model = tower(
        pooling="share = Mul(weights, watched)" + POOLING.replace("weights", "share"),
        inputs=f"{history_inputs(history=SLOTS)}, float[batch,{SLOTS}] watched",
    )
    sample = [
        one | {"features": {"watched": {"floats": [1] * min(SLOTS, len(one["item_ids"]))}}}
        for one in histories()
    ]
    cluster.publish(write_run(tmp_path, model, sample))
    (answer,) = ask_together(cluster, [{"item_ids": [7], "features": {"watched": {"floats": [0.5]}}}])
    np.testing.assert_allclose(answer.user_vector, 0.5 * item_vectors()[7], atol=1e-4)


def test_a_feature_that_only_happens_to_have_the_fixed_length_is_not_padded(start_cluster, tmp_path):
    inputs = f"{history_inputs(history=SLOTS)}, float[batch,{SLOTS}] taste"
    model = tower("gain = ReduceMean(taste, one) user_vector = Mul(pooled, gain)", inputs)
    long = [one for one in histories(600) if len(one["item_ids"]) >= SLOTS]
    sample = [one | {"features": {"taste": {"floats": [1] * SLOTS}}} for one in long]
    cluster = start_cluster(2, 1)
    cluster.publish(write_run(tmp_path, model, sample))
    (refused,) = ask_together(cluster, [{"item_ids": [7], "features": {"taste": {"floats": [0.5]}}}])
    assert f"{SLOTS} values, not 1" in refused.message


def test_lowering_case_needs_no_installed_locale(cluster, tmp_path):
    body = """lower = StringNormalizer<case_change_action="LOWER">(country)
        home = Constant<value = string[1] {"österreich"}>()  same = Equal(lower, home)
        flag = Cast<to=1>(same)  column = Unsqueeze(flag, one)  user_vector = Add(pooled, column)"""
    model = tower(body, inputs=f"{history_inputs()}, string[batch] country")

    def living_in(country, request):
        return request | {"features": {"country": {"strings": [country]}}}

    cluster.publish(write_run(tmp_path, model, (living_in("Peru", one) for one in histories())))
    abroad, home = ask_together(
        cluster, [living_in(name, {"item_ids": [5]}) for name in ("Peru", "ÖSTERREICH")]
    )
    np.testing.assert_allclose(np.subtract(home.user_vector, abroad.user_vector), 1, atol=1e-4)
