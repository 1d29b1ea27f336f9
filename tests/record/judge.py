#!/usr/bin/env python3
"""Judges records that run.py has kept. Exits 1 for a broken promise, and 2 for a missed planted error."""

import argparse
import multiprocessing
import os
import re
import traceback
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import events
import numpy as np
import plant_answers
import plant_features
import plant_records
import wire
from check_answers import check_answer, check_restored, parse, queries_of
from check_arms import Draw, check_arms
from check_commands import check_commands
from check_items import DELAY, LEAD, check_means
from check_refusals import check_refusal
from history import History, flag
from threadpoolctl import threadpool_limits
from training import SLOTS
from trouble import Trouble
from wire import Message, Row
from world import World

_SCORED_AT_ONCE = 48
_UNBROKEN = LEAD, DELAY
_FULL = 90  # percent of the cores
_NEW_FIELDS = {"sources", "boosts", "return_attributes", "generation", "return_timing", "either"}
_FIELDS = {
    "filter",
    "cap",
    "exclude_bloom",
    "exclude_item_ids",
    "like_item_ids",
    "query_vectors",
    "min_per_vector",
    "min_position",
    "routing_id",
    *_NEW_FIELDS,
}
_OF_A_FEED = {"all", "partial", "by a canary", "EXPORT_DIR", "in parts by value", *_NEW_FIELDS}
_PLANTS = plant_answers.PLANTS + plant_features.PLANTS
_record: tuple[History, Trouble]  # which the workers inherit


@dataclass
class Verdict:
    found: list[tuple[str, float, str]] = field(default_factory=list)
    draws: list[Draw] = field(default_factory=list)
    tables: dict[str, Counter[str]] = field(default_factory=lambda: defaultdict(Counter))

    def add_tables(self, other: "Verdict") -> None:
        for title, counts in other.tables.items():
            self.tables[title].update(counts)

    def add_plants(self, plants: dict[str, bool]) -> None:
        for name, caught in plants.items():
            self.tables["Caught" if caught else "MISSED"][name] += 1


def _without_numbers(text: str) -> str:
    return re.sub(r"-?[0-9a-f]*[0-9][0-9a-f]*([., ]+[0-9]+)*", "N", text)[:64]


def _traits(history: History, row: Row, request: Message, response: Message) -> list[str]:
    number, export = response.generation, history.export_of.get(response.generation, {})
    traits = ["all", row.via, f"dealt {export.get('dealing')}", *export.get("flags", [])]
    traits += export.get("traits", []) + ["1,000 under a cap"] * (
        request.count == 1000 and request.cap.most > 0
    )
    traits += ["either"] * any(condition.either for condition in request.filter)
    traits += [one.name for one, _ in request.ListFields() if one.name in _FIELDS]
    traits += ["with a field of 0.8.0"] * (not _NEW_FIELDS.isdisjoint(traits))
    traits += ["partial"] * response.partial + ["several vectors"] * bool(response.vector_index)
    canary = number in history.canaries and row.received < history.canary_seen(number, "open")[1]
    traits += ["by a route"] * (request.model in history.routes) + ["by a canary"] * canary
    if row.kind == "feed" and "--mean-recall=0.9" not in traits:
        traits += [f"a feed's, {trait}" for trait in traits if trait in _OF_A_FEED]
    return traits


def _is_shed(row: Row) -> bool:
    if row.code == wire.DEADLINE:
        return not 0 < wire.Request.FromString(row.request).timeout_ms < 100
    return row.code in (wire.EXHAUSTED, wire.UNAVAILABLE) and row.reason != wire.Refusal.MIN_GENERATION


def _judge_file(path: Path) -> Verdict:
    (history, trouble), verdict, rows = _record, Verdict(), list(wire.read(path))
    answers, tally = defaultdict(list), verdict.tables["Answers"]

    def note(row: Row, request: Message, findings: dict[str, str]) -> None:
        where = f"({row.gateway}, {row.via}, tag {request.tag} in {path.name})"
        verdict.found += [(promise, row.sent, f"{text} {where}") for promise, text in findings.items()]

    shedding = {(row.gateway, int(row.sent)) for row in rows if _is_shed(row)}
    for row in rows:
        request, response = parse(history, row)
        if row.code:
            verdict.tables["Refusals"][f"{row.code} {_without_numbers(row.text)}"] += 1
            note(row, request, dict(check_refusal(history, trouble, row, request)))
            continue
        tally.update(_traits(history, row, request, response))
        ordinary = request.features["slot"].ints[0] < SLOTS
        typical = (row.gateway, int(row.sent)) not in shedding and not request.generation
        asked = request.model, request.routing_key, request.min_generation, ordinary, typical
        verdict.draws.append(
            Draw(
                row.sent,
                row.received,
                row.gateway,
                *asked,
                response.model,
                response.generation,
                response.currency.takedown_version if request.return_currency else -1,
            )
        )
        if searched := queries_of(history, row, request, response):
            answers[response.generation].append((row, request, response, searched[0]))
        else:
            note(row, request, dict(check_answer(history, trouble, row, request, response, tally)))
    for number, waiting in answers.items():
        for first in range(0, len(waiting), _SCORED_AT_ONCE):
            part = waiting[first : first + _SCORED_AT_ONCE]
            scores = np.concatenate([queries for *_, queries in part]) @ history.generation(number).vectors.T
            for row, request, response, queries in part:
                exact, scores = scores[: len(queries)], scores[len(queries) :]
                note(row, request, dict(check_answer(history, trouble, row, request, response, tally, exact)))
    plain = [row for row in rows[::40] if plant_answers.is_plain(history, row)][:10]
    feed = [row for row in rows[::40] if plant_features.is_a_feeds(history, row)][:3]
    for victims, plants in (plain, _PLANTS), (feed, plant_features.IN_A_FEED):
        verdict.add_plants(plant_answers.plant_in_answers(history, trouble, victims, plants))
    return verdict


def _count_events(history: History, tables: dict[str, Counter[str]]) -> None:
    of, roles = history.events, {"g": "gateway", "r": "replica", "c": "controller", "e": "etcd", "s": "store"}
    for roll in of["roll"]:
        verb = "bake" if flag(roll, "--bake") else "canary" if flag(roll, "--canary") else roll["verb"]
        kind = re.sub(r"-.*", " ", roll["run"]).removeprefix("run ")
        tables["Commands"][f"{kind}{verb}: {roll['outcome']}"] += 1
    for kind in (
        "promote",
        "unattended",
        "takedown",
        "add",
        "set",
        "missing",
        "route",
        "delete",
        "drained",
        "lease",
        "tidy",
        "repair",
        "lost-writes",
        "backup",
    ):
        tables["Commands"][kind] += len(of[kind])
    tables["Commands"]["TakeDown"] += sum("version" in e for e in of["takedown"])
    retreats = {s["canary"]["generation"]: s["canary"]["retreat_reason"] for s in of["status"] if s["canary"]}
    tables["Commands"].update(f"retreat: {_without_numbers(why)}" for why in retreats.values() if why)
    tables["Commands"]["added items"] += sum(len(e["rows"]) for e in of["add"] if "position" in e)
    for outcome in "ignored", "unchecked":
        tables["Commands"][f"{outcome} items"] += sum(len(e.get(outcome, [])) for e in of["add"])
    tables["Faults"].update(f"{roles[name[0]]} {e['fate']}" for e in of["fate"] for name in e["names"])
    tables["Faults"].update({kind: len(of[kind]) for kind in ("scene", "cut", "strain", "stall")})


def _print_findings(found: list[tuple[str, float, str]], trouble: Trouble, zero: float) -> None:
    alike = defaultdict(list)
    for promise, at, text in sorted(found, key=lambda one: (one[0] not in _UNBROKEN, one[1])):
        alike[promise, trouble.scene(at), _without_numbers(text.split(" (g")[0])[:36]].append((at, text))
    for (promise, scene, _), cases in alike.items():
        (first, text), (last, _) = cases[0], cases[-1]
        title = "LEAD" if promise in _UNBROKEN else f"BROKEN {promise}"
        when = f"from {first - zero:.1f} to {last - zero:.1f} s, cores {trouble.busy(first, last):.0f}% busy"
        print(f"  {title} {scene}, {len(cases)} {when}: {text[:300]}")


def judge(folder: Path) -> Verdict:
    global _record
    of, verdict = events.read(folder), Verdict()
    begin = of["begin"][0]
    history, trouble = _record = History(folder, of, World(begin["seed"], begin["catalog"])), Trouble(of)
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        for part in pool.imap(_judge_file, sorted(folder.glob("traffic-*")), chunksize=2):
            verdict.found += part.found
            verdict.draws += part.draws
            verdict.add_tables(part)
    verdict.draws.sort()
    for backup in of["restored"]:
        rows = list(wire.read(folder / backup["file"]))
        wrong = [one for row in rows for one in check_restored(history, row, verdict.tables["Answers"])]
        verdict.found += [("backups", backup["began"], f"{promise}: {text}") for promise, text in wrong]
        verdict.add_plants(plant_answers.plant_in_restored(history, rows))
    answers = verdict.tables["Answers"]
    verdict.found += [(promise, begin["began"], text) for promise, text in check_means(answers)]
    verdict.add_plants(plant_records.plant_in_means(answers))
    verdict.found += check_arms(history, verdict.draws, verdict.tables["Keys"])
    verdict.found += check_commands(history, trouble, verdict.draws)
    verdict.add_plants(plant_records.plant_in_record(history, trouble, verdict.draws))
    _count_events(history, verdict.tables)
    found = [one for one in verdict.found if one[0] != DELAY or not trouble.busy(one[1], one[1]) >= _FULL]
    verdict.tables["Faults"]["delays on full cores"] = len(verdict.found) - len(found)
    verdict.found = found
    verdict.tables["Findings"].update(promise for promise, _, _ in verdict.found)
    print(f"Seed {begin['seed']}: {len(verdict.draws):,} answers")
    _print_findings(verdict.found, trouble, begin["began"])
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+", help="one for each seed")
    options, total = parser.parse_args(), Verdict()
    with threadpool_limits(1):
        for folder in options.folders:
            total.add_tables(judge(folder / "record"))
    tables = total.tables
    for title in "Refusals", "Faults", "Commands", "Keys", "Answers":
        counts = tables[title].most_common(24 if title == "Refusals" else None)
        print(f"{title}: " + "; ".join(f"{count:,} {what}" for what, count in counts))
    plants = [f"{promise}: {name}" for promise, name, _ in _PLANTS + plant_features.IN_A_FEED]
    plants += [*plant_records.NAMES, plant_answers.OLDER_BACKUP]
    unplanted = [name for name in plants if name not in tables["Caught"] + tables["MISSED"]]
    print(f"Planted errors: {tables['Caught'].total():,} of {len(tables['Caught'])} kinds caught")
    print(
        f"  missed: {dict(tables['MISSED']) or 'none'}; with no place in these records: {unplanted or 'none'}"
    )
    leads = sum(tables["Findings"].pop(kind, 0) for kind in _UNBROKEN)
    print(f"{tables['Answers']['all']:,} answers, {tables['Refusals'].total():,} refusals, {leads:,} leads")
    print(f"Broken promises: {dict(tables['Findings']) or 'none'}")
    blind = tables["MISSED"] or not tables["Caught"]
    return 1 if tables["Findings"] else 2 if blind else 0


if __name__ == "__main__":
    try:
        raise SystemExit(main())
    except Exception:  # Python would exit 1, as for a broken promise.
        traceback.print_exc()
        raise SystemExit(2) from None
