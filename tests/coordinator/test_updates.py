"""A device chooses both versions of a fetch, so an uncached pair must not cost work for every block."""

from dataclasses import replace
from unittest.mock import patch

import pytest

from fleetgrad.coordinator import updates
from fleetgrad.coordinator.updates import UpdateSource
from fleetgrad.policy import update_codec
from fleetgrad.protocol.messages import MAX_PARTS_PER_REQUEST, Fetch, Query
from fleetgrad.storage.archive import Archive
from tests.coordinator.harness import Coordinator, list_parts


@pytest.fixture
def reader(tmp_path):
    """With `rotation_versions` of 10, versions 31 to 40 change block 3 only."""
    Coordinator(path=tmp_path / "archive.sqlite").commit_versions(70)
    return Archive(tmp_path / "archive.sqlite", read_only=True)


def test_update_of_every_pair_of_versions_is_their_encoded_difference(reader):
    source = UpdateSource(reader)
    for target_version in range(1, 71, 3):
        for base_version in range(0, target_version + 1, 2):
            parts = list_parts(source, Fetch(base_version, target_version, 0, MAX_PARTS_PER_REQUEST))
            base, target = map(reader.get_coefficients, (base_version, target_version))
            expected = update_codec.encode_update(target.compute_deltas_from(base))
            assert b"".join(part.data for part in parts) == expected


def test_new_pair_of_versions_encodes_only_the_blocks_with_a_new_difference(reader):
    source = UpdateSource(reader)
    list_parts(source, Fetch(0, 33))
    with patch.object(update_codec, "_encode_block", wraps=update_codec._encode_block) as encode_block:
        list_parts(source, Fetch(0, 37))
    assert [call.args[0] for call in encode_block.call_args_list] == [3]


def test_catch_up_to_a_new_head_does_not_rebuild_its_base():
    coordinator = Coordinator(rotation_versions=100)
    coordinator.commit_versions(320)
    archive, base_versions = coordinator.archive, range(1, 60)
    source = UpdateSource(archive)
    for base_version in base_versions:
        list_parts(source, Fetch(base_version))
    coordinator.commit_versions(1)
    list_parts(source, Fetch(base_versions[0]))  # encodes the new delta of the active block
    with (
        patch.object(archive, "get_coefficients", side_effect=AssertionError),
        patch.object(archive, "has_version", side_effect=AssertionError),
    ):
        parts_by_base = {
            version: list_parts(source, Fetch(version, part_count=8)) for version in base_versions
        }
    for base_version, parts in parts_by_base.items():
        deltas = archive.get_coefficients(321).compute_deltas_from(archive.get_coefficients(base_version))
        assert b"".join(part.data for part in parts) == update_codec.encode_update(deltas)


@pytest.mark.parametrize("queries", [(), (Query(1, bytes(8)),)])
def test_replies_to_one_fetch_differ_only_in_their_parts_and_outcomes(monkeypatch, queries):
    monkeypatch.setattr(updates, "PART_SIZE", 64)
    coordinator = Coordinator()
    coordinator.commit_versions(3)
    fetch = Fetch(1, part_count=MAX_PARTS_PER_REQUEST)
    replies = coordinator.clients[0].request(fetch=fetch, queries=queries)
    parts = list_parts(UpdateSource(coordinator.archive), fetch)
    assert len(parts) > 3 and len(parts[-1].data) < 64
    assert len(replies[0].outcomes) == len(queries)
    assert replies[0].part == parts[0]
    assert replies[1:] == [replace(replies[0], part=part, outcomes=()) for part in parts[1:]]


def test_base_that_was_pruned_after_a_catch_up_is_answered_from_version_0(reader):
    source = UpdateSource(reader)
    assert list_parts(source, Fetch(5, 33))[0].base_version == 5
    with patch.object(reader, "has_version", lambda version: version != 5):
        assert list_parts(source, Fetch(5, 37)) == list_parts(source, Fetch(0, 37))


def test_versions_of_different_checkpoints_share_their_unchanged_blocks(reader):
    assert reader.get_coefficients(33).get_block(1) is reader.get_coefficients(49).get_block(1)


def test_old_fetches_do_not_evict_the_updates_of_online_agents():
    coordinator = Coordinator()
    coordinator.commit_versions(600)
    source, fetches = UpdateSource(coordinator.archive), [Fetch(0), Fetch(599), Fetch(400, 600), Fetch(2**60)]
    encodings = [source.find_parts(fetch, 1).data for fetch in fetches]
    for version in range(1, 300):
        for fetch in (Fetch(version), Fetch(version, version + 290)):
            assert not source.is_cached_fetch(fetch)
            list_parts(source, fetch)
    assert all(map(source.is_cached_fetch, fetches))
    assert all(source.find_parts(f, 1).data is data for f, data in zip(fetches, encodings, strict=True))
