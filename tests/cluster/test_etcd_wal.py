"""The write-ahead log reader on constructed segments. The cluster tests run it on real ones."""

import struct

from fleetgrad.storage.etcd_wal import LogPosition, WalReader


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_frame(record_type, *integers, payload=b""):
    message = b"".join(bytes([number << 3]) + encode_varint(v) for number, v in enumerate(integers, 1))
    if payload:
        message += b"\x22" + encode_varint(len(payload)) + payload
    record = (
        bytes([8, record_type, 16]) + encode_varint(2**31) + b"\x1a" + encode_varint(len(message)) + message
    )
    padding_bytes = -len(record) % 8
    header = len(record) | ((0x80 | padding_bytes) << 56 if padding_bytes else 0)
    return struct.pack("<Q", header) + record + bytes(padding_bytes)


def encode_entry(term, index, payload=b"entry"):
    return encode_frame(2, 0, term, index, payload=payload)


def encode_state(term, commit_index):
    return encode_frame(3, term, 2**63, commit_index)


def write_segment(directory, number, *frames):
    path = directory / "member" / "wal" / f"{number:016x}-{0:016x}.wal"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(b"".join(frames) + bytes(4096))


def test_position_follows_overwrites_new_segments_and_snapshots(tmp_path):
    reader = WalReader(tmp_path)
    assert reader.read_position() is None
    frames = [encode_entry(2, 300, bytes(100_000)), encode_entry(2, 301), encode_state(2, 299)]
    write_segment(tmp_path, 0, *frames)
    assert reader.read_position() == LogPosition(2, 299, (2, 301))

    write_segment(tmp_path, 0, *frames, encode_entry(3, 300), encode_frame(5, 200, 2))
    write_segment(tmp_path, 1, encode_state(3, 300))
    assert reader.read_position() == WalReader(tmp_path).read_position() == LogPosition(3, 300, (3, 300))

    write_segment(tmp_path, 1, encode_state(3, 300), encode_frame(5, 9000, 4), encode_state(4, 9000))
    assert reader.read_position() == LogPosition(4, 9000, (4, 9000))


def test_torn_state_never_raises_the_position_and_is_read_again(tmp_path):
    frames, last_frame = [encode_entry(2, 70_000), encode_state(2, 20_000)], encode_state(2, 70_000)
    for length in range(8, len(last_frame)):
        reader = WalReader(tmp_path)
        write_segment(tmp_path, 0, *frames, last_frame[:length])
        assert reader.read_position().commit_index in (20_000, 70_000)
        write_segment(tmp_path, 0, *frames, last_frame)
        assert reader.read_position() == LogPosition(2, 70_000, (2, 70_000))
