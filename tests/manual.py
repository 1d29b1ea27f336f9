"""Follows the manual's code blocks as a reader would."""

import os
import re
import subprocess
import sys
from pathlib import Path

from harness.program import ENVIRONMENT, GENPIN, ROOT, genpin

MANUAL = ROOT / "docs"


def marked_blocks(page, mark="tested"):
    return re.findall(f"<!-- {mark} -->\n```(sh|python)\n(.*?)```", page.read_text(), re.DOTALL)


def follow(blocks, directory):
    """Runs the blocks in what looks like the top of a checkout, and then stops any cluster that they left."""
    assert blocks
    for name in ("tools", "examples", "proto"):
        (directory / name).symlink_to(ROOT / name)
    path = os.pathsep.join([str(GENPIN.parent), str(Path(sys.executable).parent), os.environ["PATH"]])
    env = ENVIRONMENT | {"PATH": path, "PYTHONPATH": str(ROOT / "python/src")}
    del env["GENPIN_UNSEALED"]  # which other tests set, and a reader has not
    try:
        for language, code in blocks:
            if file := re.match(r"# (\w+\.py)\n", code):
                (directory / file[1]).write_text(code)
                continue
            shell = ["bash", "-euo", "pipefail"] if language == "sh" else [sys.executable]
            subprocess.run([*shell, "-c", code], cwd=directory, env=env, check=True, timeout=900)
    finally:
        for description in directory.glob("**/cluster.json"):
            if description.parent.name != "default":  # A store's settings have the same name.
                genpin("cluster", "down", "--dir", description.parent)
