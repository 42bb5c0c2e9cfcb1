import contextlib
import os
import random

import pytest

from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.repository.errors import DamagedRepositoryError, FencedError, UnreachableRepositoryError
from fleetgrad.repository.keys import create_recovery_key, encode_recovery_key, read_recovery_key
from fleetgrad.repository.log import create_repository, open_linked_repository, open_repository
from fleetgrad.repository.objects import DESCRIPTOR_KEY, Deployment, Secrets, format_key
from fleetgrad.repository.uploader import MAX_SEGMENT_BYTES, Uploader
from tests.repository.stores import MemoryLog, MemoryStore

RECOVERY_KEY = create_recovery_key()
SECRETS = Secrets(os.urandom(32))
DEPLOYMENT = Deployment(())


def create_empty_repository(store=None, **options):
    store = store or MemoryStore()
    return create_repository(store, derive_public_key(RECOVERY_KEY), SECRETS, DEPLOYMENT, **options)


def create_filled_repository(entry_count=3):
    repository, log = create_empty_repository(), MemoryLog()
    uploader = Uploader(repository, 0, DEPLOYMENT)
    for _ in range(entry_count):
        uploader.upload_log(log.append_entry(b"rollout key"))
    return repository, uploader, log


def read_entries(store):
    return [data for item in open_repository(store, RECOVERY_KEY).iterate_objects() for data in item.entries]


def test_only_the_recovery_key_or_the_server_key_opens_the_log():
    repository, _, log = create_filled_repository()
    store, link = repository.store, repository.create_link(0, SECRETS.server_private_key, 0.0)
    content = b"".join(store.objects.values())
    assert b"rollout key" not in content and SECRETS.server_private_key not in content
    assert read_entries(store) == log.entries
    assert open_linked_repository(store, link, SECRETS.server_private_key).read_head().head_index == 3
    with pytest.raises(InputError, match="recovery key is not that of"):
        open_repository(store, create_recovery_key())
    with pytest.raises(InputError, match="another server key"):
        open_linked_repository(store, link, os.urandom(32))


def test_recovery_key_survives_an_editor(tmp_path):
    path = tmp_path / "recovery.key"
    path.write_bytes(b"\xef\xbb\xbf " + encode_recovery_key(RECOVERY_KEY).upper() + b"\r\n")
    assert read_recovery_key(path) == RECOVERY_KEY
    for content in (b"", b"abcd", b"\xff" * 32):
        path.write_bytes(content)
        with pytest.raises(InputError, match="is not a recovery key"):
            read_recovery_key(path)


def test_creation_refuses_a_used_store_unless_it_is_repeated():
    repository = create_empty_repository(seed=b"a")
    assert create_empty_repository(repository.store, seed=b"a").repository_id == repository.repository_id
    for store in (repository.store, MemoryStore({"notes.txt": b""})):
        with pytest.raises(InputError, match="is not empty"):
            create_empty_repository(store)


def test_store_without_conditional_writes_is_refused():
    class OverwritingStore(MemoryStore):
        def create_object(self, key, data):
            self.objects[key] = data
            return True

    with pytest.raises(InputError, match="no conditional writes"):
        create_empty_repository(OverwritingStore())


@pytest.mark.parametrize("key", [DESCRIPTOR_KEY, *map(format_key, range(4))])
def test_damaged_or_missing_object_is_named(key):
    objects = create_filled_repository()[0].store.objects
    data = objects.pop(key)
    del objects["first-fence"]  # it replaces a damaged object 0
    flipped = [data[:i] + bytes([data[i] ^ 16]) + data[i + 1 :] for i in range(0, len(data), 7)]
    other_object = objects[format_key(2 if key == format_key(1) else 1)]
    for changed in [None, b"", data[:10], data[:35], data[:-1], data + b"0", other_object, *flipped]:
        with pytest.raises((DamagedRepositoryError, UnreachableRepositoryError), match=key):
            read_entries(MemoryStore(objects | ({} if changed is None else {key: changed})))


def test_lookup_by_index_or_version_reads_few_objects():
    repository = create_filled_repository(1200)[0]
    repository.store.request_count = 0
    assert repository.find_object(index=1001).sequence == 1001
    assert repository.find_object(version=75).sequence == 8
    assert repository.store.request_count <= 2 * (8 + 12)
    with pytest.raises(InputError, match="ends before index=1201"):
        repository.find_object(index=1201)


def test_backlog_is_split_into_bounded_segments():
    repository, uploader, log = create_filled_repository(0)
    for _ in range(9):
        log.append_entry(bytes(MAX_SEGMENT_BYTES // 4))
    assert uploader.upload_log(log) == 9
    assert [len(item.entries) for item in repository.iterate_objects()] == [0, 4, 4, 1]


def test_emptied_store_is_unreachable_and_gets_no_object():
    repository, uploader, log = create_filled_repository()
    repository.store.objects.clear()
    with pytest.raises(UnreachableRepositoryError):
        uploader.upload_log(log.append_entry())
    assert not repository.store.objects


def test_store_that_was_reset_to_an_earlier_state_is_filled_again():
    repository, uploader, log = create_filled_repository()
    earlier_objects = dict(repository.store.objects)
    uploader.upload_log(log.append_entry())
    repository.store.objects = earlier_objects
    uploader.upload_log(log.append_entry())
    assert read_entries(repository.store) == log.entries


def test_fence_replaces_the_secrets_and_stops_even_an_idle_uploader():
    repository, uploader, log = create_filled_repository()
    secrets = Secrets(os.urandom(32))
    fence = repository.create_fence(secrets, DEPLOYMENT)
    with pytest.raises(FencedError, match="epoch=1"):
        uploader.upload_log(log)
    assert Uploader(repository, fence.epoch, DEPLOYMENT).upload_log(log.append_entry()) == 4
    assert repository.read_secrets(RECOVERY_KEY) == secrets


def test_deleted_fence_does_not_readmit_the_old_cluster():
    repository, uploader, log = create_filled_repository()
    fence = repository.create_fence(SECRETS, DEPLOYMENT)
    del repository.store.objects[fence.key]
    with pytest.raises(DamagedRepositoryError, match=fence.key):
        uploader.upload_log(log.append_entry())


def test_lagging_replica_is_accepted_but_a_shorter_divergent_copy_is_fenced():
    repository, _, log = create_filled_repository(20)
    uploader, prefix = Uploader(repository, 0, DEPLOYMENT), MemoryLog(log.entries[:5])
    assert uploader.upload_log(prefix) == 5
    with pytest.raises(FencedError, match="index=6"):
        uploader.upload_log(prefix.append_entry())


@pytest.mark.parametrize("seed", range(30))
def test_confirmed_entries_survive_races_of_copies_and_takeovers(seed):
    rng, objects = random.Random(seed), create_empty_repository().store.objects
    writers, confirmed_entries = [], set()

    def add_writer(epoch, log):
        repository = open_repository(MemoryStore(objects), RECOVERY_KEY)
        writers.append((repository, epoch, log, Uploader(repository, epoch, DEPLOYMENT)))

    def run_step(running_writer=None):
        repository, epoch, log, uploader = writer = rng.choice(writers[-3:])
        if writer is running_writer:
            return
        draw, store = rng.random(), repository.store
        store.loses_next_reply = rng.random() < 0.1
        is_interrupted = running_writer is None and rng.random() < 0.5
        store.before_next_create = (lambda: run_step(writer)) if is_interrupted else None
        with contextlib.suppress(FencedError, UnreachableRepositoryError):
            if draw < 0.1:
                fence = repository.create_fence(SECRETS, DEPLOYMENT)
                entries = read_entries(store)[: fence.head_index]
                assert confirmed_entries <= set(entries)
                add_writer(fence.epoch, MemoryLog(entries))
            elif draw < 0.25:
                add_writer(epoch, rng.choice([log, MemoryLog(log.entries)]))
            else:
                index = uploader.upload_log(log.append_entry() if draw < 0.8 else log)
                confirmed_entries.update(log.entries[:index])

    add_writer(0, MemoryLog())
    for _ in range(80):
        run_step()
    assert confirmed_entries and confirmed_entries <= set(read_entries(MemoryStore(objects)))


def test_loss_of_the_last_objects_is_named_without_a_confirmation():
    repository, uploader, log = create_filled_repository()
    for _ in range(2):
        uploader.upload_segment(log.append_entry())
    for sequence in (5, 4):
        del repository.store.objects[format_key(sequence)]
        with pytest.raises(DamagedRepositoryError, match=format_key(sequence)):
            read_entries(repository.store)


def test_backlog_passes_a_link_on_which_large_writes_time_out():
    class SlowStore(MemoryStore):
        def create_object(self, key, data):
            if len(data) > 300_000:
                raise UnreachableRepositoryError("injected timeout")
            return super().create_object(key, data)

    repository, log = create_empty_repository(SlowStore()), MemoryLog()
    uploader = Uploader(repository, 0, DEPLOYMENT)
    for _ in range(100):
        log.append_entry(bytes(50_000))
    for _ in range(50):
        with contextlib.suppress(UnreachableRepositoryError):
            uploader.upload_segment(log)
    assert read_entries(repository.store) == log.entries


class StoreWithoutNotFound(MemoryStore):
    """Answers 403 instead of 404 for a missing key."""

    def read_object(self, key):
        if (data := super().read_object(key)) is None:
            raise UnreachableRepositoryError(f"403 Forbidden for key={key}")
        return data

    def has_object(self, key):
        return self.read_object(key) is not None


def test_store_that_forbids_the_read_of_a_missing_key_is_refused():
    """outside-13 (0.8.0)."""
    with pytest.raises(UnreachableRepositoryError, match=r"must give status 404.*403 Forbidden"):
        create_empty_repository(store := StoreWithoutNotFound())
    assert not store.list_names("")
