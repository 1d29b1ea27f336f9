"""Measure what a feed's page costs as one request with sources, and as separate requests.

A page has 200 fresh videos, 400 like four liked ones, and the user's best 1,000. The separate requests
neither exclude each other's answers nor share a cap, so they are the cheapest that could stand for it.
"""

import argparse
import json
import random
from collections import defaultdict
from pathlib import Path
from statistics import median

from harness.attribute_workload import Fields
from harness.benchmark import Benchmark, add_flags, say
from harness.checker import check_load

PAGES = 1000


def write_pages(requests: Path, out: Path) -> dict[str, Path]:
    """The same pages in each form, from the feed's file of requests."""
    rng = random.Random(1)
    with requests.open() as lines:
        feed = list(map(json.loads, lines))
    fresh = [
        one
        for each in feed
        if each["count"] == 200
        for one in each["filter"]
        if one["attribute"] == "uploaded"
    ]
    users = [each for each in feed if each["count"] == 1000 and len(set(each["item_ids"])) >= 8]
    forms = defaultdict[str, list[Fields]](list)
    for main in rng.sample(users, min(PAGES, len(users))):
        newest = rng.choice(fresh)
        liked = {"count": 400, "like_item_ids": rng.sample(sorted(set(main["item_ids"])), 4)}
        narrowed = [newest if one["attribute"] == "uploaded" else one for one in main["filter"]]
        forms["separate"] += [main | {"count": 200, "filter": narrowed}, main | liked, main]
        sources = [{"count": 200, "filter": [newest]}, liked, {"count": 1000}]
        forms["narrow first"].append(main | {"count": 0, "sources": sources})
        forms["broad first"].append(main | {"count": 0, "sources": sources[::-1]})
    files = {name: out / f"pages-{name.replace(' ', '-')}.jsonl" for name in forms}
    for name, path in files.items():
        path.write_text("\n".join(map(json.dumps, forms[name])))
    return files


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_flags(parser, feed=True)
    parser.set_defaults(feed=True)
    parser.add_argument("--rates", type=int, nargs="+", default=[50, 200], help="pages a second")
    parser.add_argument("--seconds", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=3)
    flags = parser.parse_args()
    benchmark = Benchmark(flags)
    files = write_pages(benchmark.exports[0].requests, flags.out)
    with benchmark.cluster() as cluster:
        for rate in flags.rates:
            costs = defaultdict[str, list[float]](list)
            for name, file in list(files.items()) * flags.repeats:
                each = 3 if name == "separate" else 1
                run = benchmark.run(
                    cluster, rate * each, flags.seconds, sample=5, flags=["--requests", file, "--vary"]
                )
                if not costs[name]:
                    check_load(cluster, run.load).require_pass()
                costs[name].append(each * (run.cpu_us["gateway"] + run.cpu_us["replica"]))
                roles = ", ".join(
                    f"{role} {each * run.cpu_us[role]:.0f} us" for role in ("gateway", "replica")
                )
                say(f"{rate} pages/s, {name}: {roles} a page; {run}")
            for name in list(files)[1:]:
                ratios = [one / apart for one, apart in zip(costs[name], costs["separate"])]
                print(
                    f"{rate} pages/s, {name}: {median(ratios):.2f} of separate ones (worst {max(ratios):.2f})"
                )


if __name__ == "__main__":
    main()
