#!/usr/bin/env python3
"""Plays one host's part in a benchmark on separate machines. Run it on every host. See README.md."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from meter import measure
from plan import Host, Plan, new_parser, read_plan
from servers import Server, command_of, make_buckets, replacements_in, servers_of

WARMUP_S = 8


def start(plan: Plan, me: Host, flags: argparse.Namespace) -> None:
    for server in servers_of(me, flags.dir):
        server.start(command_of(server, plan, me, flags))
    if "store" in me.roles:
        make_buckets(plan)


def stop(_plan: Plan, me: Host, flags: argparse.Namespace) -> None:
    for server in servers_of(me, flags.dir) + replacements_in(me, flags.dir):
        server.stop(signal.SIGKILL if flags.kill else signal.SIGTERM)


def churn(plan: Plan, me: Host, flags: argparse.Namespace) -> None:
    replicas = [server for server in servers_of(me, flags.dir) if server.role == "replica"]
    replicas += replacements_in(me, flags.dir)
    end = time.monotonic() + flags.seconds
    time.sleep(random.uniform(0, flags.every))
    while replicas and time.monotonic() < end:
        old = random.choice([pid for server in replicas if (pid := server.pid())])
        replicas.append(Server("replica", flags.dir.resolve(), len(replicas)))
        replicas[-1].start(command_of(replicas[-1], plan, me, flags))
        os.kill(old, random.choice([signal.SIGTERM, signal.SIGKILL]))
        time.sleep(flags.every)


def fetch(plan: Plan, me: Host, flags: argparse.Namespace) -> None:
    if "load" in me.roles:
        for name in ("requests.jsonl", "load_flags.txt"):
            plan.get(name, flags.dir / name)


def _start_load(plan: Plan, me: Host, flags: argparse.Namespace) -> subprocess.Popen[bytes]:
    requests = flags.dir / "requests.jsonl"
    generators = plan.names("load")
    gateways = plan.gateways()
    rate = flags.rate // len(generators)
    if flags.subsets:
        own = gateways[generators.index(me.name) :: len(generators)]
        gateways, rate = own, flags.rate * len(own) // len(gateways)
    command = ["genpin", "load", "--json", f"--gateway={','.join(gateways)}", f"--requests={requests}"]
    command += [f"--rate={rate}", f"--sample={flags.sample // len(generators)}"]
    command += [f"--seconds={flags.seconds}", f"--warmup={WARMUP_S}", f"--record={flags.dir}/record"]
    command += [f"--timeout-ms={flags.timeout_ms}", f"--start-at={flags.at}", *plan.tls_flags("client")]
    command += (flags.dir / "load_flags.txt").read_text().split()
    return subprocess.Popen(command + ["--unary"] * flags.unary, stdout=subprocess.PIPE)


def run(plan: Plan, me: Host, flags: argparse.Namespace) -> None:
    load = _start_load(plan, me, flags) if "load" in me.roles else None
    thief = None
    if flags.steal and {"gateway", "replica"} & set(me.roles):
        lasts = flags.at + flags.seconds - time.time()
        thief = subprocess.Popen(
            [sys.executable, Path(__file__).with_name("thief.py"), str(flags.steal), str(lasts)]
        )
    result = measure(plan, servers_of(me, flags.dir), flags.at, flags.seconds)
    if thief and thief.wait():
        raise SystemExit("no time could be stolen; --steal needs root")
    if load:
        result["load"] = json.loads(load.communicate()[0])
        for name in ("record", "record.events", "record.details"):
            plan.put(f"{flags.name}/{me.name}.{name}", flags.dir / name)
    # Hosts end up to a few seconds apart, and one that reports at once would disturb the others' last second.
    time.sleep(1)
    (flags.dir / "meter.json").write_text(json.dumps(result))
    plan.put(f"{flags.name}/{me.name}.json", flags.dir / "meter.json")


def main() -> None:
    parser = new_parser(__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("start", help="start those of this host's servers that are not running")
    command.add_argument("--shards", type=int, default=64)
    command.add_argument("--replicas", type=int, default=3)
    command.add_argument("--row-width", type=int)
    command.add_argument("--store-readers", type=int)
    command.add_argument("--apart", action="store_true", help="each node poses as a machine of one core")
    command.set_defaults(act=start)
    command = commands.add_parser("churn", help="replace this host's replicas one by one, with empty disks")
    command.add_argument("--every", type=float, required=True, help="seconds")
    command.add_argument("--seconds", type=int, required=True)
    command.add_argument("--apart", action="store_true", help="as for start")
    command.set_defaults(act=churn)
    command = commands.add_parser("stop", help="stop this host's servers")
    command.add_argument("--kill", action="store_true", help="with SIGKILL")
    command.set_defaults(act=stop)
    command = commands.add_parser("fetch", help="get the requests that the operator has shared")
    command.set_defaults(act=fetch)
    command = commands.add_parser("run", help="send this host's share of the load, and measure its CPU")
    command.add_argument("name", help="of the run")
    command.add_argument("--at", type=float, required=True, help="when to begin, in Unix time")
    command.add_argument("--seconds", type=int, required=True)
    command.add_argument("--rate", type=int, required=True, help="of all load hosts together")
    command.add_argument("--sample", type=int, default=10_000, help="responses to keep for the checker")
    command.add_argument("--timeout-ms", type=int, default=1000)
    command.add_argument("--subsets", action="store_true", help="each load host calls gateways of its own")
    command.add_argument("--steal", type=int, metavar="PERCENT", help="of gateways' and replicas' cores")
    command.add_argument("--unary", action="store_true")
    command.set_defaults(act=run)
    flags = parser.parse_args()
    flags.act(*read_plan(flags), flags)


if __name__ == "__main__":
    main()
