"""Open bugs of backups."""

from types import SimpleNamespace

import pytest

from fleetgrad.deployment import backup


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="listed-8 (0.8.0): only a role's is sealed")
def test_backup_with_the_cluster_directory_holds_no_plain_server_key(tmp_path):
    private_key = bytes(range(32))
    client = SimpleNamespace(
        send_as_replica=lambda *_: SimpleNamespace(private_key=private_key), send_request=lambda *_: b"sealed"
    )
    backup._save_server_key(client, None, tmp_path)
    assert private_key not in [path.read_bytes() for path in tmp_path.iterdir()]
