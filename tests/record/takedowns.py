"""Takes groups of items down and restores them, each group in a thread of its own."""

import random
import signal
import time

from lab import Lab
from world import World


class Takedowns:
    def __init__(self, lab: Lab, world: World) -> None:
        self._lab, self._world = lab, world
        self._down: set[int] = set()

    def _ids(self, group: int) -> list[int]:
        return list(self._world.ids[self._world.takedown_groups[group]].tolist())

    def churn(self, group: int) -> None:
        lab, rng = self._lab, random.Random(f"{self._world.seed} takedowns {group}")
        file = lab.disk(f"takedown-{group}")
        file.write_text("".join(f"{item}\n" for item in self._ids(group)))
        while not lab.ending.wait(rng.uniform(1, 25)):
            verb = "remove" if group in self._down else "add"
            with lab.journal.span("takedown", group=group, verb=verb):
                if rng.random() < 0.1:
                    how = rng.choice([signal.SIGKILL, signal.SIGSTOP])
                    lab.admin("takedown", verb, "--file", file, limit=rng.uniform(0.05, 1), then=how)
                while lab.admin("takedown", verb, "--file", file).returncode:
                    time.sleep(1)
            self._down ^= {group}

    def note_list(self) -> None:
        listed = set(map(int, self._lab.admin("takedown", "list").stdout.split()))
        expected = {item for group in self._down for item in self._ids(group)}
        self._lab.journal.note("listed", differences=len(listed ^ expected))
