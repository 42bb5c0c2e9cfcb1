"""A device chooses both versions of a fetch, so an uncached pair must not cost work for every block."""

from unittest.mock import patch

import pytest

from fleetgrad.coordinator.updates import UpdateSource
from fleetgrad.policy import update_codec
from fleetgrad.protocol.messages import MAX_PARTS_PER_REQUEST, Fetch
from fleetgrad.storage.archive import Archive
from tests.coordinator.harness import Coordinator


@pytest.fixture
def reader(tmp_path):
    """With `rotation_versions` of 10, versions 31 to 40 change block 3 only."""
    Coordinator(path=tmp_path / "archive.sqlite").commit_versions(70)
    return Archive(tmp_path / "archive.sqlite", read_only=True)


def test_update_of_every_pair_of_versions_is_their_encoded_difference(reader):
    source = UpdateSource(reader)
    for target_version in range(1, 71, 3):
        for base_version in range(0, target_version + 1, 2):
            parts = source.list_parts(Fetch(base_version, target_version, 0, MAX_PARTS_PER_REQUEST))
            base, target = map(reader.get_coefficients, (base_version, target_version))
            expected = update_codec.encode_update(target.compute_deltas_from(base))
            assert b"".join(part.data for part in parts) == expected


def test_new_pair_of_versions_encodes_only_the_blocks_with_a_new_difference(reader):
    source = UpdateSource(reader)
    source.list_parts(Fetch(0, 33))
    with patch.object(update_codec, "_encode_block", wraps=update_codec._encode_block) as encode_block:
        source.list_parts(Fetch(0, 37))
    assert [call.args[0] for call in encode_block.call_args_list] == [3]


def test_versions_of_different_checkpoints_share_their_unchanged_blocks(reader):
    assert reader.get_coefficients(33).get_block(1) is reader.get_coefficients(49).get_block(1)


def test_old_fetches_do_not_evict_the_updates_of_online_agents():
    coordinator = Coordinator()
    coordinator.commit_versions(600)
    source, fetches = UpdateSource(coordinator.archive), [Fetch(0), Fetch(599), Fetch(400, 600), Fetch(2**60)]
    parts = [source.list_parts(fetch)[0] for fetch in fetches]
    for version in range(1, 300):
        for fetch in (Fetch(version), Fetch(version, version + 290)):
            assert not source.is_cached_fetch(fetch)
            source.list_parts(fetch)
    assert all(map(source.is_cached_fetch, fetches))
    assert all(source.list_parts(fetch)[0] is part for fetch, part in zip(fetches, parts, strict=True))
