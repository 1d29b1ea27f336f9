#!/usr/bin/env python3
"""Writes the Python client's messages from the public protos, to python/src or to the directory given."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def main() -> None:
    out = Path(sys.argv[1]) if sys.argv[1:] else ROOT / "python/src"
    protoc = ["protoc", "-Iproto", f"--python_out={out}", f"--pyi_out={out}"]
    names = ("candidates", "items")
    subprocess.run([*protoc, *(f"proto/genpin/v1/{name}.proto" for name in names)], cwd=ROOT, check=True)
    # protoc demands a runtime as new as itself, while TensorFlow and others cap theirs. The rest of what it
    # writes works from protobuf 4.25 on.
    demand = r"from google.protobuf import runtime_version.*?\n|_runtime_version\.Validate.*?\n\)\n"
    for module in (out / f"genpin/v1/{name}_pb2.py" for name in names):
        module.write_text(re.sub(demand, "", module.read_text(), flags=re.DOTALL))


if __name__ == "__main__":
    main()
