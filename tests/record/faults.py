"""The faults. Each public method is one, lasts about `span` seconds, and undoes itself."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from events import now
from lab import CONTROLLERS, ETCD, GATEWAYS, GRPC_PORT, STORE, Lab
from network import OPERATOR
from tasks import until

_KEEPING_DISKS = ("kill", "term", "pause", "stutter")
_ALL_FATES = (*_KEEPING_DISKS, "old", "old", "empty", "empty", "flap", "moved", "cloned")


def _descendants(pid: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            children += map(int, (thread / "children").read_text().split())
    return children + [lower for child in children for lower in _descendants(child)]


class Faults:
    def __init__(self, lab: Lab, rng: random.Random) -> None:
        self._lab, self._rng, self._journal = lab, rng, lab.journal

    def _some(self, names: list[str], most: int = 99) -> list[str]:
        return self._rng.sample(names, self._rng.randint(1, min(len(names), most))) if names else []

    def _replicas(self) -> list[str]:
        return self._some(self._lab.running("r"))

    def _leader(self) -> list[str]:
        return [self._lab.last["default"]["controller"] or "c0"]

    def _row(self) -> list[str]:
        """One replica of each set that has others."""
        sets: dict[tuple[int, ...], list[str]] = {}
        for node in self._lab.last["default"]["nodes"]:
            if node["live"] and node["shards"] and node["name"] in self._lab.processes:
                sets.setdefault(tuple(node["shards"]), []).append(node["name"])
        return [self._rng.choice(members) for members in sets.values() if len(members) > 1]

    def _outage(self, wanted: list[str], span: float, fates: tuple[str, ...] = _ALL_FATES) -> None:
        lab, rng = self._lab, self._rng
        names, fate = lab.claim(wanted), rng.choice(fates)
        self._journal.say("   ", fate, names, span)
        self._journal.note("fate", fate=fate, names=names)
        if fate in ("pause", "stutter"):
            for seconds in (
                [span] if fate == "pause" else [rng.uniform(0.05, 1.5) for _ in range(int(span / 1.5) + 1)]
            ):
                lab.pause(*names)
                time.sleep(seconds)
                lab.resume(*names)
                time.sleep(rng.uniform(0.1, 1))
        elif fate == "flap":
            for _ in range(3):
                lab.stop(*names)
                lab.start(*names)
                time.sleep(rng.uniform(0.1, span / 3))
        else:
            lab.stop(*names, how=signal.SIGTERM if fate == "term" else signal.SIGKILL)
            time.sleep(rng.choice([0, span, span]))
            for name in names:
                disks = {
                    "old": f"{name}.old",
                    "empty": None,
                    "cloned": rng.choice(lab.running(name[0]) or [""]),
                }
                if fate in disks:
                    lab.replace_disk(name, disks[fate])
                elif fate == "moved" and name[0] == "r":
                    lab.network.move(name)
            lab.start(*names)
        lab.release(names)

    def _partition(self, one: list[str], other: list[str], span: float) -> None:
        one, other = self._rng.sample([one, other], 2)
        both, how = self._rng.random() < 0.5, self._rng.choice(["drop", "drop", "drop", "reset", "lossy"])
        self._journal.say("   ", how, one, "<->" if both else "->", other, span)
        cuts = [(a, b, how) for a in one for b in other if a != b]
        with self._lab.network.cut(cuts + [(b, a, how) for a, b, _ in cuts if both]):
            time.sleep(span)

    def a_row(self, span: float) -> None:
        self._outage(self._some(self._row()), span)

    def replicas(self, span: float) -> None:
        self._outage(self._replicas(), span)

    def gateways(self, span: float) -> None:
        self._outage(self._some(GATEWAYS, 2), span)

    def controllers(self, span: float) -> None:
        self._outage(
            self._rng.choice([self._leader(), self._some(CONTROLLERS)]), span, (*_KEEPING_DISKS, "flap")
        )

    def etcd_members(self, span: float) -> None:
        self._outage(self._some(ETCD), span, _KEEPING_DISKS)

    def store(self, span: float) -> None:
        self._outage([STORE], min(span, 10), ("pause", "pause", "pause", "stutter", "stutter", "term"))
        self._lab.await_store()

    def zone(self, span: float) -> None:
        zone = self._rng.randrange(3)
        self._outage(
            [name for name in self._lab.running("grce") if int(name[1:]) % 3 == zone], span, _KEEPING_DISKS
        )

    def power(self, span: float) -> None:
        self._outage(self._lab.running("grce"), min(span, 3), ("kill",))

    def return_in_the_dark(self, span: float) -> None:
        """Nodes come back, perhaps with old disks, and cannot reach what would bring them up to date."""
        names = self._rng.choice([self._some(GATEWAYS, 2), self._replicas(), GATEWAYS[:1] + self._row()])
        hidden = self._rng.choice([ETCD, [STORE], [*ETCD, STORE]])
        self._journal.say("    hiding", hidden, "from", names, span)
        with self._lab.network.cut([(a, b, "drop") for a in names for b in hidden]):
            self._outage(names, 1, ("old", "old", "kill", "empty"))
            time.sleep(span)

    def towers(self, span: float) -> None:
        names = self._lab.claim([self._rng.choice(GATEWAYS)])
        how, end = self._rng.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP]), now() + span
        self._journal.say("   ", how.name, "towers of", names, span)
        with self._journal.span("strain", names=names, kills=how != signal.SIGSTOP):
            while names and now() < end:
                children = _descendants(self._lab.processes[names[0]].pid)
                chosen = [child for child in children if self._rng.random() < 0.5]
                for sent in how, signal.SIGCONT:
                    for child in chosen:
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(child, sent)
                    time.sleep(self._rng.uniform(0.2, 1))
        self._lab.release(names)

    def etcd_is_lost(self, span: float) -> None:
        lab, names = self._lab, self._lab.claim(ETCD)
        if names == ETCD:
            old = self._rng.random() < 0.5 and lab.disk("e0.old").exists()
            self._journal.say("    etcd returns", "old" if old else "empty")
            self._journal.note("fate", fate="old" if old else "empty", names=ETCD)
            with self._journal.span("etcd lost"):
                lab.stop(*ETCD)
                for name in ETCD:
                    lab.replace_disk(name, f"{name}.old" if old else None)
                    if not old:  # The runbook forbids a snapshot of an earlier etcd.
                        lab.replace_disk(f"{name}.old", None)
                lab.start(*ETCD)
                time.sleep(min(span, 8))
                recover = "recover", "--same-cluster"
                if not old and not until(lambda: lab.admin(*recover, limit=30).returncode == 0, 90, 1):
                    self._journal.broken("heals", "`recover` fails")
        lab.release(names)

    def gateway_from_row(self, span: float) -> None:
        self._partition(self._some(GATEWAYS), self._row(), span)

    def gateway_from_replicas(self, span: float) -> None:
        self._partition(self._some(GATEWAYS), self._replicas(), span)

    def gateway_from_etcd(self, span: float) -> None:
        self._partition(self._some(GATEWAYS, 2), self._rng.choice([ETCD, ETCD, self._some(ETCD)]), span)

    def gateway_from_store(self, span: float) -> None:
        self._partition(self._some(GATEWAYS, 2), [STORE], span)

    def replicas_from_control(self, span: float) -> None:
        others = [ETCD, [STORE], [*ETCD, STORE], [*self._lab.running("r"), STORE], CONTROLLERS]
        self._partition(self._replicas(), self._rng.choice(others), span)

    def leader_cut(self, span: float) -> None:
        self._partition(
            self._leader(), self._rng.choice([ETCD, [STORE], self._lab.running("gr"), GATEWAYS]), span
        )

    def etcd_splits(self, span: float) -> None:
        self._partition(self._some(ETCD, 1), ETCD, span)

    def island(self, span: float) -> None:
        inside = self._some(GATEWAYS, 2) + self._row() + self._some(ETCD + CONTROLLERS, 2)
        self._partition(
            inside, [name for name in list(self._lab.ip) if name not in [*inside, OPERATOR]], span
        )

    def operator_cut(self, span: float) -> None:
        self._partition([OPERATOR], self._rng.choice([ETCD, [STORE], self._some(ETCD + CONTROLLERS)]), span)

    def overload(self, span: float) -> None:
        gateways = ",".join(f"{self._lab.ip[name]}:{GRPC_PORT}" for name in self._some(GATEWAYS))
        flags = [f"--gateway={gateways}", f"--requests={self._lab.disk('histories.jsonl')}", "--rate=30000"]
        with self._journal.span("strain", names=GATEWAYS):
            subprocess.run(
                [self._lab.program, "load", *flags, f"--seconds={min(span, 4)}"], capture_output=True
            )

    def damaged_disks(self, span: float) -> None:
        """Spoils any file of a node's, its part of the item log included."""
        names, end = self._some(self._lab.running("gr")), now() + span
        self._journal.say("    damage on", names, span)
        self._journal.note("fate", fate="damaged", names=names)
        while now() < end:
            with contextlib.suppress(OSError, IndexError):
                files = [
                    file for file in self._lab.disk(self._rng.choice(names)).glob("*/**/*") if file.is_file()
                ]
                file, how = self._rng.choice(files), self._rng.choice(["flip", "cut", "delete"])
                with file.open("r+b") as opened:
                    opened.seek(self._rng.randrange(file.stat().st_size or 1))
                    if how == "flip":
                        opened.write(b"\x7f" * 4)
                    elif how == "cut":
                        opened.truncate()
                    else:
                        file.unlink()
            time.sleep(0.2)

    def join(self, span: float) -> None:
        if len(self._lab.running("r")) < 8:
            first = sum(name[0] == "r" for name in list(self._lab.ip))
            self._lab.start(*(f"r{first + number}" for number in range(self._rng.randint(1, 2))))
        time.sleep(span)

    def drain(self, span: float) -> None:
        lab = self._lab
        names = lab.claim(self._some(lab.running("r"), 2)[: max(0, len(lab.running("r")) - lab.copies - 2)])
        if not names:
            return
        done = lab.admin("drain", *names, limit=span + 100)
        self._journal.say("    drain", names, done.returncode, done.stderr[-150:].strip())
        if done.returncode < 0:
            self._journal.broken("heals", f"`drain` did not return: {done.stderr[-300:]}")
        if done.returncode:
            until(
                lambda: (
                    not (d := lab.admin("drain", "--undo", *names)).returncode or "not drained" in d.stderr
                ),
                60,
                1,
            )
        else:
            self._journal.note("drained", names=names)
            lab.stop(*names)
            for name in names:
                lab.replace_disk(name, None)
        lab.release(names)

    def needless_recover(self, span: float) -> None:
        for _ in range(3):
            time.sleep(span / 3)
            self._lab.admin("recover", "--same-cluster", limit=30)

    def all_gateways(self, span: float) -> None:
        self._outage(GATEWAYS, min(span, 7))

    def power_with_old_disks(self, span: float) -> None:
        self._outage(self._lab.running("gr"), min(span, 3), ("old", "empty"))

    def freeze(self, span: float) -> None:
        self._outage(self._some(self._lab.running("grce")), min(span, 20), ("pause",))

    def random_cuts(self, span: float) -> None:
        """Each direction of each link by itself."""
        names, share = self._lab.running("grces"), self._rng.choice([0.03, 0.08, 0.15])
        cuts = [(a, b, "drop") for a in names for b in names if a != b and self._rng.random() < share]
        self._journal.say("    cuts", [f"{a}>{b}" for a, b, _ in cuts], span)
        with self._lab.network.cut(cuts):
            time.sleep(span)

    def leaders_in_turn(self, span: float) -> None:
        end = now() + min(span, 20)
        while now() < end:
            self._outage(self._leader(), 6, ("pause", "pause", "kill"))
            time.sleep(1)

    def needless_repair(self, span: float) -> None:
        for command in [("items", "repair"), ("recover", "--adopt-store")] * 2:
            time.sleep(span / 4)
            done = self._lab.admin(*command, limit=30)
            self._journal.say("   ", *command, done.returncode, (done.stdout + done.stderr).strip()[-200:])
            self._journal.note(
                "repair", verb=command[0], code=done.returncode, text=done.stdout + done.stderr
            )

    def drain_and_undo(self, span: float) -> None:
        lab = self._lab
        names = lab.claim(self._some(lab.running("r"), 2))
        if names:
            self._journal.say(
                "    drain --no-wait", names, lab.admin("drain", "--no-wait", *names, limit=30).returncode
            )
            time.sleep(min(span, 12))
            until(
                lambda: (
                    not (d := lab.admin("drain", "--undo", *names)).returncode or "not drained" in d.stderr
                ),
                90,
                1,
            )
        lab.release(names)

    def full_disks(self, span: float) -> None:
        names = self._some(self._lab.running("gr"), 4)
        self._journal.say("    full disks", names, span)
        self._journal.note("fate", fate="full", names=names)
        for full in True, False:
            for name in names:
                disk = self._lab.disk(name).parent
                size = (
                    shutil.disk_usage(disk).used + self._rng.choice([4096, 50_000, 10**6]) if full else "2g"
                )
                subprocess.run(["mount", "-o", f"remount,size={size}", disk], capture_output=True)
            time.sleep(span * full)

    def nothing(self, span: float) -> None:
        time.sleep(span)


NAMES = [name for name in vars(Faults) if not name.startswith("_")]
