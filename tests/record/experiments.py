"""Creates models, divides keys among them, deletes them again, and judges canaries."""

import http.server
import itertools
import json
import random
import time

from lab import Lab
from network import OPERATOR
from rollouts import Operator
from tasks import spawn
from world import World
from writers import Writers


class _Judge(http.server.BaseHTTPRequestHandler):
    """The path says what it does. One that objects waits for the last moment."""

    def do_POST(self) -> None:
        figures = json.loads(self.rfile.read(int(self.headers["Content-Length"])) or "{}")
        objects = self.path == "/object" and figures.get("final")
        self.send_response(503 if self.path == "/silent" else 409 if objects else 200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


class Experiments:
    """The route `split` never changes, and the route `feed` does all the time."""

    def __init__(self, lab: Lab, world: World, writers: Writers) -> None:
        self._lab, self._world, self._writers = lab, world, writers
        self._rng = random.Random(f"{world.seed} routes")
        server = http.server.ThreadingHTTPServer((lab.ip[OPERATOR], 0), _Judge)
        self._judge_url = f"http://{lab.ip[OPERATOR]}:{server.server_port}"
        spawn(server.serve_forever)

    def _insist(self, *command: str, done_if: str = "\0") -> None:
        while (done := self._lab.admin(*command)).returncode and done_if not in done.stderr:
            self._lab.journal.say(" ", *command, "failed:", done.stderr.strip()[-200:])
            time.sleep(1)

    def launch(self, model: str) -> Operator:
        """Returns once the model serves."""
        with self._lab.journal.span("create", model=model):
            if model != "default":
                self._insist("model", "create", model)
        operator = Operator(self._lab, self._world, self._writers, model, self._judge_url)
        spawn(operator.watch)
        spawn(operator.end_holds)
        while operator.publish()["outcome"] != "acknowledged":
            time.sleep(1)
        return operator

    def route(self, name: str, shares: dict[str, int]) -> None:
        with self._lab.journal.span("route", name=name, shares=shares):
            self._insist("route", "set", name, *(f"{model}={share}" for model, share in shares.items()))
        self._lab.journal.say("  route", name, shares)

    def _shift(self, models: list[str]) -> None:
        cuts = [0, *sorted(self._rng.sample(range(5, 100, 5), len(models) - 1)), 100]
        self.route("feed", {model: high - low for model, low, high in zip(models, cuts, cuts[1:])})
        self._lab.ending.wait(self._rng.uniform(5, 20))

    def work(self) -> None:
        for number in itertools.count():
            for _ in range(3):
                self._shift(["default", "wide"])
            if self._lab.ending.is_set():
                return
            trial = self.launch(f"trial-{number}")
            for models in [trial.model], [trial.model], []:
                self._shift(["default", "wide", *models])
            trial.retired.set()
            with self._lab.journal.span("delete", model=trial.model):
                self._insist("model", "delete", trial.model, done_if="no model")
