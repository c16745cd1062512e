"""The documents have no broken link, and cover every health check."""

import re

from harness import REPOSITORY_ROOT

DOCUMENT_DIRECTORIES = ("bench", "docs", "experiments", "journal", "tests")


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_link_valid(document_path, link):
    name, _, anchor = link.partition("#")
    path = document_path.parent / name if name else document_path
    return path.exists() and (not anchor or anchor in list_anchors(path))


def test_links_have_targets():
    paths = [*REPOSITORY_ROOT.glob("*.md"),
             *(path for name in DOCUMENT_DIRECTORIES for path in (REPOSITORY_ROOT / name).rglob("*.md"))]
    assert [f"{path.name}: {link}" for path in paths
            for link in re.findall(r"\]\((?!http)([^)]+)\)", path.read_text())
            if not is_link_valid(path, link)] == []


def test_every_health_check_has_a_definition_and_a_procedure():
    source = (REPOSITORY_ROOT / "src/policy/cluster_health.cc").read_text()
    codes = set(re.findall(r'"([A-Z]+_[A-Z_]+)"', source))
    assert "VOLUME_STALLED" in codes
    for name in ("api.md", "runbook.md"):
        table_rows = re.findall(r"^\|.*", (REPOSITORY_ROOT / "docs" / name).read_text(), re.MULTILINE)
        assert codes - set(re.findall(r"`(\w+)`", "".join(table_rows))) == set(), name
