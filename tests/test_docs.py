"""Runs the code blocks that the README and the guides mark with `<!-- tested -->`, and checks their links."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import generate_reference
from harness.program import GENPIN, ROOT, genpin

MANUAL = ROOT / "docs"
PAGES = [ROOT / "README.md", *sorted(MANUAL.rglob("*.md"))]
TUTORIAL = MANUAL / "tutorial.md"


def marked_blocks(page):
    return re.findall(r"<!-- tested -->\n```(sh|python)\n(.*?)```", page.read_text(), re.DOTALL)


@pytest.fixture(scope="module")
def reader(tmp_path_factory):
    """Runs blocks in a directory that looks like the top of a checkout."""
    directory = tmp_path_factory.mktemp("docs")
    for name in ("tools", "examples", "proto"):
        (directory / name).symlink_to(ROOT / name)
    path = os.pathsep.join([str(GENPIN.parent), str(Path(sys.executable).parent), os.environ["PATH"]])
    env = os.environ | {"PATH": path, "PYTHONPATH": str(ROOT / "python/src")}

    def run(blocks):
        assert blocks
        for language, code in blocks:
            shell = ["bash", "-euo", "pipefail"] if language == "sh" else [sys.executable]
            subprocess.run([*shell, "-c", code], cwd=directory, env=env, check=True, timeout=900)

    yield run
    for description in directory.glob("**/cluster.json"):
        genpin("cluster", "down", "--dir", description.parent)


@pytest.fixture(scope="module")
def after_quick_start(reader):
    """The guides start from the README's first block. Its later ones end by stopping the cluster."""
    first, *later = marked_blocks(PAGES[0])
    reader([first])
    yield reader
    reader(later)


def test_the_tutorial_works(reader):
    reader(marked_blocks(TUTORIAL))


@pytest.mark.parametrize(
    "page", [page for page in PAGES[1:] if page != TUTORIAL and marked_blocks(page)], ids=lambda p: p.name
)
def test_commands_work(after_quick_start, page):
    after_quick_start(marked_blocks(page))


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_links_lead_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        assert not anchor or anchor in anchors(target)


def test_the_manual_lists_every_page():
    contents = (MANUAL / "README.md").read_text()
    assert [page.name for page in PAGES[1:] if f"({page.relative_to(MANUAL)})" not in contents] == [
        "README.md"
    ]


def test_the_list_of_flags_is_current():
    assert generate_reference.PAGE.read_text() == generate_reference.page(), "run tools/generate_reference.py"


def test_the_pages_agree_on_whether_a_client_can_crowd_out_others():
    promised = "no client can crowd out the others" in (ROOT / "docs/reference/api.md").read_text()
    assert promised != ("can take a gateway's capacity" in (ROOT / "docs/reference/limits.md").read_text())
