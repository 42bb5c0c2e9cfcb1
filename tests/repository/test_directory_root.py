import pytest

from fleetgrad.repository import stores


def test_upload_does_not_recreate_a_root_that_vanishes_during_it(tmp_path, monkeypatch):
    """campaign-1."""
    root, create_directory = tmp_path / "repository", stores.create_directory_durably
    (store := stores.DirectoryStore(str(root))).create_object(stores.DESCRIPTOR_KEY, b"{}")

    def move_root_and_create_directory(*arguments, **options):
        monkeypatch.undo()
        root.rename(tmp_path / "moved")
        create_directory(*arguments, **options)

    monkeypatch.setattr(stores, "create_directory_durably", move_root_and_create_directory)
    with pytest.raises(stores.UnreachableRepositoryError):
        store.create_object("log/000000/000/1", b"entries")
    assert not root.exists()
