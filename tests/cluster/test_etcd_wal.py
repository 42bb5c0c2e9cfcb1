"""The write-ahead log reader on constructed segments. The cluster tests run it on real ones."""

import errno
import os
import shutil
import struct
from unittest.mock import Mock

import google_crc32c
import pytest

from fleetgrad.storage.etcd_wal import LogPosition, WalReader


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def create_record(record_type, *integers, payload=b""):
    data = b"".join(bytes([number << 3]) + encode_varint(v) for number, v in enumerate(integers, 1))
    return record_type, data + (b"\x22" + encode_varint(len(payload)) + payload if payload else b"")


def create_entry(term, index, payload=b"entry"):
    return create_record(2, 0, term, index, payload=payload)


def create_state(term, commit_index):
    return create_record(3, term, 2**63, commit_index)


def encode_segment(*records):
    frames, checksum = b"", 0
    for record_type, data in (create_record(4), *records):
        checksum = google_crc32c.extend(checksum, data)
        record = bytes([8, record_type, 16]) + encode_varint(checksum)
        record += b"\x1a" + encode_varint(len(data)) + data if data else b""
        padding_bytes = -len(record) % 8
        header = len(record) | ((0x80 | padding_bytes) << 56 if padding_bytes else 0)
        frames += struct.pack("<Q", header) + record + bytes(padding_bytes)
    return frames


def write_segment(directory, number, content):
    path = directory / "member" / "wal" / f"{number:016x}-{0:016x}.wal"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content + bytes(4096))


def test_position_follows_overwrites_new_segments_and_snapshots(tmp_path):
    reader = WalReader(tmp_path)
    assert reader.read_position() is None
    records = [create_entry(2, 300, bytes(100_000)), create_entry(2, 301), create_state(2, 299)]
    write_segment(tmp_path, 0, encode_segment(*records))
    assert reader.read_position() == LogPosition(2, 299, (2, 301))

    write_segment(tmp_path, 0, encode_segment(*records, create_entry(3, 300), create_record(5, 200, 2)))
    write_segment(tmp_path, 1, encode_segment(create_state(3, 300)))
    assert reader.read_position() == WalReader(tmp_path).read_position() == LogPosition(3, 300, (3, 300))

    records = [create_state(3, 300), create_record(5, 9000, 4), create_state(4, 9000)]
    write_segment(tmp_path, 1, encode_segment(*records))
    assert reader.read_position() == LogPosition(4, 9000, (4, 9000))


def test_log_ends_before_a_torn_or_corrupt_entry(tmp_path):
    records = [create_entry(2, 100), create_state(2, 100)]
    content = encode_segment(*records, create_entry(2, 101, b"x" * 5000), create_entry(2, 102))
    term_offset = content.index(b"\x10\x02\x18" + encode_varint(101)) + 1
    for offset in (term_offset, term_offset + 2, term_offset + 4000):
        for damaged in (content[: offset + 1], content[:offset] + b"\x7f" + content[offset + 1 :]):
            write_segment(tmp_path, 0, damaged)
            assert WalReader(tmp_path).read_position() == LogPosition(2, 100, (2, 100))


def test_torn_or_corrupt_state_never_raises_the_position(tmp_path):
    records = [create_entry(2, 70_000), create_state(2, 20_000)]
    content = encode_segment(*records, create_state(2, 70_000))
    for offset in range(len(encode_segment(*records)) + 8, len(content)):
        for damaged in (content[:offset], content[:offset] + b"\x7f" + content[offset + 1 :]):
            reader = WalReader(tmp_path)
            write_segment(tmp_path, 0, damaged)
            position = reader.read_position()
            assert (position.term, position.commit_index) in ((2, 20_000), (2, 70_000))
            write_segment(tmp_path, 0, content)
            assert reader.read_position().commit_index == 70_000


@pytest.mark.parametrize(
    ("record", "expected_entry"),
    [
        pytest.param(create_entry(2, 11, b"/fleetgrad/v1/head"), (2, 10), id="read"),
        pytest.param(create_entry(2, 11, b"/fleetgrad/v1/entries/7"), (2, 10), id="trim"),
        pytest.param(
            create_entry(2, 11, b"/fleetgrad/v1/head /fleetgrad/v1/entries/7"), (2, 11), id="append"
        ),
        pytest.param(create_entry(2, 11, b"/fleetgrad/v1/removal/member"), (2, 11), id="removal decision"),
        pytest.param(create_record(2, 1, 2, 11), (2, 11), id="change of membership"),
        pytest.param(create_entry(3, 11), (3, 11), id="new term"),
        pytest.param(create_record(5, 11, 2), (2, 11), id="snapshot"),
    ],
)
def test_last_required_entry_is_the_last_that_a_majority_must_have(tmp_path, record, expected_entry):
    write_segment(
        tmp_path, 0, encode_segment(create_entry(2, 10), record, create_entry(expected_entry[0], 12))
    )
    reader = WalReader(tmp_path)
    reader.read_position()
    assert reader.last_required_entry == expected_entry


def fail_listings(monkeypatch, error_number):
    for name in ("listdir", "scandir"):
        monkeypatch.setattr(os, name, Mock(side_effect=OSError(error_number, "listing failed")))


@pytest.fixture
def reader(tmp_path):
    write_segment(tmp_path, 0, encode_segment(create_entry(2, 300)))
    reader = WalReader(tmp_path)
    reader.read_position()
    return reader


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EIO, errno.EMFILE])
def test_failed_listing_is_not_a_removed_segment(reader, monkeypatch, error_number):
    with monkeypatch.context() as patch:
        fail_listings(patch, error_number)
        with pytest.raises(OSError, match="listing failed"):
            reader.read_position()
        assert reader.verify_segments()
    assert reader.read_position().last_entry == (2, 300)


def test_segment_is_not_verified_while_its_directory_is_a_file(reader, tmp_path):
    (tmp_path / "member").rename(tmp_path / "moved")
    (tmp_path / "member").touch()
    with pytest.raises(OSError, match="is missing"):
        reader.read_position()
    assert not reader.verify_segments()
    (tmp_path / "member").unlink()
    (tmp_path / "moved").rename(tmp_path / "member")
    assert reader.verify_segments()


def test_recreated_segment_is_not_verified(reader, tmp_path):
    """ext4 reuses the inode number of a deleted file that nobody has open."""
    shutil.rmtree(tmp_path / "member")
    write_segment(tmp_path, 0, encode_segment(create_entry(2, 300)))
    assert not reader.verify_segments()


@pytest.mark.parametrize("segment_count", [1, 2])
@pytest.mark.parametrize("padding_bytes", [0, 4096])
@pytest.mark.parametrize("reads_position", [False, True])
def test_segment_that_is_overwritten_in_place_with_an_older_copy_is_detected(
    tmp_path, segment_count, padding_bytes, reads_position
):
    """followup-3."""
    for number in range(segment_count):
        write_segment(tmp_path, number, encode_segment(create_entry(2, 10), create_entry(2, 11)))
    reader = WalReader(tmp_path)
    reader.read_position()
    assert reader.verify_segments()
    segment_path = min(tmp_path.glob("member/wal/*.wal"))
    segment_path.write_bytes(encode_segment(create_entry(2, 10)) + bytes(padding_bytes))
    if reads_position:
        with pytest.raises(OSError, match="was replaced"):
            reader.read_position()
    assert not reader.verify_segments() and reader.has_replaced_segment
