"""Every relative link, anchor and cited file of the manual exists."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("clients/*/README.md")])
LINK = re.compile(r"\]\((?![a-z]+:)([^)#\s]*)#?([^)\s]*)\)")
CITED_FILE = re.compile(
    r"(?<![\w/.-])(?:benchmarks|deploy|examples|experiments|journal|scenarios|tests)/[\w/-]+\.\w+"
)
CITED_MODULE = re.compile(r"python -m ((?:experiments|fleetgrad|tests)[\w.]*)")

for_each_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))


def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.+)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


@for_each_page
def test_links_resolve(page):
    broken_links = []
    for path, anchor in LINK.findall(read_prose(page)):
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{path}#{anchor}")
    assert broken_links == []


@for_each_page
def test_cited_files_and_modules_exist(page):
    text = page.read_text()
    missing_names = [name for name in CITED_FILE.findall(text) if not (ROOT / name).exists()]
    for name in CITED_MODULE.findall(text):
        path = (ROOT / "src" if name.startswith("fleetgrad") else ROOT) / name.replace(".", "/")
        if not (path.with_suffix(".py").exists() or (path / "__main__.py").exists()):
            missing_names.append(name)
    assert missing_names == []


def test_links_within_the_journal_resolve():
    broken_links = [
        (page.name, path)
        for page in ROOT.glob("journal/**/*.md")
        for path, _ in LINK.findall(read_prose(page))
        if "../docs/" not in path and not (page.parent / path).exists()
    ]
    assert broken_links == []
