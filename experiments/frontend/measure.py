"""Measures the CPU that each interface costs at both ends, without any search.

./dev build genpin canned_gateway
./dev run python experiments/frontend/measure.py EXPORT/requests.jsonl stream:300000 unary:150000 http:5000
"""

import argparse
import json
import os
import subprocess
from pathlib import Path

BIN = Path(__file__).resolve().parents[2] / "build" / "bin"


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(args: argparse.Namespace, interface: str, rate: str) -> str:
    server = [args.server, args.certs / "node"] if args.certs else [args.server]
    with subprocess.Popen(server, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as gateway:
        assert gateway.stdout is not None
        grpc_port, http_port = gateway.stdout.readline().split()
        address = f"127.0.0.1:{http_port if interface == 'http' else grpc_port}"
        command = [args.generator, "load", "--gateway", address, "--requests", args.requests, "--json"]
        command += ["--rate", rate, "--seconds", str(args.seconds)]
        command += [] if interface == "stream" else [f"--{interface}"]
        command += ["--tls-dir", args.certs / "client"] if args.certs else []
        before = cpu_seconds(gateway.pid)
        load = json.loads(subprocess.check_output(command))
        gateway_us = 1e6 * (cpu_seconds(gateway.pid) - before) / load["sent"]
    return (
        f"{interface:6} {rate:>7}/s  gateway {gateway_us:6.1f} us"
        f"  generator {load['generator_cpu_us']:6.1f} us"
        f"  p50 {load['p50_ms']:.1f} ms  p99 {load['p99_ms']:.1f} ms  refused {load['refused']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("requests", type=Path)
    parser.add_argument("runs", nargs="+", metavar="INTERFACE:RATE")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--certs", type=Path, help="from `genpin certs`, to use TLS")
    parser.add_argument("--server", type=Path, default=BIN / "canned_gateway")
    parser.add_argument("--generator", type=Path, default=BIN / "genpin")
    args = parser.parse_args()
    for run in args.runs:
        interface, rate = run.split(":")
        print(measure(args, interface, rate), flush=True)


if __name__ == "__main__":
    main()
