"""Plays one seed: operators, writers and clients work while faults come and go. run.py starts it."""

import argparse
import json
import math
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import faults
from backups import Backups
from events import Journal, now
from experiments import Experiments
from lab import GATEWAYS, Lab
from machine import watch_machine
from rollouts import PATIENCE
from takedowns import Takedowns
from tasks import spawn, until
from world import BY_COMMAND, BY_SERVICE, World
from writers import Writers

from upgrade import upgrade

_RATE_OF_A_RECORDER = 500
_NOT_IN_AN_UPGRADE = "etcd_is_lost", "needless_recover", "needless_repair", "drain"


def is_whole(lab: Lab) -> bool:
    for model in "default", "wide":
        status = lab.status(model)
        nodes = [node for node in status.get("nodes", []) if node["live"]]
        if not set(lab.running("gr")) <= {node["name"] for node in nodes}:
            return False
        serving = [
            held for node in nodes for held in node["generations"] if held["generation"] == status["serving"]
        ]
        if len({shard for held in serving for shard in held["ready_shards"]}) < max(1, status["shards"]):
            return False
    return all(map(lab.ready, GATEWAYS))


def await_healing(lab: Lab) -> None:
    for name, process in list(lab.processes.items()):
        if process.poll() is not None:
            assert name[0] in "grc", f"{name} has died"
            lab.journal.broken("no-crash", f"{name} exited with {process.returncode}")
            lab.start(name)
    with lab.journal.span("healing"):
        if not until(lambda: is_whole(lab), 100, 1):
            lab.journal.broken(
                "heals", f"not whole 100 s after the faults: {lab.last['default']['problems']}"
            )


def save_disks(lab: Lab) -> None:
    with lab.journal.span("scene", name="saving disks"):
        lab.save_disks()


def play_faults(lab: Lab, rng: random.Random, names: list[str], seconds: float) -> None:
    player, end, saved = faults.Faults(lab, rng), now() + seconds, now()

    def play(name: str, delay: float, span: float) -> None:
        time.sleep(delay)
        getattr(player, name)(span)

    while now() < end:
        chosen = rng.sample(names, min(len(names), rng.choice([1, 2, 2, 3, 3])))
        lab.journal.say("+".join(chosen))
        with lab.journal.span("scene", name="+".join(chosen)):
            for job in [
                spawn(
                    play,
                    name,
                    rng.uniform(0, 2),
                    rng.choice([1, 1, 3, 3, 3, 7, 7, 7, 7, 7, 12, 12, 12, 20, 20, 50]),
                )
                for name in chosen
            ]:
                job.join()
        lab.journal.say("over")
        await_healing(lab)
        time.sleep(rng.choice([0, 1, 4, 8, 14]))
        if now() - saved > 90:
            save_disks(lab)
            saved = now()


def main(folder: Path, options: argparse.Namespace) -> None:
    seed, journal = options.seed, Journal(folder / "record")
    journal.note("begin", seed=seed, catalog=options.catalog, feed=options.feed, wall=time.time())
    lab = Lab(
        folder, Path(options.genpin), journal, copies=[2, 3, 2, 3, 1][seed % 5], cores=[2, 2, 9][seed % 3]
    )
    lab.row_width = [16, 16, 2, 16][seed % 4]
    lab.hosts = ["one", "zone", "one", "own"][seed // 2 % 4]
    lab.memory = dict(zip("rg", options.memory or []))
    if options.upgrade_from:
        lab.earlier = Path(options.upgrade_from)
        lab.disk("earlier").touch()  # Clients keep to what that release has, for as long as this is there.
    lab.bring_up()
    spawn(watch_machine, journal)
    world = World(seed, options.catalog)
    writers, takedowns = Writers(lab, world), Takedowns(lab, world)
    experiments = Experiments(lab, world, writers)
    with ThreadPoolExecutor() as pool:
        operators = list(pool.map(experiments.launch, ["default", "wide"]))
        list(pool.map(experiments.route, ["split", "feed"], [{"default": 70, "wide": 30}] * 2))

    count = math.ceil(options.rate / _RATE_OF_A_RECORDER)
    command = [
        sys.executable,
        str(Path(__file__).with_name("recorder.py")),
        str(folder),
        str(options.rate / count),
    ]
    # With no call open, gRPC else looks at a new connection only every 5 s, and gives it up before that.
    environment = os.environ | {"GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS": "50"}
    hosts = [lab.ip[name] for name in GATEWAYS]
    recorders = [subprocess.Popen([*command, str(n), *hosts], env=environment) for n in range(count)]
    jobs = [spawn(writers.upload, options.seconds) for _ in range(2)]
    jobs += [spawn(writers.change, group) for group in range(len(world.change_groups))]
    jobs += [spawn(takedowns.churn, group) for group in BY_COMMAND]
    jobs += [spawn(takedowns.moderate, list(BY_SERVICE[first::3])) for first in range(3)]
    jobs += [spawn(experiments.work), *(spawn(operator.work) for operator in operators)]
    jobs += [spawn(takedowns.leases), spawn(takedowns.replacements), *(spawn(one.tidy) for one in operators)]
    backups = Backups(lab, world)
    jobs += [spawn(backups.work)]
    jobs += [spawn(upgrade, lab, options.seconds / 5)] if lab.earlier else []
    time.sleep(4)
    save_disks(lab)
    names = [name for name in faults.NAMES if not (options.upgrade_from and name in _NOT_IN_AN_UPGRADE)]
    play_faults(lab, random.Random(seed), options.faults or names, options.seconds)

    lab.ending.set()
    if not until(lambda: not any(job.is_alive() for job in jobs), PATIENCE):
        journal.broken("heals", f"commands do not end: {[job.name for job in jobs if job.is_alive()]}")
    takedowns.note_list()
    time.sleep(2)
    for recorder in recorders:
        recorder.terminate()
    assert not any(recorder.wait(30) for recorder in recorders), "a recorder failed"
    await_healing(lab)
    for operator in operators:
        operator.retired.set()
    backups.restore()


if __name__ == "__main__":
    main(Path(sys.argv[1]), argparse.Namespace(**json.loads(sys.argv[2])))
    os._exit(0)  # The nodes end with the namespace.
