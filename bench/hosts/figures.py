"""A run's figures, from every generator's events and every host's meter."""

from collections import Counter
from typing import Any, Literal

import numpy as np
from plan import Plan

from harness.record import complete, latency_ms

LIMIT_MS = 40
WINDOW_S = 10
# Latencies are counted in steps of 0.1 ms, and rounded up. The last step holds all beyond 2 s.
_STEP_MS, _STEPS = 0.1, 20_000
_CHUNK = 10_000_000


def _percentile(histogram: np.ndarray, share: float) -> float:
    return round(float(np.searchsorted(np.cumsum(histogram), share * histogram.sum())) * _STEP_MS, 1)


def _windows(by_second: np.ndarray) -> list[Any]:
    return [by_second[i : i + WINDOW_S].sum(0) for i in range(max(1, len(by_second) - WINDOW_S + 1))]


def latency(events: np.ndarray) -> dict[str, Any]:
    """As `genpin load` reports for one generator, with the same rule for `sustained`."""
    first = int(events["sent_ns"].min())
    seconds = (int(events["sent_ns"].max()) - first) // 10**9 + 1
    histograms = np.zeros(seconds * _STEPS, np.int64)
    counts = {name: np.zeros(seconds, np.int64) for name in ("sent", "late", "partial", "refused")}
    for start in range(0, len(events), _CHUNK):
        chunk = events[start : start + _CHUNK]
        second, took, answered = (chunk["sent_ns"] - first) // 10**9, latency_ms(chunk), chunk["code"] == 0
        step = np.ceil(took / _STEP_MS).astype(np.int64).clip(0, _STEPS - 1)
        histograms += np.bincount((second * _STEPS + step)[answered], minlength=len(histograms))
        chosen = (slice(None), complete(chunk) & (took > LIMIT_MS), chunk["partial"] > 0, ~answered)
        for count, which in zip(counts.values(), chosen):
            count += np.bincount(second[which], minlength=seconds)
    by_second = histograms.reshape(seconds, _STEPS)
    incomplete = counts["partial"] + counts["refused"]
    windows = zip(_windows(incomplete + counts["late"]), _windows(counts["sent"]))
    worst_share = max(float(bad / max(1, sent)) for bad, sent in windows)
    shares = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999}
    return {
        "first_ns": first,
        **{name: int(count.sum()) for name, count in counts.items()},
        **{name: _percentile(by_second.sum(0), share) for name, share in shares.items()},
        "worst_window_p99_ms": max(_percentile(window, 0.99) for window in _windows(by_second)),
        "worst_window_bad_share": round(worst_share, 5),
        "sustained": bool(worst_share <= 0.01 and incomplete.sum() <= 0.001 * len(events)),
        "seconds": {name: count.tolist() for name, count in counts.items()}
        | {"p99_ms": [_percentile(second, 0.99) for second in by_second]},
    }


def cost(plan: Plan, meters: dict[str, Any], rate: float) -> dict[str, Any]:
    """Cores by role. `machine` adds what the kernel and anything else on those hosts used."""
    roles = {}
    for role in ("gateway", "replica", "etcd", "controller", "store", "load"):
        own = [meters[name] for name in plan.names(role) if name in meters]
        if not own:
            continue
        used = {
            name: sum(float(np.mean(meter["cpu"].get(name, 0))) for meter in own)
            for name in (role, "machine", "stolen")
        }
        roles[role] = {
            "hosts": len(own),
            "cores": sum(meter["cores"] for meter in own),
            "processors": Counter(meter["processor"] for meter in own),
            "process_cores": round(used[role], 2),
            "machine_cores": round(used["machine"], 2),
            "stolen_cores": round(used["stolen"], 2),
            "most_stolen_share": round(
                max(float(np.mean(one["cpu"]["stolen"])) / one["cores"] for one in own), 3
            ),
            "process_us": round(used[role] * 1e6 / rate, 1),
            "machine_us": round(used["machine"] * 1e6 / rate, 1),
            "busiest_host": round(
                max(float(np.mean(one["cpu"]["machine"])) / one["cores"] for one in own), 2
            ),
            "most_memory_mb": max(meter["memory"].get(role, 0) for meter in own) // 10**6,
        }
    return roles


def _grown(meters: dict[str, Any]) -> Counter[str]:
    """How much the nodes' counters grew. A node that was restarted counts from its new start."""
    grown: Counter[str] = Counter()
    for meter in meters.values():
        first, last = meter["metrics"]["first"], meter["metrics"]["last"]
        for name, value in last.items():
            if name.partition("{")[0].endswith(("_total", "_sum", "_count", "_bucket")):
                grown[name] += value - first[name] if value >= first.get(name, np.inf) else value
    return grown


def counters(meters: dict[str, Any]) -> dict[str, float]:
    grown = sorted(_grown(meters).items())
    return {name: round(value, 1) for name, value in grown if value and "_seconds_" not in name}


def journey(meters: dict[str, Any], which: Literal["timed", "tail"]) -> dict[str, float]:
    """The mean ms in each step, of all requests or of the slowest 1% at each gateway."""
    grown = _grown(meters)
    requests = max(1, grown[f"genpin_{which}_requests_total"])
    steps = {name: seconds for name, seconds in grown.items() if name.startswith(f"genpin_{which}_step")}
    return {name.split('"')[1]: round(1000 * seconds / requests, 2) for name, seconds in steps.items()}


def steps(meters: dict[str, Any]) -> dict[str, dict[str, float]]:
    """The nodes' own latency histograms. The p99 is interpolated within a bucket."""
    grown, result = _grown(meters), {}
    for name, count in grown.items():
        if "_seconds_count" not in name or not count:
            continue
        family, _, labels = name.partition("_count")
        prefix = f"{family}_bucket{labels[:-1] + ',' if labels else '{'}le="
        buckets = sorted(
            (float(key[len(prefix) + 1 : -2]), below)
            for key, below in grown.items()
            if key.startswith(prefix)
        )
        bounds, counts = zip((0.0, 0), *buckets[:-1])
        result[labels.split('"')[1] if labels else family] = {
            "count": count,
            "mean_ms": round(1000 * grown[f"{family}_sum{labels}"] / count, 2),
            "p99_ms": round(1000 * float(np.interp(0.99 * count, counts, bounds)), 1),
        }
    return result
