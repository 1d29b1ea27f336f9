"""Takes groups of items down and restores them, each group in a thread of its own."""

import random
import signal
import threading
import time

from lab import Lab
from world import World


class Takedowns:
    def __init__(self, lab: Lab, world: World) -> None:
        self._lab, self._world = lab, world
        self._down: set[int] = set()
        self._turns = [threading.Lock() for _ in world.takedown_groups]

    def _ids(self, group: int) -> list[int]:
        return list(self._world.ids[self._world.takedown_groups[group]].tolist())

    def churn(self, group: int) -> None:
        lab, rng = self._lab, random.Random(f"{self._world.seed} takedowns {group}")
        file = lab.disk(f"takedown-{group}")
        file.write_text("".join(f"{item}\n" for item in self._ids(group)))
        while not lab.ending.wait(rng.uniform(1, 25)):
            with self._turns[group]:
                verb = "remove" if group in self._down else "add"
                with lab.journal.span("takedown", group=group, verb=verb):
                    if rng.random() < 0.1:
                        how = rng.choice([signal.SIGKILL, signal.SIGSTOP])
                        lab.admin("takedown", verb, "--file", file, limit=rng.uniform(0.05, 1), then=how)
                    while lab.admin("takedown", verb, "--file", file).returncode:
                        time.sleep(1)
                self._down ^= {group}

    def replacements(self) -> None:
        """Gives the whole list to `takedown replace`, with one group changed."""
        lab, rng = self._lab, random.Random(f"{self._world.seed} replace")
        while not lab.ending.wait(rng.uniform(30, 70)):
            for turn in self._turns:
                turn.acquire()
            group, file = rng.randrange(len(self._turns)), lab.disk("takedown-all")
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
