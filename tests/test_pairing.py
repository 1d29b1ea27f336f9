"""`publish` refuses what does not belong together, before it stores or stages anything."""

import hashlib
import json
import re
import shutil

import numpy as np
import onnx
import pytest
import towers
from tampering import change_manifest
from test_towers import transformer
from towers import DIM, history_inputs, tower, write_export

from harness import program
from harness.cluster import local_cluster
from harness.program import wait_until

SHARDS = 2


@pytest.fixture(scope="module")
def idle(tmp_path_factory):
    """A cluster that no publish in this file may change."""
    with local_cluster(tmp_path_factory.mktemp("cluster"), SHARDS, 1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def index(tmp_path_factory):
    directory = tmp_path_factory.mktemp("good")
    return write_export(directory, tower()).build_index(SHARDS, directory / "index")


def publish(cluster, export, index, *flags):
    files = ["--tower", export.tower, "--index", index, "--histories", export.histories]
    return cluster.run("publish", *files, *flags, check=False)


def refusal(cluster, export, index, *flags):
    result = publish(cluster, export, index, *flags)
    assert (result.returncode, result.stdout) == (1, ""), result.stderr
    status = cluster.status()
    assert status["staged"] is None and status["serving"] is None
    assert not list((cluster.directory / "store").glob("*/files/*"))
    return result.stderr.partition("genpin: ")[2]


def spoilt(value):
    table = np.concatenate([towers.item_vectors(), towers.item_vectors()[:1]])
    table[-1, 3] = value
    return table


BAD_TOWERS = {
    "another run": (lambda: tower(run="other"), 'training run "other"'),
    "no run": (lambda: tower(run=None), "--tower-run"),
    "other dimensions": (
        lambda: tower("user_vector = Concat<axis=1>(pooled, pooled)", output="float[batch,wide] user_vector"),
        f"gives {2 * DIM} dimensions",
    ),
    "another checkpoint": (lambda: tower(table=towers.item_vectors(seed=7)), "do not belong together"),
    "unknown operator": (lambda: tower("user_vector = Nonesuch(pooled)"), "cannot load"),
    "no ids": (
        lambda: tower(inputs="float[b,h] weights", pooling="item_ids = Cast<to=7>(weights)" + towers.POOLING),
        "no ids input",
    ),
    "too many vectors": (
        lambda: tower(
            f"user_vector = Concat<axis=1>({', '.join(['pooled_row'] * 17)})",
            output=f"float[b,k,{DIM}] user_vector",
        ),
        "has 17 vectors for a user, and the limit is 16",
    ),
    "unknown ids": (
        lambda: tower(pooling=towers.POOLING.replace("Mod(item_ids, rows)", "Identity(item_ids)")),
        "does not take the unknown id",
    ),
    "long histories": (lambda: transformer(history_inputs(), 64), "fails on a history of 65 views"),
    "a NaN weight that no sample reads": (lambda: tower(table=spoilt(np.nan)), "infinite weights in: table"),
    "an infinite float16 weight": (
        lambda: tower(
            table=spoilt(-np.inf).astype(np.float16),
            pooling=towers.POOLING.replace(
                "views = Gather(table, row)", "half = Gather(table, row) views = Cast<to=1>(half)"
            ),
        ),
        "infinite weights in: table",
    ),
    "division by zero": (
        lambda: tower(pooling=towers.POOLING.replace("Mod(item_ids, rows)", "Mod(one, item_ids)")),
        "Integer modulo by zero",
    ),
    "a crash while loading": (
        lambda: tower(
            "user_vector = local.Again(pooled)",
            functions='<domain: "local", opset_import: ["local" : 1]>Again (a) => (b) { b = local.Again(a) }',
        ),
        "crashed",
    ),
    "missing feature": (
        lambda: tower("user_vector = Add(pooled, hour)", history_inputs() + ", float[batch,1] hour"),
        "needs the feature hour",
    ),
    "NaN": (lambda: tower("user_vector = Log(pooled)"), "NaN or infinite"),
    "NaN for a new user": (
        lambda: tower("total = ReduceSum(weights, one) user_vector = Div(pooled, total)"),
        "empty history",
    ),
    "sees padding": (lambda: tower("user_vector = ReduceMean<keepdims=0>(views, one)"), "depends on padding"),
    "sees neighbours": (
        lambda: tower("mean = ReduceMean(pooled, zero) user_vector = Add(pooled, mean)"),
        "depends on its neighbours",
    ),
    "random": (
        lambda: tower("noise = RandomNormalLike(pooled) user_vector = Add(pooled, noise)"),
        "different vectors for the same request",
    ),
}


@pytest.mark.parametrize("name", BAD_TOWERS)
def test_a_bad_tower_is_refused(idle, index, tmp_path, name):
    make, cause = BAD_TOWERS[name]
    message = refusal(idle, write_export(tmp_path, make()), index)
    assert cause in message and "tower.onnx" in message


def test_an_unsealed_export_is_refused_unless_it_is_admitted(idle, index, tmp_path, monkeypatch):
    export = write_export(tmp_path, tower())
    monkeypatch.setitem(program.ENVIRONMENT, "GENPIN_UNSEALED", "1")
    assert publish(idle, export, index, "--dry-run").returncode == 0
    monkeypatch.setitem(program.ENVIRONMENT, "GENPIN_UNSEALED", "0")
    assert "--unsealed" in refusal(idle, export, index)
    monkeypatch.delitem(program.ENVIRONMENT, "GENPIN_UNSEALED")
    assert "genpin.seal.finish_checkpoint" in refusal(idle, export, index)
    assert publish(idle, export, index, "--dry-run", "--unsealed").returncode == 0


def test_a_history_that_is_too_costly_is_foretold(idle, index, tmp_path):
    done = publish(idle, write_export(tmp_path, transformer(history_inputs())), index, "--dry-run")
    assert done.returncode == 0 and "views will be refused" in done.stderr


@pytest.mark.parametrize(
    ("kind", "field", "value"),
    [("int32", "ints", int), ("float", "floats", float), ("string", "strings", str)],
)
def test_a_tower_that_fails_on_new_users_is_refused(idle, index, tmp_path, kind, field, value):
    def export(users, rows, place="Identity(number)"):
        model = tower(
            f"number = Cast<to=7>(user) at = {place} own = Gather(users, at) user_vector = Add(pooled, own)",
            f"{history_inputs()}, {kind}[batch] user",
            users=towers.item_vectors(3)[:rows],
        )
        sample = enumerate(towers.histories())
        requests = [it | {"features": {"user": {field: [value(i % users)]}}} for i, it in sample]
        return write_export(tmp_path / f"{users} of {rows}", model, requests)

    unguarded = export(200, 1500)
    assert "a value of the feature user that the sample lacks" in refusal(idle, unguarded, index)
    assert publish(idle, unguarded, index, "--dry-run", "--bounded-feature", "user").returncode == 0
    for sound in (export(24, 24), export(200, towers.ITEMS, "Mod(number, rows)")):
        assert publish(idle, sound, index, "--dry-run").returncode == 0


def test_batches_are_refused_for_one_user_of_the_whole_sample(idle, index, tmp_path):
    """No operator mixes users, but a batch rounds otherwise, and a weight of 7 makes much of that."""
    model = tower(
        """most = ReduceMax(weights, one) marked = Equal(most, mark) share = Cast<to=1>(marked)
           wide = MatMul(pooled, up) narrow = Einsum<equation="bi,ij->bj">(wide, down) wild = Sin(narrow)
           some = Mul(wild, share) user_vector = Add(pooled, some)""",
        towers.history_inputs(history=8),
        mark=np.float32(7),
        up=np.random.default_rng(0).normal(0, 1e3, (DIM, 1024)).astype(np.float32),
        down=np.random.default_rng(1).normal(0, 1e3, (1024, DIM)).astype(np.float32),
    )
    sample = list(towers.histories(3000))
    sample[-1]["weights"][-1] = 7  # Shuffled, it is not among the few that every tower is probed with.
    export = write_export(tmp_path, model, sample)
    assert "depends on its neighbours" in refusal(idle, export, index, "--batch-users")
    assert publish(idle, export, index, "--dry-run").returncode == 0


def test_a_wrong_pair_that_favours_popular_items_is_refused(idle, tmp_path):
    popular = (np.arange(towers.ITEMS) % towers.TOPIC < 5)[:, None]
    items, table = (towers.item_vectors(seed) + np.float32(0.2) * popular for seed in (0, 7))
    watched = (
        [item - item % towers.TOPIC + item % 5 for item in line["item_ids"]] for line in towers.histories()
    )
    model = tower("user_vector = LpNormalization(pooled)", table=table)
    export = write_export(tmp_path, model, ({"item_ids": ids} for ids in watched))
    np.save(export.vectors, items)
    message = refusal(idle, export, export.build_index(SHARDS, tmp_path / "index"))
    assert "do not belong together" in message and re.search(r"above random items 9\d%", message)


def test_tower_run_cannot_overrule_the_metadata(idle, index, tmp_path):
    assert '"other"' in refusal(idle, write_export(tmp_path, tower(run="other")), index, "--tower-run", "run")


def remove(path):
    path.unlink()


def truncate(path):
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])


def flip(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def link_from_outside(path):
    path.symlink_to(path.rename(path.parent.parent / path.name))


@pytest.mark.parametrize(
    "name, damage, cause",
    [
        ("tower.onnx", truncate, "not an ONNX model"),
        ("tower.data", remove, "missing"),
        ("tower.data", truncate, "truncated"),
        ("tower.data", link_from_outside, "outside"),
    ],
)
def test_a_damaged_tower_file_is_named(idle, index, tmp_path, name, damage, cause):
    export = write_export(tmp_path / "export", tower())
    damage(export.directory / name)
    message = refusal(idle, export, index)
    assert name in message and cause in message


@pytest.mark.parametrize("absolute", [False, True])
def test_external_data_outside_the_directory_is_refused(idle, index, tmp_path, absolute):
    export = write_export(tmp_path / "export", tower())
    moved = (export.directory / "tower.data").rename(tmp_path / "tower.data")
    model = onnx.load(export.tower, load_external_data=False)
    model.graph.initializer[0].external_data[0].value = str(moved) if absolute else "../tower.data"
    export.tower.write_bytes(model.SerializeToString())
    assert "outside" in refusal(idle, export, index)


@pytest.mark.parametrize("part", ["routing", "shard"])
@pytest.mark.parametrize("damage, cause", [(remove, "missing"), (truncate, "truncated"), (flip, "altered")])
def test_a_damaged_index_file_is_named(idle, index, tmp_path, part, damage, cause):
    copy = shutil.copytree(index, tmp_path / "index")
    description = json.loads((copy / "index.json").read_text())
    path = copy / (description["routing"] if part == "routing" else description["shards"][1])["name"]
    damage(path)
    message = refusal(idle, write_export(tmp_path, tower()), copy)
    assert str(path) in message and cause in message


def test_histories_with_other_ids_are_refused(idle, index, tmp_path):
    export = write_export(tmp_path, tower(), [{"item_ids": [10**9, 10**9 + 1]}])
    assert "same ids" in refusal(idle, export, index)


def test_a_bad_history_is_refused_with_its_line(idle, index, tmp_path):
    export = write_export(tmp_path, tower(), [{"item_ids": [1]}, {"item_ids": [1, 2], "weights": [1]}])
    assert "histories.jsonl line 2" in refusal(idle, export, index)


def test_the_overrides_let_an_unusual_pair_through(start_cluster, index, tmp_path):
    cluster = start_cluster(SHARDS, 1)
    export = write_export(tmp_path, tower("user_vector = Neg(pooled)", run=None))
    result = publish(cluster, export, index, "--tower-run", "run", "--allow-weak-pair")
    assert result.returncode == 0, result.stderr
    assert cluster.status()["acknowledged"] == int(result.stdout)
    assert "Expected CPU for a request" in result.stderr

    (manifest,) = (cluster.directory / "store").glob("*/manifests/*")
    known = [answer["request"]["item_ids"] for answer in json.loads(manifest.read_text())["tower_answers"]]
    real = [[str(item) for item in request["item_ids"]] for request in towers.histories()]
    assert known and not any(len(ids) > 1 and ids in real for ids in known)


def test_an_export_that_is_overwritten_during_a_publish_damages_no_stored_file(start_cluster, tmp_path):
    cluster = start_cluster(SHARDS, 1)
    export = write_export(tmp_path, tower())
    cluster.publish(export)
    store, weights = cluster.directory / "store/default", export.directory / "tower.data"
    served = weights.read_bytes()
    digest = hashlib.sha256(served).hexdigest()

    # A clean-up's notice holds the second publish between its checks and its uploads.
    notice = store / "sweeps/notice"
    notice.parent.mkdir(exist_ok=True)
    notice.write_text(f"default/files/{digest}")
    rollout = cluster.start_publish(export, "--no-wait")
    wait_until(lambda: list(store.glob("reservations/[!.]*")), "the reservation")
    flip(weights)
    notice.unlink()
    result = rollout.result()
    assert (store / "files" / digest).read_bytes() == served
    assert result.returncode == 1 and "tower.data" in result.stderr and "has changed" in result.stderr
    assert cluster.status()["staged"] is None


def test_a_gateway_that_does_not_reproduce_the_known_answers_is_not_ready(start_cluster, tmp_path):
    cluster = start_cluster(SHARDS, 1)
    first = cluster.publish(write_export(tmp_path / "export", tower()))
    serving = cluster.rollback(first)  # so that the first one's marker is no longer the floor's

    # Other recorded answers stand for a machine that computes otherwise. A rollback stages them.
    def shifted(manifest):
        manifest["tower_answers"][-1]["user_vector"][0] += 1
        return manifest

    change_manifest(cluster, first, shifted)
    second = int(cluster.run("rollback", "--to", first, "--no-wait").stdout)

    def problems():
        nodes = cluster.status()["nodes"]
        found = [
            held["problem"] for node in nodes for held in node["generations"] if held["generation"] == second
        ]
        return list(filter(None, found))

    assert any("other vectors" in problem for problem in wait_until(problems, "the gateway to object"))
    assert int(cluster.query({"item_ids": [1]})[1]["generation"]) == serving


def test_exact_loses_nothing_and_an_interrupted_wait_goes_on(start_cluster, exports):
    cluster = start_cluster(SHARDS, 1)
    rollout = cluster.start_publish(exports[0], "--exact")
    wait_until(lambda: cluster.status()["serving"] or rollout.done(), "the commit")
    rollout.process.terminate()
    printed = rollout.result().stderr
    assert "scans the whole catalog" in printed
    assert "goes on without this command" in printed or rollout.process.returncode == 0
    wait_until(lambda: cluster.status()["acknowledged"], "the acknowledgement")

    vectors, ids = np.load(exports[0].vectors), np.load(exports[0].ids)
    for request in exports[0].first_requests(50):
        _, answer = cluster.query({"item_ids": request["item_ids"], "return_user_vector": True})
        scores = vectors @ np.float32(answer["userVector"])
        assert set(ids[scores > np.sort(scores)[-200] + 1e-5]) <= set(map(int, answer["itemIds"]))
