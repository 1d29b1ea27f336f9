"""Where a run's time went: what the cores did, how the hosts differed, and when each ended a rollout."""

from typing import Any

import numpy as np
from plan import Plan

from harness.timeline import Timeline

_OWN_TIME = {"replica": "genpin_frame_seconds", "gateway": "genpin_request_seconds"}
_LAST_HOSTS = 3


def _spread(values: list[float]) -> list[float]:
    """What half of the hosts stay within, 90% of them, and all."""
    return [round(float(value), 2) for value in np.percentile(values, (50, 90, 100), method="higher")]


def _share(meter: dict[str, Any], name: str) -> float:
    return float(np.mean(meter["cpu"].get(name, 0)) / meter["cores"])


def _growth(meter: dict[str, Any], name: str) -> float:
    first, last = (meter["metrics"][end].get(name, 0) for end in ("first", "last"))
    return float(last - first)


def _slowest(meters: dict[str, Any], role: str) -> dict[str, Any]:
    """By the mean time of a frame or a request. A host whose node was killed has none."""
    counts = {name: _growth(meter, f"{_OWN_TIME[role]}_count") for name, meter in meters.items()}
    counts = {name: count for name, count in counts.items() if count > 0}
    if not counts:
        return {}
    times = {name: 1000 * _growth(meters[name], f"{_OWN_TIME[role]}_sum") / counts[name] for name in counts}
    last = {
        name: {
            "ms": round(times[name], 2),
            "of_usual_count": round(counts[name] / float(np.median(list(counts.values()))), 2),
            "stolen": round(_share(meters[name], "stolen"), 3),
            "processor": meters[name]["processor"],
        }
        for name in sorted(times, key=times.__getitem__)[-_LAST_HOSTS:]
    }
    return {"mean_ms_by_host": _spread(list(times.values())), "slowest_hosts": last}


def by_role(plan: Plan, meters: dict[str, Any], rate: float) -> dict[str, Any]:
    """`kernel` is part of `process` and `others`. A tunnelled network's own work is among `others`."""
    result = {}
    for role in "gateway", "replica", "load":
        if not (own := {name: meters[name] for name in plan.names(role) if name in meters}):
            continue
        process, machine, kernel, disk, stolen = (
            float(np.mean([_share(meter, name) for meter in own.values()]))
            for name in (role, "machine", "kernel", "disk", "stolen")
        )
        shares = {"process": process, "others": machine - process, "kernel": kernel, "disk": disk}
        shares |= {"stolen": stolen, "idle": 1 - machine - disk - stolen}
        traffic = np.sum([meter["traffic"] for meter in own.values()], axis=0) / rate
        names = "bytes_in", "packets_in", "bytes_out", "packets_out"
        result[role] = {
            "share_of_cores": {name: round(share, 3) for name, share in shares.items()},
            "for_each_request": dict(zip(names, traffic.round(1).tolist())),
        } | (_slowest(own, role) if role in _OWN_TIME else {})
    return result


def rollouts(plan: Plan, meters: dict[str, Any], timeline: Timeline) -> dict[str, Any]:
    """Seconds from the start of each `publish` until each host was ready, if that was during the run."""
    result = {}
    for entry in timeline.publications:
        phases: dict[str, Any] = {}
        for role in "gateway", "replica":
            ready = {name: meters[name]["ready"] for name in plan.names(role) if name in meters}
            if times := {
                name: own[str(entry.generation)] - entry.started_ns / 1e9
                for name, own in ready.items()
                if str(entry.generation) in own
            }:
                last = sorted(times, key=times.__getitem__)[-_LAST_HOSTS:]
                phases[role] = {"hosts": len(times), "ready_s": _spread(list(times.values())), "last": last}
        if phases:
            result[str(entry.generation)] = phases | {"in_all_s": (entry.ended_ns - entry.started_ns) / 1e9}
    return result
