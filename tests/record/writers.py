"""Adds items and changes attributes, through the service Items and through the commands."""

import functools
import itertools
import json
import random
import shutil
import signal
import threading
import time
from typing import Any

import attributes
import exports
import grpc
import numpy as np
import wire
from events import now
from exports import Snapshot
from hashes import Array
from lab import CONTROLLERS, ITEMS_PORT, Done, Lab
from training import Run
from world import World

Outcome = dict[str, Any]  # `position` if it was acknowledged, and else `error`


def _outcome(done: Done) -> Outcome:
    return (
        {"error": f"exit {done.returncode}: {done.stderr[-300:].strip()}"}
        if done.returncode
        else {"position": int(done.stdout.split()[-1])}
    )


class Writers:
    def __init__(self, lab: Lab, world: World) -> None:
        self._lab, self._world, self._lock = lab, world, threading.Lock()
        self._rng, self._files = random.Random(f"{world.seed} writers"), itertools.count()
        self.run = functools.lru_cache(8)(functools.partial(Run, world))
        options = [("grpc.max_reconnect_backoff_ms", 500)]
        self._channels = [
            grpc.insecure_channel(f"{lab.ip[name]}:{ITEMS_PORT}", options) for name in CONTROLLERS
        ]
        self._position, self._versions, self._uploaded = 0, [0] * len(world.change_groups), world.catalog
        self._runs: list[wire.Message] = []

    def snapshot(self) -> Snapshot:
        with self._lock:
            return Snapshot(self._position, tuple(self._versions), self._uploaded)

    def _call(self, method: str, request: bytes, limit: float) -> Outcome:
        via = self._rng.randrange(len(CONTROLLERS))
        try:
            reply = self._channels[via].unary_unary(f"/genpin.v1.Items/{method}")(request, timeout=limit)
        except grpc.RpcError as error:
            return {"via": CONTROLLERS[via], "error": f"{error.code().name} {error.details()}"}
        state = wire.LogState.FromString(reply)
        self._runs = list(state.runs)
        ignored, unchecked = (
            self._world.rows(ids).tolist() for ids in (state.ignored_ids, state.unchecked_ids)
        )
        return {
            "via": CONTROLLERS[via],
            "position": state.position,
            "ignored": ignored,
            "unchecked": unchecked,
        }

    def _tell_clients(self, outcome: Outcome) -> None:
        with self._lock:
            self._position = max(self._position, outcome.get("position", 0))
            runs = [run.name for run in self._runs if run.serving or run.staged]
            draft = self._lab.disk("news.draft")
            draft.write_text(
                json.dumps({"position": self._position, "uploaded": self._uploaded, "runs": runs})
            )
            draft.rename(self._lab.disk("news.json"))

    def _add(self, name: str, rows: Array, again: bool = False) -> bool:
        """With `again`, the run has the items already, and must ignore their other vectors and attributes."""
        run, ids, values = self.run(name), self._world.ids[rows], self._world.first_values
        if not again and (len(rows) > 2000 or self._rng.random() < 0.04):
            folder = self._lab.disk(f"upload-{next(self._files)}")
            flags = exports.write_items(folder, run, rows, values)
            with self._lab.journal.span("add", run=name, rows=rows.tolist(), again=[]) as event:
                event |= _outcome(self._lab.admin("items", "add", *flags, limit=10))
            shutil.rmtree(folder)
        else:
            vectors = run.vectors[rows] * (3 if again else 1)
            request = wire.AddItems(
                training_run=name,
                item_ids=ids.tolist(),
                vectors=vectors.ravel().tolist(),
                tags=exports.tags(run, ids, vectors).tolist(),
                attributes=attributes.as_messages(
                    {column: codes[rows - 100 * again] for column, codes in values.items()}
                ),
            )
            new, repeated = ([], rows.tolist()) if again else (rows.tolist(), [])
            with self._lab.journal.span("add", run=name, rows=new, again=repeated) as event:
                event |= self._call("AddItems", request.SerializeToString(), 4)
        self._tell_clients(event)
        return "position" in event

    def upload(self, seconds: float) -> None:
        """Spreads the world's uploads over about so many seconds, if two threads do this."""
        rng, pause = self._rng, max(0.2, seconds / 600)
        while not self._lab.ending.wait(rng.uniform(0, 2 * pause)):
            if not self._runs:
                self._call("GetState", b"", 2)
            size = rng.choices([1, 8, 40, 300, 3000], [300, 400, 250, 46, 4])[0]
            with self._lock:
                rows = np.arange(self._uploaded, min(self._uploaded + size, self._world.size))
                self._uploaded += len(rows)
            for run in self._runs if len(rows) else []:
                chance = 0.97 if run.serving else 0.8 if run.staged else 0.01
                if rng.random() < chance and self._add(run.name, rows) and rng.random() < 0.1:
                    known = [
                        *rows[~exports.droppable(rows)][:50],
                        rng.choice(exports.core_rows(self.run(run.name))),
                    ]
                    self._add(run.name, np.array(known), again=True)

    def fill_gap(self, run: str) -> None:
        began, done = now(), self._lab.admin("items", "missing", "--training-run", run, limit=15)
        if not done.returncode and done.stdout.split():
            rows = self._world.rows(map(int, done.stdout.split()))
            self._lab.journal.note("missing", began=began, run=run, rows=rows.tolist())
            self._add(run, rows)

    def _set(self, ids: Array, columns: attributes.Columns) -> Outcome:
        if self._rng.random() < 0.6:
            request = wire.SetAttributes(item_ids=ids.tolist(), attributes=attributes.as_messages(columns))
            return self._call(
                "SetAttributes", request.SerializeToString(), self._rng.choice([60, 9, 9, 9, 2])
            )
        file = self._lab.disk(f"change-{next(self._files)}.parquet")
        attributes.write_parquet(file, ids, columns)
        limit = self._rng.uniform(0.05, 1) if self._rng.random() < 0.15 else 200
        then = self._rng.choice([signal.SIGKILL, signal.SIGSTOP])
        return _outcome(self._lab.admin("items", "set", "--attributes", file, limit=limit, then=then))

    def change(self, group: int) -> None:
        """Repeats each change until it is acknowledged, as the docs say, and only then begins the next."""
        journal, ids = self._lab.journal, self._world.ids[self._world.change_groups[group]]
        while not self._lab.ending.wait(self._rng.choice([0, 0, 5, 15, 30, 45]) * self._rng.uniform(0.5, 1)):
            with journal.span("set", group=group) as event:
                with self._lock:
                    self._versions[group] += 1
                columns = self._world.change(group, self._versions[group])
                while "error" in (outcome := self._set(ids, columns)):
                    journal.note("set failed", group=group, **outcome)
                    time.sleep(0.5)
                event |= outcome
            self._tell_clients(outcome)
