"""Upgrades the cluster from an earlier release, by docs/tasks/upgrade.md, while all else goes on."""

import signal

from lab import CONTROLLERS, Lab
from network import OPERATOR

_PAUSE = 10  # seconds between steps, so that each mix of releases meets some writes


def _restart(lab: Lab, names: list[str]) -> None:
    """Those that no fault has in its hands."""
    names = lab.claim(names)
    lab.journal.say("upgrade", names)
    with lab.journal.span("scene", name="upgrade"):
        lab.stop(*names, how=signal.SIGTERM)
        lab.upgraded.update(names)
        lab.start(*names)
        lab.release(names)
    lab.ending.wait(_PAUSE)


def upgrade(lab: Lab, after: float) -> None:
    lab.ending.wait(after)
    for name in CONTROLLERS:
        while name not in lab.upgraded:
            _restart(lab, [name])
    lab.upgraded.add(OPERATOR)
    while {name for name in list(lab.ip) if name[0] in "gr"} - lab.upgraded:
        if lab.ending.is_set():
            lab.journal.broken("heals", f"the upgrade has not ended: {lab.last['default']['problems']}")
            return
        listed = lab.status().get("upgrade_next", [])
        _restart(lab, [name for name in listed if name not in lab.upgraded])
    lab.earlier = None
    lab.journal.say("upgraded")
    lab.disk("earlier").unlink()
