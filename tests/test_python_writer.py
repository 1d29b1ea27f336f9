"""The Python writer against a controller whose answers the test decides."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from decimal import Decimal

import grpc
import numpy as np
import pyarrow as pa
import pytest

from genpin import Refused, Writer
from genpin._attribute_values import encode_attributes
from genpin._rows import tagged
from genpin.v1 import items_pb2 as pb
from harness.program import wait_until


class Controller:
    """`on_add(context)` may change `runs`, or abort the call."""

    def __init__(self):
        self.runs, self.added, self.on_add = (
            [pb.TrainingRun(name="old", serving=True)],
            [],
            lambda context: None,
        )
        self.taken_down, self.on_take_down = [], lambda request, context: None
        self.on_change = lambda request, context: None
        methods = {
            "AddItems": grpc.unary_unary_rpc_method_handler(self.add, pb.AddItemsRequest.FromString),
            "GetState": grpc.unary_unary_rpc_method_handler(self.state),
            "SetAttributes": grpc.unary_unary_rpc_method_handler(
                self.change, pb.SetAttributesRequest.FromString
            ),
            "TakeDown": grpc.unary_unary_rpc_method_handler(self.take_down, pb.TakeDownRequest.FromString),
        }
        handler = grpc.method_handlers_generic_handler("genpin.v1.Items", methods)
        self.server = grpc.server(ThreadPoolExecutor(4), [handler])
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def state(self, *_):
        return pb.ItemLogState(position=len(self.added), runs=self.runs).SerializeToString()

    def add(self, request, context):
        self.on_add(context)
        self.added.append(request)
        return self.state()

    def change(self, request, context):
        self.on_change(request, context)
        return self.add(request, context)

    def take_down(self, request, context):
        self.on_take_down(request, context)
        self.taken_down.extend(request.item_ids)
        return b""


@pytest.fixture
def controllers():
    both = Controller(), Controller()
    yield both
    for each in both:
        each.server.stop(None)


@pytest.fixture
def writer(controllers):
    with Writer([each.address for each in controllers]) as writer:
        yield writer


def embed(run, ids):
    return tagged(f"{len(run):064x}", (), ids, np.ones((len(ids), 2), np.float32))


def test_an_upload_reaches_a_run_that_is_staged_meanwhile(controllers, writer):
    own = controllers[0]
    own.on_add = lambda _: own.runs.extend(
        [pb.TrainingRun(name="newer", staged=True), pb.TrainingRun(name="x")]
    )
    assert writer.upload([7], embed) == 2
    assert [(each.training_run, *each.tags) for each in own.added] == [
        (run, *embed(run, [7]).tags) for run in ("old", "newer")
    ]


def test_an_upload_reaches_the_runs_of_every_model(controllers, writer):
    own = controllers[0]
    own.runs += [pb.TrainingRun(name=name, staged=True) for name in ("newer", "wider")]
    own.runs += [pb.TrainingRun(name="wide", serving=True), pb.TrainingRun(name="retired")]
    writer.upload([7], embed)
    assert [each.training_run for each in own.added] == ["old", "wide", "newer", "wider"]


@pytest.mark.parametrize("wrong", [np.ones((1, 2)), np.ones((2, 2)), (iter([]), None), None])
def test_an_upload_without_sealed_rows_says_how_to_make_them(writer, wrong):
    with pytest.raises(TypeError, match=r"seal.Checkpoint"):
        writer.upload([7], lambda run, ids: wrong)


def test_a_run_that_is_aborted_meanwhile_fails_no_upload_but_a_refusal_does(controllers, writer):
    own = controllers[0]
    own.runs.append(pb.TrainingRun(name="newer", staged=True))

    def abort(context):
        if own.added:
            del own.runs[1:]
            context.abort(grpc.StatusCode.FAILED_PRECONDITION, "scripted")

    own.on_add = abort
    assert writer.upload([7], embed) == 1
    with pytest.raises(Refused, match="scripted"):
        writer.upload([8], embed)


def test_a_run_that_refuses_an_upload_keeps_it_from_no_other(controllers):
    own = controllers[0]
    own.runs += [pb.TrainingRun(name="broken", serving=True), pb.TrainingRun(name="newer", staged=True)]
    with Writer(own.address, unsealed=True) as writer, pytest.raises(KeyError, match="broken"):
        writer.upload([7], lambda run, ids: {"old": embed, "newer": embed}[run](run, ids))
    assert [(each.training_run, each.unsealed) for each in own.added] == [("old", True), ("newer", True)]


def test_a_writer_connects_anew_once_its_name_has_moved(controllers, monkeypatch):
    own, peers, found = controllers[0], set(), ["127.0.0.1:1"]
    own.on_add = lambda context: peers.add(context.peer())
    monkeypatch.setattr("genpin._names._look_up", lambda *_: frozenset(found))
    monkeypatch.setattr("genpin._names.LOOK_UP_SECONDS", 0.25)

    def connections():
        found.append(f"127.0.0.1:{len(found) + 1}")
        writer.upload([7], embed)
        return len(peers)

    with Writer(own.address.replace("127.0.0.1", "localhost")) as writer:
        wait_until(lambda: connections() > 2, "new connections", 30)


def test_a_writer_tries_each_address_of_a_name_by_itself(controllers, monkeypatch):
    cut_off, sound = controllers
    cut_off.on_add = lambda context: context.abort(grpc.StatusCode.UNAVAILABLE, "no etcd")
    monkeypatch.setattr("genpin._names._look_up", lambda *_: frozenset([cut_off.address, sound.address]))
    with Writer(cut_off.address.replace("127.0.0.1", "localhost"), timeout=20) as writer:
        writer.upload([7], embed)
    assert len(sound.added) == 1


def test_a_writer_tries_every_name_before_any_address(controllers):
    calls = []
    controllers[0].on_add = lambda context: calls.append(1) or context.abort(grpc.StatusCode.UNAVAILABLE, "")
    with Writer([each.address.replace("127.0.0.1", "localhost") for each in controllers]) as writer:
        writer.state()
        wait_until(lambda: all(writer._names.addresses.values()), "the look-ups")
        writer.upload([7], embed)
    assert len(calls) == 1


def test_a_large_call_is_split_and_goes_on_at_another_controller(controllers, writer):
    first, second = controllers
    first.on_add = lambda context: first.added and context.abort(grpc.StatusCode.UNAVAILABLE, "scripted")
    ids = np.arange(9000)
    writer.add_unsealed("old", ids, np.zeros((9000, 128), np.float16), {"text": [f"{n:900}" for n in ids]})
    sent = first.added + second.added
    assert (len(first.added), [item for each in sent for item in each.item_ids]) == (1, ids.tolist())
    assert [int(value.strings[0]) for each in sent for value in each.attributes[0].values] == ids.tolist()


def test_a_writer_leaves_a_controller_on_which_a_call_ran_out_of_time(controllers):
    stuck, sound = controllers
    released = threading.Event()
    stuck.on_add = lambda _: released.wait()
    with Writer([stuck.address, sound.address], timeout=5) as writer:
        try:
            with pytest.raises(Refused, match="DEADLINE_EXCEEDED"):
                writer.add("old", embed("old", [7]))
            writer.add("old", embed("old", [7]))
        finally:
            released.set()
    assert len(sound.added) == 1


@pytest.mark.xfail(strict=True, reason="B2095: a sound controller may be silent for 10 s too")
def test_a_call_with_a_short_timeout_gets_past_a_stuck_controller(controllers):
    stuck, sound = controllers
    released = threading.Event()
    stuck.on_add = lambda _: released.wait()
    with Writer([stuck.address, sound.address], timeout=5) as writer:
        try:
            writer.add("old", embed("old", [7]))
        finally:
            released.set()
    assert len(sound.added) == 1


def test_an_aborted_attempt_is_made_anew_from_the_present_position(controllers, writer):
    own = controllers[0]

    def overtake(context):
        if not own.added:
            own.added.append("another writer's")
            context.abort(grpc.StatusCode.ABORTED, "scripted")

    own.on_add = overtake
    writer.upload([7], embed)
    assert own.added[1].attempt.position == 1


def test_filling_gaps_passes_over_videos_that_no_longer_exist(controllers, writer, monkeypatch):
    monkeypatch.setattr(writer, "missing", lambda run, from_run: np.array([4, 5, 6]))
    with pytest.warns(UserWarning, match="left out 1 of the missing items, such as 5.*take_down"):
        assert writer.fill_gaps(lambda run, ids: embed(run, ids[ids != 5])) == 2
    for none in lambda run, ids: None, lambda run, ids: embed(run, ids)[:0]:
        with pytest.warns(UserWarning, match="left out 3"):
            assert writer.fill_gaps(none) == 0
    for wrong in [4, 7], [6, 4], [4, 4]:
        with pytest.raises(ValueError, match="only of ids that it is given"):
            writer.fill_gaps(lambda run, _, ids=wrong: embed(run, np.array(ids)))
    with pytest.raises(ValueError, match="the rows of the ids that it is given"):
        writer.upload([4, 5], lambda run, ids: embed(run, ids[:1]))
    assert [request.item_ids for request in controllers[0].added] == [[4, 6]]


def test_a_run_that_is_aborted_meanwhile_has_no_gap_to_fill(controllers, writer, monkeypatch):
    own = controllers[0]
    own.runs.append(pb.TrainingRun(name="newer", staged=True))
    with pytest.raises(Refused, match="UNIMPLEMENTED"):
        writer.fill_gaps(embed)

    def abort(run, from_run):
        del own.runs[1:]
        if "newer" in (run, from_run):
            raise Refused(grpc.StatusCode.FAILED_PRECONDITION, "scripted")
        return []

    monkeypatch.setattr(writer, "missing", abort)
    assert writer.fill_gaps(embed) == 0


@pytest.mark.parametrize(
    ("column", "sent"),
    [
        (np.array([12, np.nan]), {"ints": [12]}),
        ([np.float32(0.5), None], {"floats": [0.5]}),
        ([np.True_, []], {"ints": [1]}),
        ([2**64 - 1, None], {"ints": [-1], "fixed_type": True}),
        ([Decimal(2**60 + 1), None], {"ints": [2**60 + 1]}),
        (["DE", None], {"strings": ["DE"]}),
        ([np.array(["DE", None]), set()], {"strings": ["DE"], "list": True}),
        (np.array(["1970-01-02T00:00:00.5", "NaT"], "M8[ns]"), {"floats": [86_400.5]}),
        ([date(1970, 1, 2), None], {"ints": [86_400]}),
        ([timedelta(minutes=1), None], {"ints": [60]}),
    ],
)
def test_cells_are_sent_as_parquet_would_have_them(column, sent):
    assert encode_attributes({"a": column}, np.arange(2)) == {
        "a": [pb.AttributeValue(**sent), pb.AttributeValue()]
    }


@pytest.mark.parametrize(
    "attributes",
    [
        {"a": "DE"},
        {"a": [1]},
        {"a": {1, 2}},
        {"a": [b"x", b"y"]},
        {"a": [["x", 1], []]},
        pa.table({"item_id": [1, 0]}),
    ],
)
def test_attributes_that_could_reach_the_wrong_item_or_value_are_refused(attributes):
    with pytest.raises(ValueError, match="the attribute"):
        encode_attributes(attributes, np.arange(2))


def test_the_messages_of_a_long_takedown_share_their_wait(controllers, writer):
    """B3432"""
    own, together, ids = controllers[0], threading.Barrier(3, timeout=20), np.arange(1_200_000)
    own.on_take_down = lambda *_: together.wait()
    writer.take_down(ids)
    assert np.array_equal(np.sort(own.taken_down), ids)


def test_a_takedown_that_is_refused_in_part_says_so(controllers, writer):
    """B3432"""

    def refuse_the_last(request, context):
        if -1 in request.item_ids:
            context.abort(grpc.StatusCode.FAILED_PRECONDITION, "nothing was changed: the list is full")

    own = controllers[0]
    own.on_take_down = refuse_the_last
    with pytest.raises(Refused, match="the list is full") as refusal:
        writer.take_down([*range(600_000), -1])
    assert refusal.value.code == grpc.StatusCode.FAILED_PRECONDITION
    assert refusal.value.message.startswith(f"{len(own.taken_down)} of the 600001 ids were taken down")
    with pytest.raises(Refused, match=r"^FAILED_PRECONDITION: nothing was changed"):
        writer.take_down([-1])


def test_a_set_of_ids_is_taken_down(controllers, writer):
    writer.take_down({12, 34})
    assert sorted(controllers[0].taken_down) == [12, 34]


def long_texts(count):
    """Each takes a message of its own."""
    return {"text": [f"{number:2500000}" for number in range(count)]}


def test_the_messages_of_a_long_change_share_their_wait(controllers, writer):
    """B3435"""
    own, together = controllers[0], threading.Barrier(3, timeout=20)
    own.on_add = lambda _: together.wait()
    assert writer.set_attributes([7, 8, 9], long_texts(3)).position == 3
    sent = {each.item_ids[0]: int(each.attributes[0].values[0].strings[0]) for each in own.added}
    assert sent == {7: 0, 8: 1, 9: 2}


def test_a_long_change_that_repeats_an_id_keeps_its_order(controllers, writer):
    writer.set_attributes([7] * 12, long_texts(12))
    assert [int(each.attributes[0].values[0].strings[0]) for each in controllers[0].added] == list(range(12))


def test_a_long_change_ends_soon_after_a_refusal(controllers, writer):
    calls = []
    controllers[0].on_add = lambda it: calls.append(1) or it.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "full")
    with pytest.raises(Refused, match="full"):
        writer.set_attributes(range(12), long_texts(12))
    assert len(calls) <= 4


@pytest.mark.parametrize("full", [0, 1])
@pytest.mark.parametrize("call", ["take_down", "set_attributes"])
def test_a_refusal_does_not_hide_a_message_whose_outcome_is_unknown(controllers, call, full):
    """B3432, B3435"""

    def answer(request, context):
        if (request.item_ids[0] != 0) == full:
            context.abort(grpc.StatusCode.FAILED_PRECONDITION, "nothing was changed: it is full")
        context.abort(grpc.StatusCode.DEADLINE_EXCEEDED, "a replica is behind")

    own = controllers[0]
    own.on_take_down = own.on_change = answer
    arguments = [np.arange(600_000)] if call == "take_down" else [[0, 1], long_texts(2)]
    with Writer(own.address, timeout=3) as writer, pytest.raises(Refused) as refusal:
        getattr(writer, call)(*arguments)
    assert refusal.value.code == grpc.StatusCode.DEADLINE_EXCEEDED
    assert refusal.value.message.startswith("the outcome is unknown")
    assert "nothing was changed" not in refusal.value.message


def test_a_change_that_is_refused_in_part_says_so(controllers, writer):
    """B3435"""

    def refuse_the_last(request, context):
        if 5 in request.item_ids:
            context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "full")

    controllers[0].on_change = refuse_the_last
    with pytest.raises(Refused, match=r"^RESOURCE_EXHAUSTED: 5 of the 6 ids were written, .* rest: full"):
        writer.set_attributes(range(6), long_texts(6))


def test_long_writes_go_on_after_the_main_thread_has_returned(controllers):
    """B3432, B3435"""
    program = """if True:
        import sys, threading, genpin
        def write(writer):
            threading.main_thread().join()
            writer.take_down(range(600_000))
            writer.set_attributes([7, 8], {"text": ["x" * 2_500_000] * 2})
        threading.Thread(target=write, args=[genpin.Writer(sys.argv[1])]).start()
    """
    own = controllers[0]
    subprocess.run([sys.executable, "-c", program, own.address], check=True, timeout=120)
    assert (len(own.taken_down), len(own.added)) == (600_000, 2)
