#!/usr/bin/env python3
"""Records clusters under faults, one for each seed, and judges the records. See README.md."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import faults
import wire

HERE = Path(__file__).resolve().parent
_INSIDE = "/run/lab"
_ENVIRONMENT = {
    "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin",
    "TMPDIR": f"{_INSIDE}/work",
    "HOME": f"{_INSIDE}/work",
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": "dummy",
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "GRPC_VERBOSITY": "NONE",
    "PYTHONDONTWRITEBYTECODE": "1",
    "GRPC_ENABLE_FORK_SUPPORT": "0",
}


def record(folder: Path, seed: int, options: argparse.Namespace) -> bool:
    """Plays the seed in namespaces of its own, which have no route out, and whose processes end with it."""
    for part in "logs", "record", "work":
        (folder / part).mkdir(parents=True)
    script = f'mount -t tmpfs none /run && mkdir {_INSIDE} && mount --bind "$0" {_INSIDE}'
    script += " && mount -t tmpfs none /dev/shm"  # OpenMP registers there by pid, and each seed has the same
    script += ' && ip link set lo up && "$@"; exit $?'
    sandbox = ["unshare", "-nmpf", "--kill-child", "--mount-proc", "bash", "-c", script, str(folder)]
    play = [
        sys.executable,
        str(HERE / "play.py"),
        _INSIDE,
        json.dumps(vars(options) | {"seed": seed}, default=str),
    ]
    limit = ["timeout", "--foreground", "--signal=KILL", str(options.seconds + 600)]
    with (folder / "logs/play.log").open("w") as log:
        code = subprocess.call(
            limit + sandbox + play, env=_ENVIRONMENT, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )
    shutil.rmtree(folder / "work")
    if code:
        print(f"Seed {seed} could not be played to its end: see {folder}/logs/play.log")
    return code == 0


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("seeds", type=int, nargs="+", help="all are played at once")
    parser.add_argument("--seconds", type=float, default=300, help="of faults")
    parser.add_argument("--rate", type=float, default=800, help="requests a second, for each seed")
    parser.add_argument(
        "--catalog", type=int, default=60_000, help="items that exports draw on, up to 450,000"
    )
    parser.add_argument("--feed", type=float, default=0.15, help="the share of a feed's requests, up to 0.9")
    parser.add_argument(
        "--memory", nargs=2, metavar=("REPLICA", "GATEWAY"), help="limits, such as 200MiB 400MiB"
    )
    parser.add_argument("--faults", nargs="+", choices=faults.NAMES, metavar="FAULT", help="draw only these")
    parser.add_argument(
        "--genpin", type=os.path.abspath, default=wire.ROOT / "build/bin/genpin", help="the program"
    )
    parser.add_argument(
        "--upgrade-from",
        type=os.path.abspath,
        help="the last release's program, which the cluster starts with",
    )
    parser.add_argument(
        "--keep", type=Path, help="a new directory for logs and records, which else stay only on failure"
    )
    options = parser.parse_args()
    needed = ["ip", "nft", "unshare", "etcd", "weed", str(options.genpin)]
    lacking = [name for name in needed if not shutil.which(name, path=_ENVIRONMENT["PATH"])] + [
        "root"
    ] * bool(os.geteuid())
    if lacking:
        parser.error(f"it needs {', '.join(lacking)}")
    if not 10_000 <= options.catalog <= 450_000:
        parser.error("--catalog must be from 10,000 to 450,000")

    top = (options.keep or Path(tempfile.mkdtemp(prefix="genpin-record-"))).resolve()
    print(f"Recording in {top}", flush=True)
    folders = [top / str(seed) for seed in options.seeds]
    with ThreadPoolExecutor(len(folders)) as pool:
        played = list(pool.map(record, folders, options.seeds, [options] * len(folders)))
    whole = [folder for folder, ended in zip(folders, played) if ended]
    code = subprocess.call([sys.executable, HERE / "judge.py", *whole]) if whole else 2
    code = code or 2 * (not all(played))
    if not code and not options.keep:
        shutil.rmtree(top)
    return code


if __name__ == "__main__":
    raise SystemExit(main())
