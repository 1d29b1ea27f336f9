"""Compares two greedy rules for placing replicas that join one at a time, in random order."""

import random
from collections.abc import Callable

SHARDS, ZONES, TRIALS = 64, 3, 1000

Rank = Callable[[list[int], int], tuple[int, ...]]
RULES: dict[str, Rank] = {
    "emptiest shard, then zone": lambda shard, zone: (len(shard), shard.count(zone)),
    "zone, then emptiest shard": lambda shard, zone: (len(shard) >= ZONES, shard.count(zone), len(shard)),
}


def shards_with_a_zone_twice(rank: Rank, order: list[int]) -> int:
    shards: list[list[int]] = [[] for _ in range(SHARDS)]
    for zone in order:
        ranks = [rank(shard, zone) for shard in shards]
        shards[ranks.index(min(ranks))].append(zone)
    return sum(len(set(shard)) < ZONES for shard in shards)


def main() -> None:
    chance = random.Random(0)
    orders = [chance.sample(list(range(ZONES)) * SHARDS, ZONES * SHARDS) for _ in range(TRIALS)]
    for name, rank in RULES.items():
        counts = [shards_with_a_zone_twice(rank, order) for order in orders]
        flawed = sum(count > 0 for count in counts)
        print(f"{name}: {flawed} of {TRIALS} clusters flawed, at worst in {max(counts)} shards")


if __name__ == "__main__":
    main()
