#!/usr/bin/env python3
"""Publishes, and judges runs, on an operator host of a benchmark on separate machines. See README.md."""

import argparse
import json
import subprocess
import sys
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import feeding
import figures
import time_table
from plan import Host, Plan, new_parser, read_plan

from harness import program
from harness.checker import check
from harness.export import Export, partition_flags
from harness.feed.figures import FeedFigures
from harness.feed.workload import GENERATIONS, LINES
from harness.record import read_events, read_exchanges
from harness.timeline import Publication, Takedown, Timeline


def status(plan: Plan, _me: Host, flags: argparse.Namespace) -> None:
    command = [str(program.GENPIN), "status", *plan.cluster_flags(), *["--json"] * flags.json]
    raise SystemExit(subprocess.run(command, env=program.ENVIRONMENT, check=False).returncode)


def share(plan: Plan, _me: Host, flags: argparse.Namespace) -> None:
    _share(plan, flags, flags.requests, [])
    feeding.forget(flags.dir)


def _writes(plan: Plan, me: Host) -> bool:
    return me.name == plan.names("operator")[0]


def share_feed(plan: Plan, me: Host, flags: argparse.Namespace) -> None:
    feed = feeding.choose(flags.dir, flags.items, flags.seed, flags.lines, 60 * flags.aged, flags.generation)
    feeding.check_catalog(feed)
    if _writes(plan, me):
        _share(plan, flags, feed.requests, feed.exports[0].load_flags)
        feeding.share_uploads(plan, flags.dir, feed)
    print(*(export.directory for export in feed.exports), sep="\n")


def _share(plan: Plan, flags: argparse.Namespace, requests: Path, load_flags: list[str]) -> None:
    (flags.dir / "load_flags.txt").write_text(" ".join(load_flags) + "\n")
    plan.put("requests.jsonl", requests)
    plan.put("load_flags.txt", flags.dir / "load_flags.txt")


def write(plan: Plan, me: Host, flags: argparse.Namespace) -> None:
    if not _writes(plan, me):
        raise SystemExit("only the first operator in the list writes")
    feeding.write(plan, flags.dir, flags.until)


def build(plan: Plan, _me: Host, flags: argparse.Namespace) -> None:
    began = time.monotonic()
    parts = partition_flags(flags.partition_by)
    Export(flags.export).build_index(flags.shards, flags.index, "--store", plan.store, *parts)
    print(f"built and stored after {time.monotonic() - began:.1f} s")


def _own_timeline(flags: argparse.Namespace) -> Timeline:
    path = flags.dir / "timeline.json"
    return Timeline.read(path) if path.exists() else Timeline()


def _roll_out(plan: Plan, flags: argparse.Namespace, export: str, index: str, command: list[str]) -> None:
    """The entry is written first, so that the checker knows of a publisher that was killed."""
    timeline, path = _own_timeline(flags), flags.dir / "timeline.json"
    entry = Publication(export, index, time.time_ns(), 0, "unknown")
    timeline.publications.append(entry)
    timeline.write(path)
    command = [str(program.GENPIN), *command, *plan.cluster_flags()]
    result = subprocess.run(command, stdout=subprocess.PIPE, env=program.ENVIRONMENT, check=False)
    entry.ended_ns = time.time_ns()
    if result.returncode == 0:
        entry.outcome, entry.generation = "acknowledged", int(result.stdout)
    timeline.write(path)
    plan.put(f"timeline/{flags.me}.json", path)
    plan.put(f"timeline/{flags.me}.{entry.started_ns}.run", Path(export) / "training_run.txt")
    print(f"{entry.outcome} after {(entry.ended_ns - entry.started_ns) / 1e9:.1f} s")
    raise SystemExit(result.returncode)


def publish(plan: Plan, _me: Host, flags: argparse.Namespace) -> None:
    export, index = Export(flags.export.resolve()), flags.index.resolve()
    if feed := feeding.chosen(flags.dir):
        export = next((each for each in feed.exports if each.directory == export.directory), export)
    files = [f"--tower={export.tower}", f"--index={index}", f"--histories={export.histories}"]
    _roll_out(plan, flags, str(export.directory), str(index), ["publish", *files, *flags.more])


def rollback(plan: Plan, _me: Host, flags: argparse.Namespace) -> None:
    earlier = _own_timeline(flags).publication(flags.to)
    if earlier is None:
        raise SystemExit(f"run this on the host that published generation {flags.to}")
    _roll_out(plan, flags, earlier.export, earlier.index, ["rollback", f"--to={flags.to}"])


def take_down(plan: Plan, _me: Host, flags: argparse.Namespace) -> None:
    timeline, started_ns = _own_timeline(flags), time.time_ns()
    program.genpin("takedown", "add", *plan.cluster_flags(), *flags.ids)
    timeline.takedowns.append(Takedown("add", flags.ids, started_ns, time.time_ns()))
    timeline.write(flags.dir / "timeline.json")
    print(f"in force after {(time.time_ns() - started_ns) / 1e9:.1f} s")


def _fetch_all(plan: Plan, prefix: str, names: list[str], suffix: str, into: Path) -> dict[str, Path]:
    """Leaves out the hosts that have stored nothing."""

    def fetch(name: str) -> Path | None:
        try:
            return plan.get(f"{prefix}/{name}{suffix}", into / f"{prefix}.{name}{suffix}")
        except urllib.error.HTTPError as error:
            if error.code != 404:
                raise
            return None

    with ThreadPoolExecutor(8) as pool:
        return {name: path for name, path in zip(names, pool.map(fetch, names)) if path}


def _join_records(plan: Plan, run: str, into: Path) -> Path:
    for suffix in (".record", ".record.events", ".record.details"):
        parts = _fetch_all(plan, run, plan.names("load"), suffix, into)
        if absent := set(plan.names("load")) - set(parts):
            raise SystemExit(f"no record of {run} from {', '.join(sorted(absent))}; has the run ended?")
        with (into / suffix[1:]).open("wb") as whole:
            for part in parts.values():
                whole.write(part.read_bytes())
                part.unlink()
    return into / "record"


def _join_timelines(plan: Plan, flags: argparse.Namespace, into: Path) -> Timeline:
    timeline = _own_timeline(flags)
    others = [name for name in plan.names("operator") if name != flags.me]
    for name, path in _fetch_all(plan, "timeline", others, ".json", into).items():
        for entry in Timeline.read(path).publications:
            # Of another operator's export, only the name of its run is needed here.
            (export := into / f"{name}.{entry.started_ns}").mkdir(exist_ok=True)
            plan.get(f"timeline/{export.name}.run", export / "training_run.txt")
            timeline.publications.append(replace(entry, export=str(export)))
    feeding.add_writes(flags.dir, timeline)
    timeline.write(into / "timeline.json")
    return timeline


def report(plan: Plan, me: Host, flags: argparse.Namespace) -> None:
    if feeding.chosen(flags.dir) and not _writes(plan, me):
        feeding.fetch_writes(plan, flags.dir)
    into = flags.dir / "runs" / flags.name
    into.mkdir(parents=True, exist_ok=True)
    record, timeline = _join_records(plan, flags.name, into), _join_timelines(plan, flags, into)
    events = read_events(record)
    meters = {}
    for name, path in _fetch_all(plan, flags.name, list(plan.hosts), ".json", into).items():
        meters[name] = json.loads(path.read_text())
        path.unlink()
    (into / "meters.json").write_text(json.dumps(meters))
    result: dict[str, Any] = figures.latency(events)
    result["rate"] = round(len(events) / len(meters[plan.names("load")[0]]["cpu"]["machine"]))
    result["roles"] = figures.cost(plan, meters, result["rate"])
    result["counters"] = figures.counters(meters)
    result["steps"] = figures.steps(meters)
    result["mean_request_ms"] = figures.journey(meters, "timed")
    result["slowest_1_percent_ms"] = figures.journey(meters, "tail")
    result["time"] = time_table.by_role(plan, meters, result["rate"])
    result["rollouts"] = time_table.rollouts(plan, meters, timeline)
    result["generator_max_lag_ms"] = max(
        meters[n]["load"]["generator_max_lag_ms"] for n in plan.names("load")
    )
    if feed := feeding.chosen(flags.dir):
        own_figures = FeedFigures.of(record, feed.plan, timeline)
        failures = feeding.last_failures(flags.dir)
        result["feed"] = {"figures": str(own_figures), "failed_writes": failures}
        result["sustained"] &= own_figures.met and not failures
    result["unmeasured_hosts"] = len(plan.hosts) - len(meters)
    print(json.dumps({name: value for name, value in result.items() if name != "seconds"}), flush=True)
    if flags.no_check:
        (into / "report.json").write_text(json.dumps(result))
        return

    # An export stays on the host that published it, so each operator judges its own generations' answers.
    own = _own_timeline(flags)
    elsewhere = {entry.generation for entry in timeline.publications if entry not in own.publications}
    sample = [one for one in read_exchanges(record) if one.response.generation not in elsewhere]
    verdict = check(sample, events, timeline, flags.shards, forks=True)
    (into / "report.json").write_text(json.dumps(result | {"verdict": verdict.to_json()}))
    print(verdict)
    sys.exit(0 if verdict.passed else 1)


def main() -> None:
    parser = new_parser(__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("status", help="run genpin status")
    command.add_argument("--json", action="store_true")
    command.set_defaults(act=status)
    command = commands.add_parser("share", help="give the load hosts their requests")
    command.add_argument("requests", type=Path)
    command.set_defaults(act=share)
    command = commands.add_parser("feed", help="make the feed workload, share it, and print its two exports")
    command.add_argument("--items", type=int, required=True)
    command.add_argument("--seed", type=int, required=True)
    command.add_argument("--lines", type=int, default=LINES, help="of the file of requests")
    command.add_argument(
        "--aged", type=int, default=0, metavar="MINUTES", help="of writes that `write` begins with"
    )
    command.add_argument("--generation", type=int, choices=GENERATIONS, help="make only this one's export")
    command.set_defaults(act=share_feed)
    command = commands.add_parser("write", help="make the feed's writes, from where they last stopped")
    command.add_argument("--until", type=float, required=True, help="in Unix time")
    command.set_defaults(act=write)
    command = commands.add_parser("build", help="build an index, and write it to the store")
    command.add_argument("export", type=Path)
    command.add_argument("index", type=Path)
    command.add_argument("--shards", type=int, default=64)
    command.add_argument("--partition-by", default="", help="if the program can; `language` for a feed")
    command.set_defaults(act=build)
    command = commands.add_parser("publish", help="publish, and note it in the timeline")
    command.add_argument("export", type=Path)
    command.add_argument("index", type=Path)
    command.add_argument("more", nargs=argparse.REMAINDER, help="further flags for genpin publish")
    command.set_defaults(act=publish)
    command = commands.add_parser("rollback", help="roll back, and note it in the timeline")
    command.add_argument("--to", type=int, required=True)
    command.set_defaults(act=rollback)
    command = commands.add_parser("takedown", help="take items down, and note it in this host's timeline")
    command.add_argument("ids", type=int, nargs="+")
    command.set_defaults(act=take_down)
    command = commands.add_parser("report", help="gather a run's figures, and check its record")
    command.add_argument("name", help="of the run")
    command.add_argument("--shards", type=int, default=64)
    command.add_argument("--no-check", action="store_true", help="give only the figures")
    command.set_defaults(act=report)
    flags = parser.parse_args()
    flags.act(*read_plan(flags), flags)


if __name__ == "__main__":
    main()
