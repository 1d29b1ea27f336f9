"""Runs the code blocks that the README and the guides mark with `<!-- tested -->`, and checks their links."""

import re

import pytest
from manual import MANUAL, follow, marked_blocks

import generate_reference
from genpin.v1 import candidates_pb2 as pb
from harness.program import ROOT

PAGES = [ROOT / "README.md", *sorted(MANUAL.rglob("*.md"))]
TUTORIAL = MANUAL / "tutorial.md"


def test_the_tutorial_works(tmp_path):
    follow(marked_blocks(TUTORIAL), tmp_path)


def steps_assumed_by(blocks):
    """Those of the tutorial's first three that make what the blocks use."""
    start, export, publish, *_ = marked_blocks(TUTORIAL)
    code = "".join(code for _, code in blocks)
    if "cluster up --dir out/cluster" in code:
        return []
    if "out/cluster" in code:
        return [start, export, publish]
    return [export] if "out/run" in code else []


@pytest.mark.parametrize(
    "page", [page for page in PAGES if page != TUTORIAL and marked_blocks(page)], ids=lambda page: page.name
)
def test_commands_work(tmp_path, page):
    blocks = marked_blocks(page)
    follow(steps_assumed_by(blocks) + blocks, tmp_path)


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


def test_the_api_page_has_every_field():
    page = (MANUAL / "reference/api.md").read_text()
    fields = [*pb.CandidatesRequest.DESCRIPTOR.fields, *pb.CandidatesResponse.DESCRIPTOR.fields]
    assert [field.name for field in fields if f"`{field.name}`" not in page] == []


def test_the_pages_agree_on_whether_a_client_can_crowd_out_others():
    promised = "no client can crowd out the others" in (ROOT / "docs/reference/api.md").read_text()
    assert promised != ("can take a gateway's capacity" in (ROOT / "docs/reference/limits.md").read_text())
