"""The feed workload is what it is defined to be, and the checker judges its answers. No cluster runs here."""

import base64
import itertools
import json
import time
from collections import Counter
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from pyarrow import parquet

from genpin import SeenFilter
from harness import attribute_workload, program
from harness.checker import check
from harness.feed.figures import FeedFigures
from harness.feed.shares import measure_shares
from harness.feed.workload import Feed
from harness.feed.writers import Writers
from harness.forks import in_new_process
from harness.record import DETAILS, EVENT, Exchange, Request, Response, events_of
from harness.reference import Tower
from harness.timeline import Addition, Publication, Timeline

S = 10**9


@pytest.fixture(scope="module")
def feed(tmp_path_factory):
    """The smallest catalog of which a user may have seen 50,000."""
    return Feed(tmp_path_factory.mktemp("feed"), 120_000, seed=5, lines=1000)


def test_the_measured_shares_are_the_defined_ones(feed):
    assert [str(share) for share in measure_shares(feed) if not share.holds] == []


class Server:
    """Takes ten minutes' writes in place of a cluster, and answers one item at a time."""

    def __init__(self, feed, directory):
        export = feed.exports[0]
        self.tower, self.run = Tower(export.tower), export.training_run
        self.ids, self.vectors = np.load(export.ids), np.load(export.vectors)
        names = ["item_id", "creator", "language", "withheld_in", "age_rating", "uploaded"]
        table = parquet.read_table(export.attributes, columns=names)
        self.items = {item["item_id"]: item for item in table.to_pylist()}
        self.changed, self.down, self.position = {}, set(), 0
        np.save(directory / "item_shards.npy", np.zeros(len(self.ids), np.uint16))
        (directory / "index.json").write_text(json.dumps({"training_run": self.run, "shards": [{}]}))
        published = Publication(str(export.directory), str(directory), 0, 1, "acknowledged", 1)
        self.timeline, self.feed = Timeline([published]), replace(feed, aged_s=600)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(program, "genpin", lambda *args: self.down.update(np.loadtxt(args[-1], np.int64)))
            with Writers(self.feed, self, [], self.timeline, directory).running():
                pass
        self.requests = list(map(json.loads, self.feed.requests.read_text().splitlines()))

    def state(self):
        self.position += 1
        return SimpleNamespace(position=self.position, live_runs=[self.run])

    def add_unsealed(self, _run, ids, vectors, attributes):
        self.ids, self.vectors = np.concatenate([self.ids, ids]), np.concatenate([self.vectors, vectors])
        self.items |= {item["item_id"]: item for item in attributes.to_pylist()}
        return self.state()

    def set_attributes(self, ids, attributes):
        ((name, values),) = attributes.items()
        self.changed |= {(item, name): value for item, value in zip(ids, values)}
        return self.state()

    def passes(self, item, condition, forgets):
        name = condition["attribute"]
        value = self.items[item][name]
        value = value if forgets == "changes" else self.changed.get((item, name), value)
        members = set(value) if isinstance(value, list) else {value} - {None}
        if name == forgets or not members:
            return name == forgets or condition.get("allow_missing", False)
        if "min" in condition or "max" in condition:
            return condition.get("min", -np.inf) <= value <= condition.get("max", np.inf)
        if "any_of" in condition:
            return value in condition["any_of"]
        return members.isdisjoint(condition.get("none_of") or condition["none_of_ints"])

    def answer(self, request, forgets):
        parsed = Request.from_json(request)
        liked = [np.flatnonzero(self.ids == item)[0] for item in parsed.liked]
        scores = self.vectors @ (self.vectors[liked] if liked else self.tower.embed(parsed)[None]).T
        barred = set() if forgets == "seen" else set(parsed.excluded.tolist())
        barred |= set() if forgets == "takedowns" else self.down
        bitset = forgets != "seen" and base64.b64decode(request.get("exclude_bloom", ""))
        seen = SeenFilter.from_bytes(bitset) if bitset else ()
        taken, rows = Counter(), []
        for place, row in enumerate(np.argsort(-scores.max(1))):
            item = int(self.ids[row])
            lost = (forgets == "uploads" and row >= self.feed.items) or (
                forgets == "a tenth" and place % 10 == 0
            )
            if (
                lost
                or item in barred
                or not all(self.passes(item, one, forgets) for one in request["filter"])
            ):
                continue
            if item not in seen and (forgets == "cap" or taken[self.items[item]["creator"]] < 3):
                taken[self.items[item]["creator"]] += 1
                rows.append(row)
            if len(rows) == parsed.count:
                break
        response = {"generation": 1, "item_ids": self.ids[rows], "scores": scores[rows].max(1)}
        response |= {
            "vector_index": scores[rows].argmax(1).tolist() if liked else [],
            "position": self.position,
        }
        return parsed, Response.from_json(response | {"applied_fields": parsed.to_confirm})

    def exchanges(self, kind, forgets=None):
        plan, now = self.feed.plan, time.time_ns()
        typical = (plan["kind"] == kind) & (plan["seen"] > 700) & (plan["seen"] < 3000)
        lines = np.flatnonzero(
            (plan["seen"] > 10_000) & (plan["kind"] == "main") if kind == "Bloom" else typical
        )
        return [Exchange(line, now, now, *self.answer(self.requests[line], forgets)) for line in lines[-4:]]

    def judge(self, kind, forgets=None):
        exchanges = self.exchanges(kind, forgets)
        return check(exchanges, events_of(exchanges), self.timeline, 1)


@pytest.fixture(scope="module")
def server(feed, tmp_path_factory):
    return Server(feed, tmp_path_factory.mktemp("server"))


@pytest.mark.parametrize("kind", ["main", "fresh", "liked", "Bloom"])
def test_right_answers_pass(server, kind):
    assert server.judge(kind).require_pass().recalls == [1] * 4


@pytest.mark.parametrize(
    ("kind", "forgets", "promise"),
    [
        *(
            ("main", each, "eligibility")
            for each in ("language", "withheld_in", "age_rating", "creator", "cap")
        ),
        *(("main", each, "eligibility") for each in ("seen", "changes", "takedowns")),
        ("fresh", "uploaded", "eligibility"),
        ("Bloom", "seen", "eligibility"),
        ("liked", "takedowns", "eligibility"),
        ("main", "uploads", "recall"),
        ("fresh", "uploads", "length"),
        ("main", "a tenth", "recall"),
        ("liked", "a tenth", "recall"),
    ],
)
def test_planted_errors_fail(server, kind, forgets, promise):
    assert set(server.judge(kind, forgets).broken) == {promise}


def test_forks_give_the_same_verdict(server):
    exchanges = (
        server.exchanges("main") + server.exchanges("liked", "a tenth") + server.exchanges("main", "cap")
    )
    given = exchanges, events_of(exchanges), server.timeline, 1
    assert in_new_process(check, *given, True) == check(*given)


def test_the_newest_videos_stay_as_many_while_uploads_gather(server):
    uploaded = np.array([item["uploaded"] for item in server.items.values()])
    bounds = [request["filter"][3]["min"] for request in server.requests if request["count"] == 200]
    shares = [np.count_nonzero(uploaded >= bound) / server.feed.items for bound in bounds]
    assert 0.0099 < min(shares) < max(shares) < 0.0205


def figures_of(feed, tmp_path, change):
    """A minute of 100 answers a second, of which each has all uploads that were due 2 s before."""
    export, events, details = feed.exports[0], np.zeros(6000, EVENT), np.zeros(6000, DETAILS)
    timeline = Timeline([Publication(str(export.directory), "", 0, 1, "acknowledged", 1)])
    timeline.additions = [Addition(export.training_run, "", [n], n * S, n) for n in range(1, 60)]
    events["sent_ns"] = events["received_ns"] = np.arange(6000) * S // 100
    events["generation"], details["request"] = 1, np.arange(6000) % feed.lines
    details["position"] = (events["sent_ns"] // S - 2).clip(0)
    change(events, details)
    events.tofile(tmp_path / "record.events")
    details.tofile(tmp_path / "record.details")
    return FeedFigures.of(tmp_path / "record", feed.plan, timeline)


def test_an_upload_is_served_once_no_answer_lacks_it(feed, tmp_path):
    figures = figures_of(feed, tmp_path, lambda *_: None)
    assert figures.met and figures.delays_s.tolist() == [2] * 49

    def one_is_behind(_, details):
        details["position"][3050] = 19

    figures = figures_of(feed, tmp_path, one_is_behind)
    assert not figures.met and figures.delays_s[18:20] == pytest.approx([2, 10.51])

    def none_after_40(_, details):
        details["position"] = details["position"].clip(0, 40)

    assert figures_of(feed, tmp_path, none_after_40).delays_s[39:41].tolist() == [2, np.inf]


def test_one_kind_may_not_bear_the_refusals(feed, tmp_path):
    def refuse_one_liked(events, _):
        events["code"][np.flatnonzero(feed.plan["kind"] == "liked")[0]] = 8

    figures = figures_of(feed, tmp_path, refuse_one_liked)
    assert not figures.met and (figures.refused["liked"], figures.refused["main"]) == (1 / 300, 0)


def test_attributes_that_are_drawn_in_pieces_follow_the_same_topics(feed, monkeypatch):
    monkeypatch.setattr(attribute_workload, "_PIECE", 50_000)
    ids = feed.catalog.all_ids()
    pieces = list(attribute_workload.draw_attributes(ids, feed.catalog.topics(), feed.seed, 1))
    assert np.array_equal(np.sort(np.concatenate([piece["item_id"] for piece in pieces])), ids)

    def commonest(piece, name, topic):
        return Counter(piece[name].filter(piece["topic"].to_numpy() == topic).to_pylist()).most_common(1)[0][
            0
        ]

    assert len(pieces) == 3
    for name, topic in itertools.product(("language", "age_rating", "creator"), range(3)):
        assert len({commonest(piece, name, topic) for piece in pieces}) == 1
