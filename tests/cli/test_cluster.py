"""`cluster up` reports the repository's state as an archiver gives it."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fleetgrad.cli.cluster import _wait_for_repository
from fleetgrad.config.replica import ClusterLayout
from fleetgrad.server import admin_client
from fleetgrad.server.admin.documents import NO_ARCHIVER_DETAIL, RepositoryStatus


@pytest.mark.parametrize(
    ("details", "timeout_seconds", "expected_problem"),
    [
        ([NO_ARCHIVER_DETAIL, NO_ARCHIVER_DETAIL, ""], 600, ""),
        ([NO_ARCHIVER_DETAIL, "access denied"], 600, "the repository's state is unreachable: access denied"),
        ([NO_ARCHIVER_DETAIL], 0, "the repository's state is unreachable: no archiver answers"),
    ],
)
def test_start_waits_for_an_archiver(tmp_path, monkeypatch, details, timeout_seconds, expected_problem):
    client = Mock()
    client.get_status.side_effect = [
        SimpleNamespace(repository=RepositoryStatus("url", "unreachable" if d else "available", 0, 0, d))
        for d in details
    ]
    monkeypatch.setattr(admin_client, "AdminClient", Mock(return_value=client))
    assert _wait_for_repository(ClusterLayout(tmp_path), timeout_seconds) == ("url", expected_problem)
