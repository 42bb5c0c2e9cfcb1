"""The runtime directory holds a document for one device and one boot."""

from dataclasses import replace

import pytest

from fleetgrad.agent import boot_store
from fleetgrad.agent.boot_store import open_boot_store
from tests.agent.vectors import IDENTITY

DOCUMENT = {"expiry_time": 1.0}


def test_document_is_visible_only_to_the_same_device_cluster_and_boot(tmp_path, monkeypatch):
    open_boot_store(tmp_path, IDENTITY).write("lease", DOCUMENT)
    assert open_boot_store(tmp_path, IDENTITY).read("lease") == DOCUMENT
    for changes in ({"name": "other"}, {"server_public_key": bytes(range(32))}):
        assert open_boot_store(tmp_path, replace(IDENTITY, **changes)).read("lease") is None
    (path := tmp_path / "boot_id").write_text("another boot")
    monkeypatch.setattr(boot_store, "_BOOT_ID_PATH", path)
    assert open_boot_store(tmp_path, IDENTITY).read("lease") is None


@pytest.mark.parametrize("fault", ["absent", "symlink", "writable_by_others"])
def test_unusable_runtime_directory_gives_no_store(tmp_path, fault):
    open_boot_store(tmp_path, IDENTITY)
    (directory,) = tmp_path.iterdir()
    if fault == "symlink":
        directory.symlink_to(directory.rename(tmp_path / "target"))
    elif fault == "writable_by_others":
        directory.chmod(0o777)
    assert open_boot_store(tmp_path / "absent" if fault == "absent" else tmp_path, IDENTITY) is None
