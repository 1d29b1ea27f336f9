"""Takes backups through the faults, and at the end restores some and asks them what the cluster was asked."""

import functools
import itertools
import json
import pickle
import random
import re
import shutil
import signal
import subprocess
from pathlib import Path

import grpc
import numpy as np
import training
import wire
from events import Event, now
from lab import Lab
from network import OPERATOR
from rollouts import PATIENCE
from tasks import until
from traffic import Traffic
from world import World

_FIRST = 120  # seconds; a shorter record has no backup
_RESTORED, _QUESTIONS = 2, 600
_MODELS, _ABOVE = ["default", "wide"], 1000
_UNASKED = ["routing_key", "routing_id", "return_currency"]
_UNASKED += ["generation", "min_generation", "min_position", "cluster_id"]


class Backups:
    def __init__(self, lab: Lab, world: World) -> None:
        self._lab, self._world, self._rng = lab, world, random.Random(f"{world.seed} backups")
        self._whole: list[tuple[Path, Event]] = []

    def work(self) -> None:
        """Some are killed, and each is repeated at the same place until it succeeds."""
        lab, rng = self._lab, self._rng
        for number in itertools.count():
            if lab.ending.wait(rng.uniform(20, 60) if number else _FIRST):
                return
            if lab.program_of(OPERATOR) != lab.program:
                continue
            folder = lab.disk(f"backup-{number}")
            command = "backup", "--to", folder / "store"
            if rng.random() < 0.3:
                killed = lab.admin(*command, limit=rng.uniform(0.1, 2), then=signal.SIGKILL)
                if not killed.returncode:
                    shutil.rmtree(folder)
            while not lab.ending.wait(1):
                with lab.journal.span("backup") as event:
                    done = lab.admin(*command, limit=100)
                lab.journal.say("  backup", number, done.returncode, done.stderr.strip()[-200:])
                if not done.returncode:
                    serves = dict(re.findall(r"The model (\S+) serves generation (\d+)", done.stdout))
                    self._whole.append((folder, event | {"ended": now(), "serves": serves}))
                    break
            if len(self._whole) > _RESTORED:
                shutil.rmtree(self._whole.pop(rng.randrange(len(self._whole)))[0])

    def restore(self) -> None:
        """Ends the cluster first. Each row bears the times and the generation of its backup."""
        lab = self._lab
        lab.stop(*lab.running("grc"))
        for folder, backup in self._whole:
            if self._local("cluster", "up", "--dir", folder, "--hosts=3"):
                self._local("takedown", "lease", "--off", "--cluster", folder)
                for model in _MODELS:  # The copy would else use ids again that the cluster has used since.
                    to = f"--to={backup['serves'][model]}", f"--above={_ABOVE}", f"--timeout={PATIENCE}"
                    self._local("rollback", *to, "--accept-cost", "--model", model, "--cluster", folder)
                nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
                rows = self._ask(next(node["grpc"] for node in nodes if node["role"] == "gateway"), backup)
                file = lab.folder / "record" / folder.name
                file.write_bytes(b"".join(pickle.dumps(tuple(row)) for row in rows))
                lab.journal.note("restored", file=file.name)
            self._local("cluster", "down", "--dir", folder)
            shutil.rmtree(folder)

    def _local(self, *command: object) -> bool:
        done = subprocess.run([self._lab.program, *map(str, command)], capture_output=True, text=True)
        if done.returncode:
            self._lab.journal.broken("backups", f"{command} fails: {done.stderr[-400:]}")
        return not done.returncode

    def _ask(self, gateway: str, backup: Event) -> list[wire.Row]:
        call = grpc.insecure_channel(gateway).unary_unary("/genpin.v1.Candidates/GetCandidates")
        traffic, rows = Traffic(self._world, self._lab.disk("none"), 99, 0.3), []

        def answer(request: wire.Message) -> bytes:
            try:
                return bytes(call(request.SerializeToString(), timeout=2))
            except grpc.RpcError:
                return b""

        for model in _MODELS:
            features = training.features(np.random.default_rng(0), 0)
            probe = wire.Request(model=model, features=features, require_complete=True)
            probe.cap.attribute, probe.cap.most = "creator", 1  # So it waits for the item log too.
            if not until(functools.partial(answer, probe), 60):
                self._lab.journal.broken("backups", f"a restored cluster does not serve {model}")
        for question in (traffic.draw() for _ in range(_QUESTIONS)):
            request = question.request
            if question.kind == "invalid" or request.sources or request.HasField("explain_item_id"):
                continue
            for field in _UNASKED:
                request.ClearField(field)
            request.model = self._rng.choice(_MODELS)
            if (response := wire.Response.FromString(answer(request))).generation:
                if response.generation > _ABOVE:
                    response.generation = int(backup["serves"][request.model])
                span = backup["began"], max(backup["ended"], backup["began"] + 1.01)  # See `fenced`.
                both = request.SerializeToString(), response.SerializeToString()
                rows.append(wire.Row(*span, "", "unary", question.kind, question.seen, *both))
        if len(rows) < _QUESTIONS / 2:
            self._lab.journal.broken("backups", f"a restored cluster answered only {len(rows)} requests")
        return rows
