"""Reading the report files of releases 0.6.0 and 0.7.0."""

import contextlib
import zlib
from pathlib import Path

import msgspec
import numpy as np

from fleetgrad.protocol.messages import DeviceActivity
from fleetgrad.server.devices.columns import Column
from fleetgrad.server.devices.records import RECORD

_REPORT_FIELDS = [("release", "<u4"), ("activity", "u1"), ("fault", "u1")]
_ORDER_FIELDS = [("log_index", "<i8"), ("counter", "<u4"), ("unused", "<u8")]
_ROW_0_6_0 = np.dtype([("unix_time", "<f8"), *_REPORT_FIELDS])
_ROW_0_7_0 = np.dtype([*_ROW_0_6_0.descr, *_ORDER_FIELDS])
_WORKER_ROW = np.dtype([("agent_index", "<u4"), ("age_seconds", "<f8"), *_REPORT_FIELDS, *_ORDER_FIELDS])
_MARKER_0_7_0 = b"reports3"
_PERMISSION_FLAG = 0x80


def list_saved_paths(data_path: Path) -> list[Path]:
    return [*data_path.glob("device-reports"), *data_path.glob("gateway-*-reports")]


def _decode_rows(path: Path) -> tuple[Column, Column, Column]:
    """Return (rows, agent_indexes, unix_times)."""
    data = path.read_bytes()
    if path.name.startswith("gateway"):
        document = msgspec.msgpack.decode(zlib.decompress(data))
        rows = np.frombuffer(document["batch2"]["records"], _WORKER_ROW)
        return rows, rows["agent_index"], document["unix_time"] - rows["age_seconds"]
    if data.startswith(_MARKER_0_7_0):
        document = msgspec.msgpack.decode(zlib.decompress(data.removeprefix(_MARKER_0_7_0)))
        rows = np.frombuffer(document["rows"], _ROW_0_7_0)
    else:
        rows = np.frombuffer(zlib.decompress(data), _ROW_0_6_0)
    return rows, np.arange(len(rows)), rows["unix_time"]


def read_saved_records(path: Path) -> Column:
    """Return no records for a damaged file: those releases wrote it without a sync."""
    with contextlib.suppress(zlib.error):
        rows, agent_indexes, unix_times = _decode_rows(path)
        records = np.zeros(len(rows), RECORD)
        records["agent_index"], records["report_time"], records["report_index"] = agent_indexes, unix_times, 1
        records["release"], records["fault"] = rows["release"], rows["fault"]
        records["activity"] = rows["activity"] % _PERMISSION_FLAG
        if rows.dtype != _ROW_0_6_0:
            records["report_index"], records["report_counter"] = (
                np.maximum(rows["log_index"], 1),
                rows["counter"],
            )
        is_granted = ~np.isin(rows["activity"], (DeviceActivity.UNKNOWN, DeviceActivity.OFF))  # or flagged
        records["grant_index"] = records["report_index"] * is_granted
        records["inverted_first_grant_index"] = ~records["report_index"] * is_granted
        return np.asarray(records[rows["release"] > 0])
    return np.empty(0, RECORD)
