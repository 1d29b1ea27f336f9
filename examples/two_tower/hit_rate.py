#!/usr/bin/env python3
"""Ask a cluster for each held-out user's candidates, and compare its hit rate with the offline one."""

import argparse
import json
from pathlib import Path

from genpin import Client, Request


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("export", type=Path, help="what train.py wrote")
    parser.add_argument("--cluster", type=Path, required=True, help="a local cluster's directory")
    args = parser.parse_args()

    users = [json.loads(line) for line in (args.export / "requests.jsonl").read_text().splitlines()]
    with Client.local(args.cluster) as client:
        served = [
            user["next"]
            in client.get(
                Request(user["item_ids"], exclude_item_ids=user["exclude_item_ids"], require_complete=True)
            ).item_ids
            for user in users
        ]
    offline = [user["offline_hit"] for user in users]
    print(f"offline hit rate: {sum(offline) / len(users):.4f}")
    print(f"cluster hit rate: {sum(served) / len(users):.4f}")
    print(f"they differ for {sum(a != b for a, b in zip(served, offline))} of {len(users)} users")


if __name__ == "__main__":
    main()
