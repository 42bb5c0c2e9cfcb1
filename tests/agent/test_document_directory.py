import errno
import os
import pickle

import pytest

from fleetgrad.agent.document_directory import DocumentDirectory
from fleetgrad.agent.store import FileStore


def test_copy_in_another_process_keeps_its_state_and_writes(tmp_path):
    """A controller that holds one is returned from a process pool, as in examples/plants."""
    directory = DocumentDirectory(tmp_path)
    directory.has_failed = True
    copy = pickle.loads(pickle.dumps(directory))
    assert copy.has_failed and copy.write_document("name", {"value": 1})
    assert directory.read_document("name", dict) == {"value": 1}


def test_document_on_a_disk_that_fails_every_call_is_not_deleted(tmp_path, monkeypatch):
    """batch-1: the disk may work again after a restart."""
    directory = DocumentDirectory(tmp_path)
    directory.write_document("name", {"id": "a"})

    def raise_error(*_, **__):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch:
        for owner, name in ((os, "stat"), (FileStore, "read"), (FileStore, "write")):
            patch.setattr(owner, name, raise_error)
        is_deleted = directory.delete_document("name", "a")
    assert not is_deleted
    assert directory.delete_document("name", "a") and directory.delete_document("absent", "a")


@pytest.mark.parametrize("is_read", [False, True])
@pytest.mark.parametrize("later_id", [None, "a", "b"])
def test_document_on_an_unmounted_volume_is_not_deleted(tmp_path, is_read, later_id):
    """batch-2: the path leads to the empty mount point, and the volume may return."""
    directory = DocumentDirectory(path := tmp_path / "state")
    (DocumentDirectory(path) if is_read else directory).write_document("name", {"id": "a"})
    if is_read:
        directory.read_document("name", dict)
    path.rename(tmp_path / "volume")
    if later_id:
        directory.write_document("name", {"id": later_id})
    assert not directory.delete_document("name", "a")
    assert directory.write_document("name", {"id": "c"}) and directory.delete_document("name", "c")
