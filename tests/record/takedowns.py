"""Takes groups of items down and restores them, by commands and through the service Items."""

import random
import signal
import threading
import time

import grpc
import wire
from events import Event
from lab import CONTROLLERS, ITEMS_PORT, Lab
from world import BY_COMMAND, World


class Takedowns:
    def __init__(self, lab: Lab, world: World) -> None:
        self._lab, self._world = lab, world
        self._down: set[int] = set()
        self._turns = [threading.Lock() for _ in world.takedown_groups]
        options = [("grpc.max_reconnect_backoff_ms", 500)]
        self._channels = [
            grpc.insecure_channel(f"{lab.ip[name]}:{ITEMS_PORT}", options) for name in CONTROLLERS
        ]

    def _ids(self, group: int) -> list[int]:
        return list(self._world.ids[self._world.takedown_groups[group]].tolist())

    def _toggle(self, group: int, rng: random.Random) -> None:
        lab, file = self._lab, self._lab.disk(f"takedown-{group}")
        file.write_text("".join(f"{item}\n" for item in self._ids(group)))
        with self._turns[group]:
            verb = "remove" if group in self._down else "add"
            with lab.journal.span("takedown", group=group, verb=verb):
                if rng.random() < 0.1:
                    how = rng.choice([signal.SIGKILL, signal.SIGSTOP])
                    lab.admin("takedown", verb, "--file", file, limit=rng.uniform(0.05, 1), then=how)
                while lab.admin("takedown", verb, "--file", file).returncode:
                    time.sleep(1)
            self._down ^= {group}

    def churn(self, group: int) -> None:
        rng = random.Random(f"{self._world.seed} takedowns {group}")
        while not self._lab.ending.wait(rng.uniform(1, 25)):
            self._toggle(group, rng)

    def _call(self, group: int, rng: random.Random) -> Event:
        """Repeats the call, on any controller, until it succeeds."""
        request, given_up = wire.TakeDown(item_ids=self._ids(group)).SerializeToString(), False
        while True:
            call = rng.choice(self._channels).unary_unary("/genpin.v1.Items/TakeDown")
            try:
                reply = wire.TakenDown.FromString(call(request, timeout=rng.choice([60] * 9 + [1])))
                return {"version": reply.takedown_version, "given_up": given_up}
            except grpc.RpcError as error:
                text = f"{error.code().name} {error.details()}"
                self._lab.journal.say("  TakeDown", group, text[:200])
                if error.code().value[0] not in (wire.UNAVAILABLE, wire.DEADLINE):
                    self._lab.journal.broken("takedowns", f"a sound TakeDown got {text}")
                given_up |= "failed to connect" not in text
                time.sleep(1)

    def moderate(self, groups: list[int]) -> None:
        """A call that was given up may take effect at any later time, so its group is never restored."""
        lab, rng = self._lab, random.Random(f"{self._world.seed} moderator {groups}")
        while groups and not lab.ending.wait(rng.uniform(1, 15)):
            if lab.earlier:
                continue
            group = rng.choice(groups)
            with self._turns[group]:
                with lab.journal.span("takedown", group=group, verb="TakeDown") as event:
                    event |= self._call(group, rng)
                self._down.add(group)
            if event["given_up"]:
                groups.remove(group)
            elif not lab.ending.wait(rng.uniform(1, 15)):
                self._toggle(group, rng)

    def replacements(self) -> None:
        """Gives the whole list to `takedown replace`, with one group changed."""
        lab, rng = self._lab, random.Random(f"{self._world.seed} replace")
        while not lab.ending.wait(rng.uniform(30, 70)):
            for turn in self._turns:
                turn.acquire()
            group, file = rng.choice(BY_COMMAND), lab.disk("takedown-all")
            after = self._down ^ {group}
            if after:
                file.write_text("".join(f"{item}\n" for one in after for item in self._ids(one)))
                with lab.journal.span("takedown", group=group, verb="replace"):
                    while lab.admin("takedown", "replace", "--file", file).returncode:
                        time.sleep(1)
                self._down = after
            for turn in self._turns:
                turn.release()

    def leases(self) -> None:
        """Long leases, none, and now and then one that runs out. `until` is on the journal's clock."""
        lab, rng = self._lab, random.Random(f"{self._world.seed} leases")

        def lease(seconds: float | None) -> None:
            with lab.journal.span("lease", until=float("inf"), first=float("inf")) as event:
                while True:
                    wall = int(time.time() + (seconds or 0))
                    if seconds:
                        event["until"] = wall - time.time() + time.monotonic()
                        event["first"] = min(event["first"], event["until"])
                    if not lab.admin(
                        "takedown", "lease", f"--until={wall}" if seconds else "--off"
                    ).returncode:
                        return
                    time.sleep(1)

        while not lab.ending.wait(rng.uniform(5, 40)):
            if rng.random() < 0.15:
                lease(12)
                time.sleep(rng.uniform(3, 7))
            lease(rng.choice([None, 3000, 3000]))

    def note_list(self) -> None:
        listed = set(map(int, self._lab.admin("takedown", "list").stdout.split()))
        expected = {item for group in self._down for item in self._ids(group)}
        self._lab.journal.note("listed", differences=len(listed ^ expected))
