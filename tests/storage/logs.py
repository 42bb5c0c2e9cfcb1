"""Logs whose rounds decide chosen keys, and an archive of format 3 as release 0.7.0 stores it."""

import contextlib
import sqlite3

import numpy as np

from fleetgrad.coordinator.entries import LOG_FORMAT, FormatUpgrade, Round, Step
from fleetgrad.coordinator.manifest import encode_manifest
from fleetgrad.policy.update_codec import encode_update
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.storage import archive_schema, decision_store
from tests.coordinator.harness import Coordinator

PARTITION_ROUND_COUNT = 8


def shorten_partitions(monkeypatch):
    monkeypatch.setattr(decision_store, "PARTITION_ROUND_COUNT", PARTITION_ROUND_COUNT)
    monkeypatch.setattr(decision_store, "PARTITION_KEY_COUNT", 256)


def create_coordinator(path=archive_schema.IN_MEMORY, **settings):
    coordinator = Coordinator(path=path, **settings)
    coordinator.commit(FormatUpgrade(LOG_FORMAT))
    return coordinator


def compute_digest(key):
    return (key[0] << 32 | key[1]).to_bytes(8)


def commit_round(coordinator, keys=(), is_paused=False, optimizer_state=b"", forecast=None, holds_rows=False):
    """Decide the (agent_index, sequence) `keys`, without a gateway or a learner."""
    state, step = coordinator.state, None
    if not is_paused:
        deltas = {
            state.active_block: np.random.default_rng(state.version).integers(-9, 9, state.spec.block_size)
        }
        digest = coordinator.archive.get_coefficients(state.version).add_deltas(deltas).digest
        step = Step(state.version + 1, encode_update(deltas), digest, optimizer_state)
    code = OutcomeCode.STALE if is_paused else OutcomeCode.APPLIED
    manifest = encode_manifest((*key, state.version, compute_digest(key), code) for key in keys)
    window_rounds = int(state.round_index == state.window.last_round)
    reason = "paused" if is_paused else ""
    return coordinator.commit(
        Round(
            state.round_index,
            step,
            manifest,
            reason,
            not holds_rows,
            1,
            0,
            1,
            window_rounds,
            30.0,
            {},
            forecast,
        )
    )


def convert_to_format_3(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(
            "".join(f"DROP TABLE {name};" for name in archive_schema._RECORD_TABLES)
            + "CREATE TABLE decisions (agent_index, sequence, entry_index);"
            "CREATE TABLE decision_bitmaps (bucket, bitmap);"
            "PRAGMA user_version = 3; PRAGMA application_id = 3;"
        )
