"""Writes README.md from the titles of the journal's files. Run `python journal/create_index.py`."""

import re
from pathlib import Path

JOURNAL = Path(__file__).parent
INTRODUCTION = """# Journal

`decisions/` has one file for each design decision: the problem, every option with its numbers, and what failed.
`bugs/` has one file for each bug, grouped by subsystem. A file's name starts with the bug's ID, whose prefix has no meaning.
A file describes the code of its time. The [manual](../README.md#documentation) describes today's, and
[known issues](../README.md#known-issues) lists the bugs that are open. `python journal/create_index.py` writes this page.
"""  # noqa: E501


def format_entry(path: Path) -> str:
    title = path.read_text().partition("\n")[0].removeprefix("# ")
    return f"- [{path.stem}]({path.relative_to(JOURNAL)}): {title}"


def format_subsystem(directory: Path) -> str:
    paths = sorted(directory.glob("*.md"), key=lambda p: re.sub(r"\d+", lambda m: m[0].zfill(3), p.name))
    bug_ids = [re.sub(r"(-\d+[a-z]?)-.*", r"\1", path.stem) for path in paths]
    links = [f"[{bug_id}]({path.relative_to(JOURNAL)})" for bug_id, path in zip(bug_ids, paths, strict=True)]
    return f"### {directory.name}\n\n" + ",\n".join(links) + "\n"


def format_index() -> str:
    decisions = map(format_entry, sorted(JOURNAL.glob("decisions/*.md")))
    subsystems = map(format_subsystem, sorted(JOURNAL.glob("bugs/*")))
    return "\n".join([INTRODUCTION, "## Decisions\n", *decisions, "\n## Bugs\n", *subsystems])


if __name__ == "__main__":
    (JOURNAL / "README.md").write_text(format_index())
