import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import pytest

from fleetgrad.errors import InputError
from fleetgrad.repository.errors import UnreachableRepositoryError
from fleetgrad.repository.stores import normalize_url, open_store


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("s3://bucket", "s3://bucket"),
        (" S3://bucket/a/b.c/ ", "s3://bucket/a/b.c"),
        ("/mnt/a/../log/", "/mnt/log"),
        ("file:///mnt/my%20log", "/mnt/my log"),
        ("/mnt/log-12:30", "/mnt/log-12:30"),
    ],
)
def test_url_is_normalized(text, expected):
    assert normalize_url(text) == expected


@pytest.mark.parametrize(
    "text",
    [
        *("", "gs://bucket/a", "https://host/bucket", "file://host/a", "host:/export"),
        *("s3://", "s3:/bucket", "s3:bucket", "s3://bucket/../a", "s3://host:9000/bucket"),
        *("s3://key:password@bucket/a", "s3://bucket/a?key=password", "ftp://user:password@host"),
    ],
)
def test_invalid_url_is_refused_without_repeating_credentials(text):
    with pytest.raises(InputError, match="repository URL") as caught:
        normalize_url(text)
    assert "password" not in str(caught.value)


@pytest.mark.parametrize("kind", ["directory", "s3"])
def test_exactly_one_concurrent_writer_creates_an_object(kind, request, tmp_path):
    store = open_store(request.getfixturevalue("minio").url if kind == "s3" else str(tmp_path / "store"))
    assert (store.list_names(""), store.read_object("top"), store.has_object("top")) == ([], None, False)
    assert store.create_object("top", b"")
    barrier = threading.Barrier(6)

    def create_object(key, writer_index):
        barrier.wait()
        return store.create_object(key, bytes([writer_index]) * 20_000)

    with ThreadPoolExecutor(6) as executor:
        for key in (f"a/b/{index}" for index in range(10)):
            results = list(executor.map(create_object, [key] * 6, range(6)))
            assert sum(results) == 1
            assert store.read_object(key) == bytes([results.index(True)]) * 20_000
    assert (sorted(store.list_names("")), store.list_names("a")) == (["a", "top"], ["b"])
    assert sorted(store.list_names("a/b")) == list("0123456789")
    assert (store.read_object("top"), store.has_object("top")) == (b"", True)


def test_stopped_server_is_unreachable_and_not_empty(minio):
    store = open_store(minio.url)
    with pytest.raises(UnreachableRepositoryError, match="NoSuchBucket"):
        open_store("s3://absent-bucket/a").list_names("")
    minio.kill_process()
    for method in (store.read_object, store.has_object, store.list_names):
        with pytest.raises(UnreachableRepositoryError, match=minio.url):
            method("a")


def test_log_object_does_not_recreate_an_absent_directory(tmp_path):
    with pytest.raises(UnreachableRepositoryError):
        open_store(str(tmp_path / "mount")).create_object("log/0", b"")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("may_change_owner", [True, False])
def test_object_gets_the_owner_of_the_repository_or_is_refused(tmp_path, monkeypatch, may_change_owner):
    def read_status(path, read=Path.stat, **options):
        status = read(path, **options)
        return os.stat_result((*status[:4], 12345, 54321, *status[6:])) if path == descriptor_path else status

    def change_owner(path, *ids, **_):
        if not may_change_owner:
            raise PermissionError
        owners[os.stat(path).st_ino] = ids

    store, owners, descriptor_path = open_store(str(tmp_path)), {}, tmp_path / "repository.json"
    store.create_object(descriptor_path.name, b"")
    monkeypatch.setattr(Path, "stat", read_status)
    monkeypatch.setattr(os, "chown", change_owner)
    with nullcontext() if may_change_owner else pytest.raises(UnreachableRepositoryError, match="uid=12345"):
        store.create_object("log/0/fence", b"")
    new_owners = [owners.get(path.stat().st_ino) for path in tmp_path.rglob("*") if path != descriptor_path]
    assert new_owners == [(12345, 54321)] * (3 if may_change_owner else 0)


@pytest.mark.parametrize("may_change_owner", [True, False])
def test_every_user_of_a_shared_repository_writes_objects_that_the_others_can_read(
    tmp_path, monkeypatch, may_change_owner
):
    def read_status(path, read=Path.stat, **options):
        status = read(path, **options)
        return os.stat_result((*status[:4], 12345, *status[5:])) if path == descriptor_path else status

    def change_owner(path, uid, gid, **_):
        if uid != -1 and not may_change_owner:
            raise PermissionError

    store, descriptor_path = open_store(str(tmp_path)), tmp_path / "repository.json"
    store.create_object(descriptor_path.name, b"")
    tmp_path.chmod(0o770)
    descriptor_path.chmod(0o660)
    monkeypatch.setattr(Path, "stat", read_status)
    monkeypatch.setattr(os, "chown", change_owner)
    assert store.create_object("log/0/segment", b"")
    modes = [(tmp_path / key).stat().st_mode & 0o777 for key in ("", "log", "log/0", "log/0/segment")]
    assert modes == [0o770, 0o775, 0o775, 0o644]
