"""Drives a local cluster through the genpin commands, and keeps the timeline for the checker."""

import hashlib
import json
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any, Literal

import numpy as np

from harness import program
from harness.export import Export
from harness.process import Node
from harness.record import read_events
from harness.timeline import Publication, Route, Takedown, Timeline

ROLLOUT_TIMEOUT_S = 840
BLOCK_PORTS = 128  # As in src/commands/local_cluster/ports.cc.
SILENCE_S = 20  # A longer wait says what it is for.


def _model_in(flags: tuple[object, ...]) -> str:
    return str(flags[flags.index("--model") + 1]) if "--model" in flags else "default"


def _flag_for(model: str) -> list[str]:
    return [] if model == "default" else ["--model", model]


class Rollout:
    """A running `publish` or `rollback`. Its outcome enters the timeline the moment it ends."""

    def __init__(
        self,
        process: subprocess.Popen[str],
        publication: Publication,
        waits: bool,
        waiting_for: Callable[[], str],
        timeline: Timeline,
    ) -> None:
        self.process, self.publication, self._waits = process, publication, waits
        self._waiting_for, self._timeline = waiting_for, timeline
        watcher = ThreadPoolExecutor(1)
        self._result: Future[subprocess.CompletedProcess[str]] = watcher.submit(self._watch)
        watcher.shutdown(wait=False)

    def _watch(self) -> subprocess.CompletedProcess[str]:
        result = program.finish(self.process, check=False, timeout=3600)
        self.publication.ended_ns = time.time_ns()
        if result.returncode == 0:
            self.publication.generation = int(result.stdout.split()[-1])
            self.publication.outcome = "acknowledged" if self._waits else "staged"
            if self._waits and self.publication.canary_percent and not self.publication.bake_seconds:
                self.publication.outcome = "canary"
        elif retreated := re.search(r"(\d+) was a canary, and has retreated.* (\d+) serves", result.stderr):
            self.publication.generation, self.publication.outcome = int(retreated[1]), "retreated"
            self._timeline.add_retreat(int(retreated[1]), int(retreated[2]), self.publication.ended_ns)
        elif result.returncode > 0:
            self.publication.outcome = "refused"
        return result

    def done(self) -> bool:
        return self._result.done()

    def result(self, timeout: float = 900) -> subprocess.CompletedProcess[str]:
        """Waits for the command, whether or not it succeeds."""
        began = time.monotonic()
        while wait([self._result], min(SILENCE_S, began + timeout - time.monotonic())).not_done:
            waited = time.monotonic() - began
            news = f"after {waited:.0f} s, the rollout waits for {self._waiting_for()}"
            if waited >= timeout:
                raise TimeoutError(news)
            print(news, file=sys.stderr, flush=True)
        return self._result.result()

    def generation(self, timeout: float = 900) -> int:
        """Waits for the command, which must succeed."""
        result = self.result(timeout)
        if self.publication.generation is None:
            raise program.RolloutError(f"{result.args} exited with {result.returncode}:\n{result.stderr}")
        return self.publication.generation


class Load:
    """A running `genpin load`."""

    def __init__(self, process: subprocess.Popen[str], record: Path) -> None:
        self.process, self.record = process, record
        self._summary: dict[str, Any] | None = None

    def running(self) -> bool:
        return self.process.poll() is None

    def stop(self) -> None:
        self.process.send_signal(signal.SIGINT)

    def events(self) -> np.ndarray:
        self.summary()
        return read_events(self.record)

    def summary(self) -> dict[str, Any]:
        """Waits for the end, and returns what `--json` printed."""
        if self._summary is None:
            self._summary = json.loads(program.finish(self.process, timeout=3600).stdout)
        return self._summary


class Cluster:
    """Indexes are built on first use and kept under `indexes`, which clusters may share."""

    def __init__(self, directory: Path, shards: int, indexes: Path | None = None) -> None:
        self.directory, self.shards = directory, shards
        self.timeline = Timeline()
        self.any_order = False  # for tests that share a cluster, and may publish one model under many names
        self.load_build: Path | None = None  # if the load comes from another program than the cluster's
        self._indexes = indexes or directory / "indexes"
        self._children: list[subprocess.Popen[str]] = []
        self._relaunched: dict[str, subprocess.Popen[bytes]] = {}
        self._cpu_of_killed: dict[str, float] = defaultdict(float)
        self._port_claims: list[socket.socket] = []

    def up(self, replicas: int, *flags: object) -> None:
        sizes = ["--shards", self.shards, "--replicas", replicas]
        program.genpin("cluster", "up", "--dir", self.directory, *sizes, *flags)
        self.hold_ports()

    def hold_ports(self) -> None:
        """Until `down`. Else another cluster may take the ports while none of this one's processes runs."""
        ports = (int(node.grpc.rpartition(":")[2]) for node in self.nodes() if node.grpc)
        for first in {port - port % BLOCK_PORTS for port in ports}:
            self._port_claims.append(claim := socket.socket())
            claim.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            claim.bind(("127.0.0.1", first))

    def down(self) -> None:
        for claim in self._port_claims:
            claim.close()
        for child in self._children:
            child.kill()
        self.kill(*map(self.node, self._relaunched))
        if (self.directory / "cluster.json").exists():
            self.resume(*self.nodes())
            program.genpin("cluster", "down", "--dir", self.directory)

    def start(self, command: str, *args: object) -> subprocess.Popen[str]:
        """Starts `genpin COMMAND --cluster DIR ARGS`. The command may be two words."""
        self._children.append(program.start(*command.split(), "--cluster", self.directory, *args))
        return self._children[-1]

    def run(self, command: str, *args: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return program.finish(self.start(command, *args), check)

    # Looking

    def description(self) -> dict[str, Any]:
        return dict(json.loads((self.directory / "cluster.json").read_text()))

    def refresh(self) -> None:
        """Brings the shards in cluster.json up to date. Also starts whatever is stopped."""
        program.genpin("cluster", "up", "--dir", self.directory)

    def nodes(self, role: str | None = None, shard: int | None = None) -> list[Node]:
        pids = {name: process.pid for name, process in self._relaunched.items()}
        description = self.description()
        authority = (
            self.directory / description["certs"] / "client/ca.pem" if description.get("certs") else None
        )
        listed = (Node.from_json(entry, authority) for entry in description["nodes"])
        nodes = (node.as_process(pids[node.name]) if node.name in pids else node for node in listed)
        return [node for node in nodes if role in (None, node.role) and shard in (None, *node.shards)]

    def node(self, name: str) -> Node:
        return next(node for node in self.nodes() if node.name == name)

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.run("status", "--json").stdout))

    def waiting_for(self) -> str:
        result = self.run("status", "--json", check=False)
        if result.returncode != 0:
            return f"a cluster that answers: {result.stderr.strip()}"
        return str(json.loads(result.stdout)["waiting_for"] or "nothing in the cluster")

    def wait_for_status(self, what: str, holds: Callable[[dict[str, Any]], object]) -> dict[str, Any]:
        """Waits through times when `status` fails, as it does while etcd is away."""

        def poll() -> dict[str, Any] | None:
            result = self.run("status", "--json", check=False)
            status = json.loads(result.stdout) if result.returncode == 0 else None
            return status if status and holds(status) else None

        try:
            return program.wait_until(poll, what)
        except TimeoutError as error:
            raise TimeoutError(f"{error}; the rollout waits for {self.waiting_for()}") from None

    def wait_until_ready(self, *nodes: Node) -> None:
        """Waits until the nodes, or else all gateways and replicas, hold the serving generation."""
        names = {node.name for node in nodes or self.nodes("gateway") + self.nodes("replica")}

        def ready(status: dict[str, Any]) -> bool:
            return names <= {
                node["name"]
                for node in status["nodes"]
                for held in node["generations"]
                if node["live"] and (held["generation"], held["state"]) == (status["serving"], "ready")
            }

        # The status of a killed process lingers for a lease, so ask the new one as well.
        for node in self.nodes():
            if node.name in names:
                node.wait_until_ready()
        self.wait_for_status("the nodes to hold the serving generation", ready)

    def cpu_seconds(self) -> dict[str, float]:
        """User and system time by role, with that of the processes killed from here."""
        totals = self._cpu_of_killed.copy()
        for node in self.nodes():
            totals[node.role] += node.cpu_seconds()
        return totals

    def query(self, request: dict[str, Any]) -> tuple[int, dict[str, Any]]:
        return self.nodes("gateway")[0].query(request)

    # Generations

    def index(self, export: Export, *flags: object) -> Path:
        """`flags` are for the build, if the index is not there yet."""
        # Exports of one name and run may hold different items.
        place = hashlib.sha256(bytes(export.directory.resolve())).hexdigest()[:12]
        out = self._indexes / f"{export.directory.name}-{place}-{export.training_run}-shards{self.shards}"
        self._indexes.mkdir(parents=True, exist_ok=True)
        return out if out.exists() else export.build_index(self.shards, out, *flags)

    def start_publish(self, export: Export, *flags: object) -> Rollout:
        """Going back to an index that has served and was replaced is taken as meant."""
        index = self.index(export)
        files = ["--tower", export.tower, "--index", index, "--histories", export.histories, *export.flags]
        served = [one.index for one in self.timeline.of(_model_in(flags)) if one.outcome == "acknowledged"]
        goes_back = str(index) in served and str(index) != served[-1]
        if (goes_back or self.any_order) and "--allow-older" not in flags:
            files.append("--allow-older")
        return self._start_rollout(str(export.directory), str(index), "publish", *files, *flags)

    def start_rollback(self, generation: int, *flags: object) -> Rollout:
        earlier = self.timeline.publication(generation)
        if earlier is None:
            raise ValueError(f"generation {generation} was not published through this Cluster")
        return self._start_rollout(
            earlier.export, earlier.index, "rollback", "--to", generation, *_flag_for(earlier.model), *flags
        )

    def _start_rollout(self, export: str, index: str, command: str, *args: object) -> Rollout:
        publication = Publication(export, index, time.time_ns(), 0, "unknown")
        publication.canary_percent, publication.bake_seconds = (
            float(str(args[args.index(flag) + 1])) if flag in args else 0 for flag in ("--canary", "--bake")
        )
        publication.model = _model_in(args)
        self.timeline.publications.append(publication)
        limit = [] if "--timeout" in args else ["--timeout", ROLLOUT_TIMEOUT_S]
        process = self.start(command, *args, *limit)
        return Rollout(process, publication, "--no-wait" not in args, self.waiting_for, self.timeline)

    def publish(self, export: Export, *flags: object) -> int:
        return self.start_publish(export, *flags).generation()

    def rollback(self, generation: int, *flags: object) -> int:
        return self.start_rollback(generation, *flags).generation()

    def promote(self, generation: int) -> None:
        started_ns = time.time_ns()
        canary = next(one for one in self.timeline.publications if one.generation == generation)
        self.run("promote", generation, *_flag_for(canary.model))
        self.timeline.publications.append(
            Publication(
                canary.export,
                canary.index,
                started_ns,
                time.time_ns(),
                "acknowledged",
                generation,
                model=canary.model,
            )
        )

    def wait_for_retreat(self, canary: int) -> str:
        """Returns the controller's reason, once the generation that ends the canary is acknowledged."""
        status = self.wait_for_status("the retreat", lambda now: now["acknowledged"] > canary)
        self.timeline.add_retreat(canary, status["acknowledged"], time.time_ns())
        return str(next(entry for entry in status["history"] if entry["id"] == canary)["retreat_reason"])

    def route(self, name: str, **percent: float) -> None:
        started_ns = time.time_ns()
        self.run("route set", name, *(f"{model}={share}" for model, share in percent.items()))
        self.timeline.routes.append(Route(name, percent, started_ns, time.time_ns()))

    def takedown(self, action: Literal["add", "remove"], ids: Iterable[int]) -> None:
        listed = [int(item) for item in ids]
        with NamedTemporaryFile("w", dir=self.directory, suffix=".txt") as file:
            print(*listed, sep="\n", file=file, flush=True)
            started_ns = time.time_ns()
            self.run(f"takedown {action}", "--file", file.name)
        self.timeline.takedowns.append(Takedown(action, listed, started_ns, time.time_ns()))

    # Traffic

    def start_load(self, export: Export, rate: int, seconds: int, *flags: object, gateway: str = "") -> Load:
        """To all of the cluster's gateways, unless the address of one is given."""
        record = self.directory / f"record-{len(self._children)}.jsonl"
        traffic = [
            "--rate",
            rate,
            "--seconds",
            seconds,
            *([] if "--requests" in flags else ["--requests", export.requests, *export.load_flags]),
        ]
        target = ["--gateway", gateway] if gateway else ["--cluster", self.directory]
        command = ["load", *target, *traffic, "--record", record, "--json", *flags]
        self._children.append(program.start(*command, build=self.load_build))
        return Load(self._children[-1], record)

    def total(self, role: str, metric: str) -> float:
        return sum(node.total(metric) for node in self.nodes(role) if node.running())

    def wait_for_traffic(self, load: Load) -> None:
        """A load takes a while to read its requests."""
        before = self.total("gateway", "genpin_requests_total")
        program.wait_until(
            lambda: not load.running() or self.total("gateway", "genpin_requests_total") > before,
            "the load to begin",
        )

    # Faults

    def kill(self, *nodes: Node, number: signal.Signals = signal.SIGKILL) -> None:
        """Returns once the processes are gone."""
        for node in nodes:
            self._cpu_of_killed[node.role] += node.cpu_seconds()
            node.signal(number)
        for node in nodes:
            node.wait_for_exit()
            if process := self._relaunched.pop(node.name, None):
                process.wait()

    def pause(self, *nodes: Node) -> None:
        """Returns once the processes have stopped."""
        for node in nodes:
            node.signal(signal.SIGSTOP)
        program.wait_until(lambda: all(node.stopped() for node in nodes), "the nodes to stop")

    def resume(self, *nodes: Node) -> None:
        for node in nodes:
            node.signal(signal.SIGCONT)

    def restart(self, *nodes: Node) -> None:
        program.genpin("cluster", "restart", "--dir", self.directory, *(node.name for node in nodes))

    def relaunch(self, node: Node, flags: dict[str, object], wrapper: Iterable[object] = ()) -> Node:
        """Replaces a node's process with one whose command has these flags too, or in place of its own."""
        command = node.command()
        for flag, value in flags.items():
            if flag in command:
                del command[command.index(flag) : command.index(flag) + 2]
            command = [word for word in command if not word.startswith(f"{flag}=")] + [f"{flag}={value}"]
        self.kill(node)
        with (self.directory / f"{node.name}.relaunched.log").open("a") as log:
            self._relaunched[node.name] = subprocess.Popen(
                [*map(str, wrapper), *command], stdout=log, stderr=log, env=program.ENVIRONMENT
            )
        return self.node(node.name)


@contextmanager
def local_cluster(
    directory: Path,
    shards: int,
    replicas: int,
    *flags: object,
    hosts: int | None = None,
    indexes: Path | None = None,
) -> Iterator[Cluster]:
    """A running cluster, brought down on leaving. The flags go to `cluster up`.

    `hosts` replica processes share all copies. Without it, each copy has a process of its own.
    """
    cluster = Cluster(directory, shards, indexes)
    try:
        cluster.up(replicas, *flags, *(["--hosts", hosts] if hosts else []))
        yield cluster
    finally:
        cluster.down()
        # Logs and records stay. Each etcd member alone sets aside over 100 MB.
        shutil.rmtree(directory / "data", ignore_errors=True)
