"""A checkpoint id covers all of a model, and seals with only the former id still fit."""

import copy
import functools
import json
import logging
import pickle
import sys
import threading
from collections import Counter, defaultdict
from contextlib import nullcontext
from hashlib import sha256
from importlib.util import find_spec
from types import SimpleNamespace

import numpy as np
import pytest
from pipeline import NumpyModel, catalog, embed, trained, write_items, write_tower
from test_sealed_pairs import passes, refusal

from genpin import Refused, Writer, _checkpoints, _layers, _models, seal
from harness.export import Export

A, B = np.float32([[1, 2], [3, 4]])
MODEL = {
    "a": A,
    "b": B,
    "genres": ["cats", "news"],
    "rows": {7: 0, 9: 1, 11: 0},
    "own": {5: A},
    "pool": "sum",
}


def id_of_0_6_0(model):
    return sha256("".join(sorted(_models.tensor_digests(model))).encode()).hexdigest()


@pytest.mark.parametrize(
    "change",
    [
        {"a": B, "b": A},
        {"genres": ["news", "cats"]},
        {"rows": {7: 0, 10: 1, 11: 0}},
        {"rows": {7: 0, 9: 1, 11: 1}},
        {"own": {6: A}},
        {"pool": "mean"},
    ],
    ids=str,
)
def test_every_part_counts(change):
    checkpoint = seal.checkpoint_id(MODEL | change)
    assert checkpoint != seal.checkpoint_id(MODEL)
    assert pickle.loads(pickle.dumps(checkpoint)).former == id_of_0_6_0(MODEL)


def test_a_model_may_be_loaded_in_any_way():
    backwards = dict(reversed(MODEL.items())) | {"rows": {11: 0, 9: np.int64(1), 7: 0}}
    wrapped = {f"module.{name}": part for name, part in MODEL.items()}
    assert seal.checkpoint_id(backwards) == seal.checkpoint_id(wrapped) == seal.checkpoint_id(MODEL)
    arrays = list(np.eye(12))
    assert seal.checkpoint_id(arrays) == seal.checkpoint_id({f"arr_{n}": it for n, it in enumerate(arrays)})


if find_spec("torch"):
    import torch

    @pytest.mark.parametrize(
        "keep",
        [
            lambda module, n: module.register_buffer("mix", torch.full([3], n), persistent=False),
            lambda module, n: setattr(module, "mix", torch.full([3], n)),
            lambda module, n: setattr(module, "_mix", [np.full(3, n)]),
            lambda module, n: setattr(module, "rows", {"cats": n, "news": 1 - n}),
            lambda module, n: setattr(module, "by", {"id": SimpleNamespace(classes_=np.array([n, 1 - n]))}),
            lambda module, n: setattr(module, "names", {n: "cats", 1 - n: "news"}),
            lambda module, n: setattr(module, "encoder", SimpleNamespace(classes_=np.array([n, 1 - n]))),
            lambda module, n: setattr(
                module, "graph", torch.sparse_coo_tensor([[n], [5]], [1.0], [2**24] * 2)
            ),
        ],
    )
    def test_what_a_module_does_not_save_counts(keep):
        trainer = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.GRU(2, 2))
        same, other = copy.deepcopy(trainer), copy.deepcopy(trainer)
        assert seal.checkpoint_id(trainer) == seal.checkpoint_id(trainer.state_dict())
        for module, n in (trainer, 0), (same, 0), (other, 1):
            keep(module, n)
        for form in torch.nn.DataParallel(same), torch.compile(same, backend="eager"):
            assert seal.checkpoint_id(form) == seal.checkpoint_id(trainer) != seal.checkpoint_id(other)
        assert seal.checkpoint_id(other).former == id_of_0_6_0(other)

    def test_the_guard_does_not_read_a_copys_memo_for_each_tensor():
        class Memo(dict):
            def items(self):
                pytest.fail("the memo was read")

            values = items

        with _models.only_weights_of(torch.nn.Linear(2, 2)):
            assert copy.deepcopy(torch.ones(2), Memo()).sum() == 2

    @pytest.mark.parametrize("compute", [torch.ones_like, torch.tanh])
    def test_a_module_that_keeps_a_tensor_of_its_training_is_checked(compute):
        def cached(module, ids):
            return (module.weight + vars(module).setdefault("table", compute(module.weight)))[ids]

        module = torch.nn.Linear(2, 2)
        next(seal.embed_rows(module, [[0]], cached))
        module.attention = module.weight.softmax(-1)
        with torch.no_grad():
            module.weight += 1
        with pytest.raises(RuntimeError, match="cached") if compute is torch.tanh else nullcontext():
            assert np.allclose(
                next(seal.embed_rows(module, [[0]], cached)).vectors, module.weight.data[:1] + 1
            )

    @pytest.mark.xfail(strict=True, reason="B2659: a trainer's last loss has a grad_fn too")
    def test_a_table_that_was_derived_from_earlier_weights_is_refused():
        module = torch.nn.Linear(2, 2)
        module.table = module.weight.tanh()
        module.load_state_dict(torch.nn.Linear(2, 2).state_dict())
        with pytest.raises((RuntimeError, ValueError)):
            next(seal.embed_rows(module, [[0]], lambda it, ids: it.table[ids]))

    def test_an_unsaved_buffer_may_be_scratch_but_may_not_be_loaded_anew():
        module = torch.nn.Sequential(torch.nn.Embedding(3, 2))
        for name in "scratch", "features":
            module.register_buffer(name, torch.zeros(1, 2), persistent=False)
        checkpoint = seal.checkpoint_id(module)
        rows = seal.embed_rows(
            module, [[0], [1], [2]], lambda it, ids: it.scratch.copy_(it(torch.tensor(ids)))
        )
        assert next(rows).checkpoint == seal.checkpoint_id(module) == checkpoint
        module.features += 1
        with pytest.raises(RuntimeError, match="weights changed"):
            next(rows)


@pytest.mark.parametrize("unknown", [int, lambda: 9])
def test_a_look_up_in_a_defaultdict_changes_no_model(unknown):
    model = MODEL | {"genres": defaultdict(unknown, cats=1, news=2)}
    checkpoint = seal.checkpoint_id(model)
    assert model["genres"]["golf"] == unknown() and seal.checkpoint_id(model) == checkpoint
    model["genres"]["golf"] = 3
    assert seal.checkpoint_id(model) != checkpoint


@pytest.mark.parametrize("form", [list, lambda batches: (batch for batch in batches)])
@pytest.mark.parametrize("changed_in", range(3))
@pytest.mark.parametrize("large", [False, True])
def test_no_rows_are_handed_out_after_the_weights_have_changed(form, changed_in, large, monkeypatch):
    if large:  # There is no time left to compare all.
        monkeypatch.setattr(_checkpoints.Snapshot, "_spent", property(lambda _: 1e9, lambda *_: None), False)

    def load_and_embed(model, ids):
        if ids[0] == changed_in:
            model["items"][:] = NumpyModel(1)["items"]
        return model.embed_items(ids)

    rows = seal.embed_rows(NumpyModel(), form(np.arange(3)[:, None]), load_and_embed)
    assert [next(rows).ids[0] for _ in range(changed_in)] == list(range(changed_in))
    with pytest.raises(RuntimeError, match="weights changed"):
        next(rows)


def test_a_model_is_evaluated_until_its_last_user_is_done(monkeypatch):
    class Module:
        training = True

        def modules(self):
            return [self]

    monkeypatch.setitem(
        sys.modules, "torch", SimpleNamespace(nn=SimpleNamespace(Module=Module), no_grad=nullcontext)
    )
    model = Module()
    first = _models.evaluating(model)
    first.__enter__()
    with _models.evaluating(model):
        first.__exit__(None, None, None)
        assert not model.training
    assert model.training


def test_what_a_layer_caches_while_it_runs_does_not_count():
    class Layer:
        def __init__(self):
            self.training, self._buffers, self.by_length, self.genres = True, {"cos": None}, {}, ["cats"]
            self.stats = {"calls": 0}

    layer, loaded = Layer(), _layers.attributes_as_loaded(Layer())
    for length in range(2):
        with _layers.running([layer]):
            layer._buffers["cos"] = layer.by_length[length] = [length]
            layer.stats["calls"] += 1
            assert _layers.attributes_as_loaded(layer) == loaded
        assert _layers.attributes_as_loaded(layer) == loaded
    layer.stats = {"other": 0}
    assert _layers.attributes_as_loaded(layer)["stats"] == {"other": 0}
    layer.genres = ["news"]
    assert _layers.attributes_as_loaded(layer) != loaded


def as_of_0_6_0(model, ids):
    return embed(model, ids).carry_over(id_of_0_6_0(model))


def test_other_vocabularies_are_refused_and_seals_of_0_6_0_still_fit(start_cluster, tmp_path):
    model = trained(NumpyModel(), 0, steps=100)
    other = copy.deepcopy(model)
    model["genres"], other["genres"] = ["cats", "news"], ["news", "cats"]
    cluster, fresh = start_cluster(1, 1), np.setdiff1d(catalog(1), catalog(0))

    write_tower(tmp_path / "mixed", model, 0, "mixed")
    write_items(tmp_path / "mixed", other, catalog(0))
    assert "differ in a vocabulary" in refusal(cluster, Export(tmp_path / "mixed"))

    write_tower(tmp_path / "old", model, 0, "old")
    seal.write_rows(tmp_path / "old", as_of_0_6_0(model, catalog(0)), item_ids=catalog(0))
    assert "former_checkpoint" not in json.loads((tmp_path / "old/item_vectors.seal.json").read_text())
    passes(cluster, Export(tmp_path / "old"))
    with Writer.local(cluster.directory) as writer:
        assert writer.add("old", embed(model, fresh[:1])).position == 1
        cluster.run("items add", *write_items(tmp_path / "more", model, fresh[1:2]), "--training-run", "old")

        write_tower(tmp_path / "new", model, 0, "new")
        rows = [embed(model, fresh[:2]), seal.read_rows(tmp_path / "old")]
        seal.write_rows(tmp_path / "new", rows, item_ids=[*fresh[:2], *catalog(0)])
        passes(cluster, Export(tmp_path / "new"))
        with pytest.raises(Refused, match="the seal does not hold"):
            writer.add("new", embed(other, fresh[2:3]))
        assert writer.add("new", as_of_0_6_0(model, fresh[2:3])).position == 3


class BareModule:
    """As much of PyTorch's as a checkpoint id reads."""

    def __init__(self):
        self.training, self._buffers = True, {}

    def state_dict(self):
        return {}

    def named_modules(self):
        return [("", self)]

    def modules(self):
        return [self]


@pytest.fixture
def module_with(monkeypatch):
    if not find_spec("torch"):
        nn = SimpleNamespace(
            **dict.fromkeys(["Module", "ModuleDict", "ModuleList", "Sequential"], BareModule)
        )
        monkeypatch.setitem(
            sys.modules, "torch", SimpleNamespace(nn=nn, Tensor=(), dtype=(), no_grad=nullcontext)
        )
        monkeypatch.setattr(seal, "only_weights_of", nullcontext)

    def make(**attributes):
        module = sys.modules["torch"].nn.Module()
        vars(module).update(attributes)
        return module

    return make


class Vocab:
    def __init__(self, *words):
        self.itos, self.stoi, self.path = words, {word: n for n, word in enumerate(words)}, str(id(self))


class StandardScaler(SimpleNamespace):
    pass


@pytest.mark.parametrize(
    "table",
    [
        lambda n: {"cats": n + 0.5, "history": 2, "news": 2.5},
        lambda n: [0.5, n + 1.5],
        lambda n: {"cats": f"pets{n}"},
        lambda n: {"cats", f"news{n}"},
        lambda n: {"adult": frozenset([n, 7])},
        lambda n: Vocab(*np.roll(["cats", "news"], n)),
        lambda n: StandardScaler(mean_=A + n, feature_names=["age", "length"]),
    ],
)
def test_the_tables_that_a_module_keeps_count(module_with, table):
    one, same, other = (seal.checkpoint_id([A, module_with(genres=table(n))]) for n in (0, 0, 1))
    assert one == same != other and other.former == id_of_0_6_0([A])


def test_what_a_module_notes_of_its_job_does_not_count(module_with):
    trainer = module_with(
        losses=[0.9, 0.5],
        val_scores={1: 0.3},
        latest={"loss": 0.5, "recall@10": 0.1},
        where={"device": "cuda"},
        config={"data": "/train"},
        logger=logging.getLogger(),
        args=SimpleNamespace(gpus=[0, 1]),
    )
    assert seal.checkpoint_id([A, trainer]) == seal.checkpoint_id([A, module_with(losses=[])])


def test_nor_does_what_it_counts_or_collects_while_it_runs(module_with):
    module = module_with(calls={"item": {"rows": 0, "by_size": [0, 0]}}, unknown={"cats"}, mean=[0.5])
    checkpoint = seal.checkpoint_id([A, module])
    for batch in range(2):
        with _layers.running([module]):
            module.calls["item"]["by_size"][batch] += 1
            module.unknown.add(str(batch))
            module.mean[0] += 1
        assert seal.checkpoint_id([A, module]) == checkpoint
    module.calls["item"]["rows"] = 7
    assert seal.checkpoint_id([A, module]) != checkpoint


UNWATCHED = pytest.mark.xfail(strict=True, reason="B2511: only a layer's small containers are watched")


@pytest.mark.parametrize(
    "keep",
    [
        lambda it: it,
        lambda it: {"genre": it},
        lambda it: [it],
        lambda it: (it, Vocab("de", "fr")),
        pytest.param(lambda it: {"item": {"genre": it}}, marks=UNWATCHED),
        pytest.param(lambda it: [it] * 65, marks=UNWATCHED),
    ],
)
def test_nor_does_what_its_look_ups_count_or_remember(module_with, keep):
    vocab = Vocab("cats", "news")
    vocab.unknown, vocab.memo = {"words": 0}, {}
    model = [A, module_with(words=keep(vocab))]

    def look_up(_, ids):
        vocab.unknown["words"] += 1
        vocab.memo[int(ids[0])] = 0
        return [A]

    checkpoint = seal.checkpoint_id(model)
    for batches in [[0], [1]], [[2]]:
        assert {rows.checkpoint for rows in seal.embed_rows(model, batches, look_up)} == {checkpoint}
    vocab.stoi["cats"] = 7
    assert seal.checkpoint_id(model) != checkpoint


@pytest.mark.parametrize("words", [2, 5000])
@pytest.mark.parametrize("in_look_up", [False, True])
def test_nor_does_an_unknown_word_in_a_defaultdict_of_any_size(module_with, words, in_look_up):
    vocab = Vocab(*map(str, range(words)))
    vocab.stoi = defaultdict(int, vocab.stoi)
    model = [A, module_with(words=vocab if in_look_up else vocab.stoi)]
    checkpoint = seal.checkpoint_id(model)
    for batches in [[0], [1]], [[2]]:
        rows = seal.embed_rows(model, batches, lambda _, ids: [A + vocab.stoi[f"new {ids}"]])
        assert {each.checkpoint for each in rows} == {checkpoint} == {seal.checkpoint_id(model)}
    vocab.stoi["golf"] = 7
    assert seal.checkpoint_id(model) != checkpoint


@pytest.mark.parametrize("words", [2, 5000])
@pytest.mark.parametrize("in_look_up", [False, True])
@pytest.mark.parametrize("has_begun", [False, True])
def test_nor_does_what_another_thread_counts_meanwhile(
    module_with, monkeypatch, words, in_look_up, has_begun
):
    vocab = Vocab("cats", "news")
    vocab.unknown = Counter(range(words))
    module = module_with(words=vocab if in_look_up else vocab.unknown)
    checkpoint, plain = seal.checkpoint_id([A, module]), _models._plain

    def after_another_threads_turn(value):
        with _layers.running([module]):
            vocab.unknown[len(vocab.unknown)] += 1
        return plain(value)

    monkeypatch.setattr(_models, "_plain", after_another_threads_turn)
    with _layers.running([module] if has_begun else []):
        assert seal.checkpoint_id([A, module]) == checkpoint
    assert len(vocab.unknown) > words and seal.checkpoint_id([A, module]) == checkpoint


def test_a_cached_tensor_counts_once_the_weights_have_changed(module_with):
    def embed_once(model, ids):
        weights, module = model
        module.calls["embed"] += 1
        if module.table is None:
            module.table = np.tanh(weights)
        return module.table[ids]

    worker, trainer = ([np.eye(2), module_with(table=None, calls={"embed": 0})] for _ in range(2))

    def fits():
        return next(seal.embed_rows(worker, [[0]], embed_once)).checkpoint == seal.checkpoint_id(trainer)

    assert fits() and fits()
    worker[0][:] = trainer[0][:] = 2
    for _ in range(2):
        assert seal.checkpoint_id(worker) != seal.checkpoint_id(trainer)
        with pytest.raises(RuntimeError, match="table was cached beside other weights"):
            fits()
    worker[1].table = None
    assert fits() and fits()


def embed_with_cache(compute):
    return lambda model, ids: (model[0] + vars(model[1]).setdefault("table", compute(model[0])))[ids]


@pytest.mark.parametrize("compute", [np.tanh, np.ones_like])
def test_only_a_cache_that_follows_from_earlier_weights_is_refused(module_with, compute):
    model = [np.eye(2), module_with()]
    next(seal.embed_rows(model, [[0]], embed_with_cache(compute)))
    model[0] += 1
    with pytest.raises(RuntimeError, match="cached") if compute is np.tanh else nullcontext():
        next(seal.embed_rows(model, [[], [0]], embed_with_cache(compute)))


ONLY_A_SECOND_CALL = pytest.mark.xfail(
    strict=True, reason="B2631: only a second call tells a mask from a stale table"
)


@pytest.mark.parametrize("is_rewritten", [True, pytest.param(False, marks=ONLY_A_SECOND_CALL)])
def test_the_check_for_stale_caches_never_changes_the_vectors(module_with, is_rewritten):
    model, out = [np.eye(2), module_with(mask=None)], np.empty((1, 2))

    def use_up(model, ids):
        if is_rewritten or model[1].mask is None:
            model[1].mask = np.ones(2)
        out[:] = 0
        out[:] = model[0][ids] + (features.pop(ids[0], 0) if is_rewritten else features.pop(ids[0]))
        return out

    for _ in range(2):
        model[0] += 1
        features = {0: 5, 1: 7}
        vectors = [rows.vectors[0] for rows in seal.embed_rows(model, [[0], [1]], use_up)]
        assert np.array_equal(vectors, model[0] + [[5], [7]])


@ONLY_A_SECOND_CALL
def test_embed_may_use_up_its_input_beside_a_cached_mask(module_with):
    model, masked = [np.eye(2), module_with()], embed_with_cache(np.ones_like)
    for features in {0: 5}, {0: 5}:
        model[0] += 1
        next(seal.embed_rows(model, [[0]], lambda it, ids, left=features: masked(it, ids) + left.pop(0, 0)))


def test_a_stale_cache_is_refused_if_embed_cannot_run_without_it(module_with):
    model, cached = [np.eye(2), module_with()], embed_with_cache(np.tanh)
    next(seal.embed_rows(model, [[0]], cached))
    model[0] += 1
    features = {0: 5}
    with pytest.raises(RuntimeError, match="cached"):
        next(seal.embed_rows(model, [[0]], lambda it, ids: cached(it, ids) + features.pop(0)))


def remember_vectors(model, ids):
    return [model[1].vector_cache.setdefault(it, np.tanh(model[0][it % 2])) for it in ids]


@pytest.mark.parametrize("items", [2, 5000])
def test_a_stale_cache_that_grows_is_refused(module_with, items):
    model = [np.eye(2), module_with(vector_cache={})]
    next(seal.embed_rows(model, [range(items)], remember_vectors))
    model[0] += 1
    with pytest.raises(RuntimeError, match="vector_cache was cached"):
        next(seal.embed_rows(model, [[0, items]], remember_vectors))
    model[1].vector_cache.clear()
    rows = next(seal.embed_rows(model, [range(items + 2)], remember_vectors))
    assert np.allclose(rows.vectors[:2], np.tanh(model[0]))


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_cache_stays_stale_through_a_checkpoint_that_only_adds_to_it(module_with, is_replaced):
    model = [np.eye(2), module_with(vector_cache={})]
    for ids in [0, 1], [2]:
        if is_replaced:
            model[1].vector_cache = {}
        next(seal.embed_rows(model, [ids], remember_vectors))
        model[0] += 1
    with pytest.raises(RuntimeError, match="vector_cache was cached"):
        next(seal.embed_rows(model, [[2] if is_replaced else [0, 1]], remember_vectors))


@pytest.mark.xfail(strict=True, reason="B2652: a cache that is changed in place passes for a renewed one")
def test_a_stale_cache_that_drops_an_entry_for_a_new_one_is_refused(module_with):
    def keep_three(model, ids):
        vectors = remember_vectors(model, ids)
        if len(cache := model[1].vector_cache) > 3:
            del cache[next(iter(cache))]
        return vectors

    model = [np.eye(2), module_with(vector_cache={})]
    next(seal.embed_rows(model, [[0, 1, 2]], keep_three))
    model[0] += 1
    with pytest.raises(RuntimeError, match="vector_cache was cached"):
        next(seal.embed_rows(model, [[1, 2, 3]], keep_three))


@pytest.mark.xfail(strict=True, reason="B2512: the cache lies outside the module")
def test_a_table_that_functools_has_cached_is_refused(module_with):
    model = [np.eye(2), module_with()]
    table = functools.cache(lambda: np.tanh(model[0]))
    next(seal.embed_rows(model, [[0]], lambda _, ids: table()[ids]))
    model[0] += 1
    with pytest.raises(RuntimeError, match="cached"):
        next(seal.embed_rows(model, [[0]], lambda _, ids: table()[ids]))


def test_a_stale_cache_is_refused_if_its_module_allows_no_copy(module_with):
    model = [np.eye(2), module_with(vector_cache={}, lock=threading.Lock())]
    next(seal.embed_rows(model, [[0]], remember_vectors))
    model[0] += 1
    with pytest.raises(RuntimeError, match="vector_cache was cached"):
        next(seal.embed_rows(model, [[0]], remember_vectors))
    model[1].vector_cache.clear()
    assert np.allclose(next(seal.embed_rows(model, [[0]], remember_vectors)).vectors, np.tanh(model[0][:1]))


@pytest.mark.xfail(strict=True, reason="B2656: the copy without caches does not share them between layers")
def test_layers_may_share_a_cache_of_masks(module_with):
    def masked(model, ids):
        model[1].mask_cache.setdefault(0, np.ones(2))
        return model[0][ids] * model[2].mask_cache[0]

    masks = {}
    model = [np.eye(2), module_with(mask_cache=masks), module_with(mask_cache=masks)]
    for _ in range(2):
        model[0] += 1
        next(seal.embed_rows(model, [[0]], masked))


def test_the_first_calls_vectors_are_sealed_if_the_second_refills_their_array(module_with):
    model, masked, out = [np.eye(2), module_with()], embed_with_cache(np.ones_like), np.empty((1, 2))

    def refill(it, ids):
        out[:] = masked(it, ids) + (0 if it is model else 1e-4)
        return out

    for _ in range(2):
        model[0] += 1
        assert np.array_equal(next(seal.embed_rows(model, [[0]], refill)).vectors, model[0][:1] + 1)


def test_a_module_may_keep_a_frozen_table(module_with):
    class Frozen(dict):
        def __setitem__(self, key, value):
            raise TypeError("frozen")

    def model_with(**genres):
        return [np.eye(2), module_with(genres=Frozen(genres), by={"genre": Frozen(genres)})]

    rows = next(seal.embed_rows(model_with(cats=0, news=1), [[0]], lambda it, ids: it[0][ids]))
    assert rows.checkpoint == seal.checkpoint_id(model_with(cats=0, news=1))
    assert rows.checkpoint != seal.checkpoint_id(model_with(cats=1, news=0))


@pytest.mark.xfail(strict=True, reason="B2653: they have the form of stale vectors")
def test_features_that_are_remembered_as_lists_do_not_go_stale(module_with):
    def remember(model, ids):
        return [model[1].features.setdefault(it, [0.5] * 8) for it in ids] @ model[0]

    worker, trainer = ([np.eye(8), module_with(features={})] for _ in range(2))
    next(seal.embed_rows(worker, [[0, 1]], remember))
    worker[0][:] = trainer[0][:] = 2
    assert next(seal.embed_rows(worker, [[0, 1]], remember)).checkpoint == seal.checkpoint_id(trainer)


def test_a_cache_that_is_made_from_a_stale_one_is_refused(module_with):
    model, cached = [np.eye(2), module_with()], embed_with_cache(np.tanh)
    next(seal.embed_rows(model, [[0]], cached))
    model[0] += 1
    with pytest.raises(RuntimeError, match="cached"):
        next(seal.embed_rows(model, [[0]], lambda it, ids: vars(it[1]).setdefault("rows", cached(it, ids))))


@pytest.mark.parametrize(
    "key",
    [int, pytest.param(str, marks=pytest.mark.xfail(strict=True, reason="B2632: notes have that form"))],
)
def test_vectors_that_are_remembered_as_lists_go_stale_too(module_with, key):
    def remember(model, ids):
        return [model[1].vectors.setdefault(key(it), model[0][it].tolist()) for it in ids]

    model = [np.eye(8), module_with(vectors={})]
    for _ in range(2):
        next(seal.embed_rows(model, [[0, 1]], remember))
    model[0] += 1
    assert seal.checkpoint_id(model) != seal.checkpoint_id([model[0], module_with(vectors={})])
    with pytest.raises(RuntimeError, match="vectors was cached"):
        next(seal.embed_rows(model, [[0, 1]], remember))


def test_notes_of_floats_do_not_go_stale(module_with):
    def note(model, ids):
        model[1].norms["item"].append(0.5)
        model[1].ranges.append((0.5, 1.5))
        return model[0][ids]

    worker, trainer = ([np.eye(8), module_with(norms={"item": []}, ranges=[])] for _ in range(2))
    list(seal.embed_rows(worker, np.arange(8)[:, None], note))
    worker[0][:] = trainer[0][:] = 2
    assert next(seal.embed_rows(worker, [[0]], note)).checkpoint == seal.checkpoint_id(trainer)


@pytest.mark.xfail(
    strict=True, reason="B2512: a tensor that the helpers did not see cached could be a constant"
)
def test_a_cache_that_the_trainer_filled_beside_earlier_weights_is_refused(module_with):
    model, cached = [np.eye(2), module_with()], embed_with_cache(np.tanh)
    cached(model, [0])
    model[0] += 1
    with pytest.raises(RuntimeError, match="cached"):
        next(seal.embed_rows(model, [[0]], cached))


@pytest.mark.parametrize(
    "change",
    [
        lambda module: setattr(module, "genres", {"news": 0, "cats": 1}),
        lambda module: module.genres.update(cats=1, news=0),
        lambda module: module.side.update(text=B),
        lambda module: module.side["text"].fill(0),
        lambda module: setattr(module.encoder, "classes_", B),
    ],
)
def test_a_modules_tables_may_not_change_between_batches(module_with, change):
    genres = defaultdict(lambda: 9, cats=0, news=1)
    module = module_with(
        genres=genres, side={"text": A.copy()}, encoder=SimpleNamespace(classes_=A), times=[]
    )
    rows = seal.embed_rows([A, module], [[0], [1], [2]], lambda *_: [A])
    next(rows)
    module.times.append(genres["golf"] / 2)
    module.side = dict(module.side)
    next(rows)
    change(module)
    with pytest.raises(RuntimeError, match="weights changed"):
        next(rows)


def test_no_id_is_another_models_former_one():
    assert not _checkpoints.same_model(seal.checkpoint_id([A]), seal.checkpoint_id([A, ["cats", "news"]]))


@pytest.mark.xfail(strict=True, reason="B2427: a module's step, dropout and device have the same form")
def test_a_single_number_that_a_module_keeps_counts(module_with):
    assert seal.checkpoint_id([A, module_with(buckets=7)]) != seal.checkpoint_id([A, module_with(buckets=8)])


@pytest.mark.xfail(strict=True, reason="B2427: only its name tells a table of floats from a trainer's notes")
def test_a_table_that_is_named_like_a_trainers_notes_counts(module_with):
    one, other = (seal.checkpoint_id([A, module_with(genre_scores={"cats": n + 0.5})]) for n in (0, 1))
    assert one != other


@pytest.mark.xfail(strict=True, reason="B2025: NumPy counts no changes, and reading all is too slow")
def test_a_change_to_one_row_of_a_large_array_is_seen_at_once(monkeypatch):
    monkeypatch.setattr(_checkpoints.Snapshot, "_spent", property(lambda _: 1e9, lambda *_: None), False)
    table = np.ones((100_000, 2))
    rows = seal.embed_rows(table, [[0], [1], [2]], lambda it, ids: it[ids])
    next(rows)
    table[1] = 2
    with pytest.raises(RuntimeError, match="weights changed"):
        next(rows)


@pytest.mark.xfail(strict=True, reason="B2441: its look-ups leave just such entries")
def test_a_defaultdict_may_be_loaded_as_a_dictionary():
    genres = defaultdict(int, other=0, cats=1)
    assert seal.checkpoint_id([A, genres]) == seal.checkpoint_id([A, dict(genres)])


@pytest.mark.xfail(strict=True, reason="B933: only PyTorch shows which weights embed reads")
def test_plain_arrays_of_another_model_are_refused(tmp_path):
    stale = NumpyModel(1)
    with pytest.raises(ValueError, match="model"):
        seal.write_items(tmp_path, NumpyModel(), item_ids=[1], embed=lambda _, ids: stale.embed_items(ids))
