"""The operator of one model: publishes, rollbacks, canaries and holds."""

import contextlib
import itertools
import json
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import exports
import numpy as np
from events import Event
from exports import Snapshot
from lab import Lab
from network import OPERATOR
from tasks import spawn, until
from world import TOWER_ROWS, World, droppable
from writers import Writers

PATIENCE = 110  # seconds for a rollout, through whatever faults it meets
_AS_OF = 400  # seconds into a record; `publish` goes back ten minutes from an --as-of
_PARTS = {"--partition-by": ["category", "regions", "age"], "--recent-by": ["uploaded", "quality", ""]}
_NUMBERS = itertools.count()


class Operator:
    def __init__(self, lab: Lab, world: World, writers: Writers, model: str, judge_url: str) -> None:
        self._lab, self._world, self._writers = lab, world, writers
        self.model, self._judge_url = model, judge_url
        self._rng = random.Random(f"{world.seed} {model}")
        self._served: dict[int, str] = {}  # each generation's run
        self._log_name = ""  # Kept for when the cluster does not answer.
        self._snapshots = [Snapshot(0, (0,) * len(world.change_groups), world.catalog)]
        self._lagging: dict[str, str] = {}  # for each run, the export whose position is too late
        self.retired = threading.Event()

    @property
    def _status(self) -> Event:
        return self._lab.last.get(self.model, {})

    def watch(self) -> None:
        while not self.retired.wait(0.8):
            self._lab.status(self.model)

    def end_holds(self) -> None:
        """Fills every gap in, and accepts all else but what a lagging export would lose."""
        while not self.retired.wait(1):
            status = self._status
            reasons = set(status["held_for"]) if status.get("held") else set()
            staged = [e["training_run"] for e in status.get("history", []) if e["id"] == status["staged"]]
            if "lost-writes" in reasons and set(staged) & self._lagging.keys():
                self._lab.journal.note("lost-writes", generation=status["staged"])
                reasons.remove("lost-writes")
            if others := ",".join(reasons - {"fresh-gap"}):
                self._lab.admin(
                    "accept", status["staged"], "--for", others, "--no-wait", "--model", self.model, limit=10
                )
            for entry in status["history"] if "fresh-gap" in reasons else []:
                if entry["id"] == status["staged"]:
                    serving = [e["training_run"] for e in status["history"] if e["id"] == status["serving"]]
                    named = ["--from-run", *serving] if serving and self._rng.random() < 0.5 else []
                    self._writers.fill_gap(entry["training_run"], *named)

    def _build(self, program: Path, flags: list[object], items: int) -> Event:
        """Returns the facts of the index. Its traits are what the build has done, whatever it was asked."""
        rng, dealing = self._rng, self._rng.choice(["random", "runs"])
        for flag, names in _PARTS.items():
            if program == self._lab.program and rng.random() < (0.7 if items > exports.FOR_PARTS else 0.35):
                flags = [*flags, flag, rng.choice(names)]
        command = [program, "index", "build", "--dealing", dealing, *map(str, flags)]
        said = subprocess.run(command, check=True, capture_output=True, text=True).stderr
        parts = re.search(r"The items lie in \d+ parts by (\w+)", said)
        traits = ["in parts by value"] * bool(parts) + ["with the newest apart"] * ("lie apart" in said)
        return {"dealing": dealing, "parted_by": parts[1] if parts else "", "traits": traits}

    def _export(self, name: str, run_name: str) -> tuple[list[object], Callable[[Path], None]]:
        """Exports as of a recent position of the item log, or of none, and mostly builds the index too.

        Returns `publish`'s arguments, and what notes the export once it is given the index.
        """
        lab, rng, run, folder = self._lab, self._rng, self._writers.run(run_name), self._lab.disk(name)
        program = lab.program_of(OPERATOR)
        self._snapshots.append(self._writers.snapshot())
        snapshot = rng.choice([self._snapshots[0], *self._snapshots[-3:], self._snapshots[-1]])
        position, traits = snapshot.position, ["float16"] * (run.shape == "half")
        if self._lagging.get(run_name) == name:
            snapshot, position = self._snapshots[-2], self._snapshots[-1].position
        uploads = np.arange(self._world.catalog, snapshot.uploaded)
        rows = np.concatenate([exports.core_rows(run), uploads[~droppable(uploads)]])
        rows = np.random.default_rng(run.number).permutation(rows)
        shards = f"--shards={rng.choice([1, 2, 3, 8, 8, 8, 8, 13, 32, 64])}"
        build = exports.write_items(folder, run, rows, self._world.values_after(snapshot.versions))
        build += [shards, "--out", folder / "index"]
        self._log_name = (
            lab.admin("items", "position", limit=5).stdout.strip().partition("@")[2] or self._log_name
        )
        # Early in a record, a time stands for position 0. Later, the record could not tell for which.
        early = position == snapshot.position and 0 < snapshot.wall < lab.began + _AS_OF
        if early and program == lab.program and rng.random() < 0.3:
            build += [f"--as-of={int(snapshot.wall)}"]
            (folder / "as_of.txt").write_text(f"{int(snapshot.wall)}\n")
            position, traits = 0, [*traits, "--as-of"]
        elif position:
            build += ["--position", f"{position}@{self._log_name}".removesuffix("@")]
            (folder / "position.txt").write_text(f"{build[-1]}\n")
        traits += ["built by the earlier release"] * (program != lab.program)
        if not lab.disk(f"{run_name}.npy").exists():  # Clients make their own query vectors of these.
            np.save(lab.disk(f"{run_name}.npy"), run.vectors[:TOWER_ROWS])
        files = [*exports.write_tower(folder, run), "--index", folder / "index"]
        if not lab.disk("histories.jsonl").exists():
            shutil.copy(folder / "histories.jsonl", lab.disk("histories.jsonl"))
        if program == lab.program and rng.random() < 0.3:
            files = [folder, *rng.choice([[], [shards]])]
            facts: Event = {"dealing": "cheaper", "parted_by": "", "traits": ["EXPORT_DIR"]}
        else:
            facts = self._build(program, build, len(rows))
        # Single answers are not judged for omissions under --mean-recall, so the busiest model never has it.
        cheap = ["--mean-recall=0.9"] * (self.model != "default")
        flags = rng.choice([[]] * 7 + [["--exact"], ["--batch-users"], cheap])
        facts["traits"] += traits
        facts |= {"run": run_name, "position": position, "snapshot": min(position, snapshot.position)}

        def note(index: Path) -> None:
            count = len(json.loads((index / "index.json").read_text())["shards"])
            np.savez(lab.folder / f"record/{name}.npz", rows=rows, shards=np.load(index / "item_shards.npy"))
            lab.journal.note("export", name=name, model=self.model, shards=count, flags=flags, **facts)
            shape = len(rows), run.dim, run.shape, run.interests, run.uses
            lab.journal.say(f"  {self.model}: {name}", *facts.values(), count, flags, *shape)

        return [*files, *flags], note

    def _roll(
        self, verb: str, flags: list[object], facts: Event, scratch: Path | None = None, **mishap: Any
    ) -> Event:
        words = [str(flag) for flag in flags if str(flag).startswith("--")]
        if not any(word.startswith("--timeout") for word in words):
            flags = [*flags, f"--timeout={PATIENCE}"]
        facts = facts | {"flags": words, "signalled": bool(mishap), "generation": 0, "outcome": "silent"}
        with self._lab.journal.span("roll", verb=verb, model=self.model, **facts) as event:
            done = self._lab.admin(verb, *flags, "--model", self.model, "--json", scratch=scratch, **mishap)
            told = json.loads(done.stdout or "{}")
            event |= {
                "generation": int(told.get("generation") or 0),
                "outcome": told.get("outcome", "silent"),
            }
            event |= {"code": done.returncode, "error": told.get("error") or "", "text": done.stderr[-500:]}
        self._lab.journal.say(
            f"  {self.model}: {verb}", event["generation"], event["outcome"], event["error"][:200]
        )
        if event["outcome"] == "acknowledged":
            self._served[event["generation"]] = event["run"]
        return event

    def publish(self, *flags: object, run: str = "run-{}", **mishap: Any) -> Event:
        number = next(_NUMBERS)
        name, run = f"export-{number}", run.format(number)
        if run.startswith("lagging"):
            self._lagging[run] = name
        (arguments, note), folder, ended = self._export(name, run), self._lab.disk(name), threading.Event()
        (scratch := folder / "scratch").mkdir()

        def find_index() -> None:
            """One that `publish` builds is only there while it checks and stores it."""
            while True:
                with contextlib.suppress(FileNotFoundError):
                    for index in [*folder.glob("index"), *scratch.glob("*/index")]:
                        return note(index)
                if ended.wait(0.02):
                    return

        finder = spawn(find_index)
        event = self._roll("publish", [*arguments, *flags], {"export": name, "run": run}, scratch, **mishap)
        ended.set()
        finder.join()
        shutil.rmtree(folder)
        return event

    def tidy(self) -> None:
        """Keeps and forgets generations, at any moment."""
        while not self._lab.ending.wait(self._rng.uniform(5, 30)):
            number = self._rng.choice([entry["id"] for entry in self._status["history"][:6]] or [1])
            verb = self._rng.choice(
                [["keep"], ["keep", "--undo"], ["keep", "--undo"], ["forget"], ["forget"]]
            )
            with self._lab.journal.span(
                "tidy", model=self.model, verb=" ".join(verb), generation=number
            ) as event:
                done = self._lab.admin(*verb, number, "--model", self.model, limit=40)
                event |= {"code": done.returncode, "text": (done.stdout + done.stderr)[-200:]}
            self._lab.journal.say(
                f"  {self.model}:", *verb, number, done.returncode, event["text"].strip()[-120:]
            )

    def adopt(self) -> None:
        """Publishes the run that the other model serves, as at the end of an experiment."""
        other = self._lab.last["wide" if self.model == "default" else "default"]
        for entry in other["history"]:
            if entry["id"] == other["serving"] and entry["training_run"].startswith("run"):
                self.publish("--allow-older", run=entry["training_run"])

    def refreshed_canary(self) -> None:
        if self._canary(run=self._served[max(self._served)])["outcome"] == "canary":
            time.sleep(self._rng.uniform(5, 15))

    def lagging(self) -> None:
        """As old as the last export, it claims to be new. It may serve only if it loses nothing."""
        if not self._lab.earlier:
            self.publish("--timeout=20", run="lagging-{}")

    def above(self) -> None:
        self._either(f"--above={max(self._served) + self._rng.randint(1, 40)}")

    def refresh(self) -> None:
        self.publish(run=self._served[max(self._served)])

    def rollback(self, *flags: object, to: int = 0, **mishap: Any) -> Event:
        to = to or self._rng.choice(sorted(self._served)[-4:-1] or list(self._served))
        runs = {entry["id"]: entry["training_run"] for entry in self._status["history"]} | self._served
        return self._roll(
            "rollback", ["--to", to, *flags], {"to": to, "run": runs.get(to, "run-{}")}, **mishap
        )

    def _either(self, *flags: object, **mishap: Any) -> None:
        (self.publish if self._rng.random() < 0.6 else self.rollback)(*flags, **mishap)

    def abort(self) -> None:
        job = spawn(self._either)
        until(lambda: self._status["staged"], 15)
        time.sleep(self._rng.uniform(0, 2))
        done = self._lab.admin("abort", "--model", self.model, limit=60)
        self._lab.journal.note("abort", code=done.returncode, text=done.stdout + done.stderr)
        job.join()

    def race(self) -> None:
        job = spawn(self._either)
        time.sleep(self._rng.uniform(0, 4))
        self._either(*self._rng.choice([[], [f"--if-serving={max(self._served)}"], ["--no-wait"]]))
        job.join()

    def hasty(self) -> None:
        self._either(f"--timeout={self._rng.uniform(0.5, 5):.1f}")

    def interrupted(self) -> None:
        self._either(limit=self._rng.uniform(0.5, 8), then=self._rng.choice([signal.SIGTERM, signal.SIGSTOP]))

    def _canary(self, *flags: object, **options: Any) -> Event:
        return self.publish(f"--canary={self._rng.choice([5, 20, 20, 50, 80])}", *flags, **options)

    def promoted_canary(self) -> None:
        if (canary := self._canary())["outcome"] != "canary":
            return
        time.sleep(self._rng.uniform(5, 25))
        with self._lab.journal.span("promote", model=self.model, generation=canary["generation"]) as event:
            done = self._lab.admin("promote", canary["generation"], "--model", self.model)
            event |= {"code": done.returncode, "text": done.stderr[-300:]}
        self._lab.journal.say(
            f"  {self.model}: promote", canary["generation"], done.stderr.strip().split("\n")[-1]
        )
        if not done.returncode:
            self._served[canary["generation"]] = canary["run"]

    def abandoned_canary(self) -> None:
        """`work` then rolls it back."""
        if self._canary()["outcome"] == "canary":
            time.sleep(self._rng.uniform(5, 25))

    def baked_canary(self) -> None:
        judge = self._rng.choice(["", "consent", "consent", "object", "object", "silent"])
        self._canary(
            f"--bake={self._rng.randint(4, 20)}", *[f"--judge={self._judge_url}/{judge}"] * bool(judge)
        )

    def _await_decision(self, canary: Event) -> None:
        def decided() -> bool:
            return bool((self._status["serving"] or 0) >= canary["generation"])

        if canary["outcome"] == "canary":
            self._lab.journal.note(
                "unattended", generation=canary["generation"], decided=until(decided, PATIENCE)
            )

    def orphaned_canary(self) -> None:
        self._await_decision(self._canary("--bake=10", limit=16, then=signal.SIGTERM))

    def flawed_canary(self) -> None:
        self._await_decision(self._canary(run="flawed-{}"))

    def _retreat(self) -> None:
        while (status := self._lab.status(self.model)).get("canary") or not status:
            if status and status["canary"]["state"] in ("opening", "open"):
                self.rollback(to=self._rng.choice([status["serving"]] * 3 + [0]))
            time.sleep(0.5)

    def work(self) -> None:
        plain = [
            self.publish,
            self.refresh,
            self.refresh,
            self.adopt,
            self.adopt,
            self.above,
            self.lagging,
            self.refreshed_canary,
            self.rollback,
            self.rollback,
            self.abort,
            self.race,
            self.hasty,
            self.interrupted,
        ]
        canaries = [self.promoted_canary, self.abandoned_canary, self.baked_canary]
        jobs: list[Any] = [*plain, *canaries * 3, self.orphaned_canary, self.flawed_canary]
        for job in itertools.cycle(self._rng.sample(jobs, len(jobs))):
            if self._lab.ending.wait(self._rng.uniform(0, 4)):
                return
            self._lab.journal.say(f"  {self.model}: {job.__name__}")
            job()
            self._retreat()
