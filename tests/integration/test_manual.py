"""The links of the manual lead to existing pages and headings, and the journal's index is complete."""

import re

import pytest

from tools.support.local_cluster import REPOSITORY

JOURNAL_INDEX = REPOSITORY / "journal" / "README.md"
PAGES = sorted([*REPOSITORY.glob("*.md"), *(REPOSITORY / "docs").rglob("*.md")])


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def check_links(page):
    for path, anchor in re.findall(r"\]\(([^):#\s]*)#?([^):\s]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        assert not anchor or anchor in list_anchors(target), f"{path}#{anchor}"


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.stem)
def test_links_resolve(page):
    check_links(page)


def test_journal_index_links_resolve():
    check_links(JOURNAL_INDEX)


def test_journal_index_lists_every_entry_once():
    listed_names = re.findall(r"^- \[.*?\]\(([\w-]+\.md)\)", JOURNAL_INDEX.read_text(), re.MULTILINE)
    entry_names = [path.name for path in JOURNAL_INDEX.parent.glob("*.md") if path != JOURNAL_INDEX]
    assert sorted(listed_names) == sorted(entry_names), "journal/README.md needs one list item for each entry"
