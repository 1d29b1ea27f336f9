"""Stores measured points, and shows them as a table and as a plot."""

import json
from dataclasses import asdict
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator

from peers.indexes import Design, Effort
from peers.main_job import MainJob
from peers.tuning import Point

TARGETS = ("floor", "mean")
NAMES = {"faiss": "Faiss", "scann": "ScaNN"}
COLOURS = {"faiss": "#1f6fb2", "scann": "#d9822b"}


def save(path: Path, export: Path, points: list[Point]) -> None:
    run = (export / "training_run.txt").read_text().strip()
    lines = ",\n".join(json.dumps(asdict(point)) for point in points)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f'{{"training_run": {json.dumps(run)}, "points": [\n{lines}\n]}}\n')


def load(path: Path) -> list[Point]:
    return [
        Point(**point | {"design": Design(**point["design"]), "effort": Effort(**point["effort"])})
        for point in json.loads(path.read_text())["points"]
    ]


def winners(points: list[Point]) -> dict[tuple[str, int, str], Point]:
    """The cheapest point for each target, shard count and library."""
    best: dict[tuple[str, int, str], Point] = {}
    for point in sorted(points, key=lambda point: point.cpu_us):
        for target in filter(point.meets, TARGETS):
            best.setdefault((target, point.design.shards, point.design.library), point)
    return dict(sorted(best.items()))


def print_table(points: list[Point]) -> None:
    print("| Target | Index | Probes | Re-scored | Batch | CPU µs | Mean | Worst |")
    print("|---|---|---|---|---|---|---|---|")
    for (target, _, _), p in winners(points).items():
        print(
            f"| {target} | {p.design} | {p.effort.probes} | {p.effort.rescored} | {p.effort.batch} "
            f"| {p.cpu_us:.0f} | {p.mean_recall:.4f} | {p.worst_recall:.3f} |"
        )


def print_ratios(points: list[Point], genpin: MainJob) -> None:
    print(f"| Peer's search alone, against genpin's {genpin.cpu_us:.1f} µs | Floor | Mean 0.95 |")
    print("|---|---|---|")
    best = winners(points)
    for shards, library in sorted({key[1:] for key in best}):
        cells = [
            f"{point.cpu_us:,.0f} µs, {point.cpu_us / genpin.cpu_us:.1f} x"
            if (point := best.get((target, shards, library)))
            else "not reached"
            for target in TARGETS
        ]
        print(f"| {NAMES[library]}, {_layout(shards)} | {' | '.join(cells)} |")


def _layout(shards: int) -> str:
    return "unsharded" if shards == 1 else f"{shards} shards"


def _frontier(pairs: list[tuple[float, float]]) -> list[tuple[float, float]]:
    """The (cost, recall) pairs that no cheaper pair matches."""
    kept: list[tuple[float, float]] = []
    for cost, recall in sorted(pairs):
        if not kept or recall > kept[-1][1]:
            kept.append((cost, recall))
    return kept


def plot(points: list[Point], genpin: MainJob | None, out: Path) -> None:
    figure = Figure(figsize=(10, 4), layout="constrained")
    panels = figure.subplots(1, 2, sharey=True)
    for axes, kind in zip(panels, ("mean", "worst"), strict=True):
        for library, shards in sorted({(p.design.library, p.design.shards) for p in points}):
            own = [p for p in points if (p.design.library, p.design.shards) == (library, shards)]
            costs, recalls = zip(
                *_frontier([(p.cpu_us, getattr(p, f"{kind}_recall")) for p in own]), strict=True
            )
            label = f"{NAMES[library]}, {_layout(shards)}, search only"
            style = ".-" if shards == 1 else ".--"
            axes.plot(recalls, costs, style, color=COLOURS[library], label=label)
        if genpin:
            label = "genpin, 64 shards, whole request"
            recall = getattr(genpin, f"{kind}_recall")
            axes.plot(recall, genpin.cpu_us, "*", color="#1a8a4a", markersize=15, label=label)
        axes.axvline(0.95, color="grey", linewidth=0.8)
        axes.set(xlabel=f"{kind} recall of the top 200", yscale="log")
        axes.grid(alpha=0.25)
    panels[0].yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    panels[0].yaxis.set_major_formatter("{x:,.0f}")
    panels[0].yaxis.set_minor_formatter("")
    panels[0].set_ylabel("CPU µs a request")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=3)
    figure.savefig(out, dpi=110)
