"""The order of the changelog's upgrade steps."""

from pathlib import Path


def test_retention_is_deleted_before_the_replicas_restart():
    """steps-1: a replica reads `replica.toml` only when it starts."""
    changelog = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
    section = changelog.partition("\n## 0.9.0")[2].partition("\n## ")[0]
    assert section.index("Delete `retention_days = 30.0`") < section.index("Upgrade one replica at a time")
