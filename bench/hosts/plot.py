#!/usr/bin/env python3
"""Draws each second's p99 of a run as SVG, with its rollouts, from the directory that `report` wrote."""

import argparse
import json
from pathlib import Path

from figures import LIMIT_MS

WIDTH, HEIGHT, MARGIN, TOP_MS = 800, 260, 45, 60


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("--killed-at", type=float, help="the second in which a replica was killed")
    flags = parser.parse_args()
    report = json.loads((flags.run / "report.json").read_text())
    p99 = report["seconds"]["p99_ms"]

    def x(second: float) -> float:
        return round(MARGIN + (WIDTH - 2 * MARGIN) * second / len(p99), 1)

    def y(ms: float) -> float:
        return round(HEIGHT - MARGIN - (HEIGHT - 1.5 * MARGIN) * min(ms, TOP_MS) / TOP_MS, 1)

    def label(text: object, left: float, top: float, anchor: str = "start") -> None:
        print(f'<text x="{left}" y="{top}" text-anchor="{anchor}">{text}</text>')

    def line(points: list[tuple[float, float]], colour: str) -> None:
        path = " ".join(f"{x(second)},{y(ms)}" for second, ms in points)
        print(f'<polyline points="{path}" fill="none" stroke="{colour}"/>')

    print(
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" '
        'font-family="sans-serif" font-size="12">'
    )
    print(f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>')
    for rollout in json.loads((flags.run / "timeline.json").read_text())["publications"]:
        began, ended = ((rollout[key] - report["first_ns"]) / 1e9 for key in ("started_ns", "ended_ns"))
        if ended > 0:
            left = x(max(began, 0))
            print(f'<path d="M{left},{y(0)} V{y(TOP_MS)} H{x(ended)} V{y(0)}" fill="#e8f0fb"/>')
            label("from publish to acknowledgement", left + 4, y(3))
    for ms in range(0, TOP_MS + 1, 20):
        line([(0, ms), (len(p99), ms)], "#c33" if ms == LIMIT_MS else "#ccc")
        label(ms, MARGIN - 6, y(ms) + 4, "end")
    for second in range(0, len(p99) + 1, 60):
        label(f"{second} s", x(second), y(0) + 16, "middle")
    if flags.killed_at:
        line([(flags.killed_at, 10), (flags.killed_at, TOP_MS)], "#888")
        label("a replica is killed", x(flags.killed_at) + 4, y(54))
    line([(second + 0.5, ms) for second, ms in enumerate(p99)], "#14508c")
    label(f"p99 of each second in ms, at {round(report['rate'], -3):,} requests/s", MARGIN, 14)
    print("</svg>")


if __name__ == "__main__":
    main()
