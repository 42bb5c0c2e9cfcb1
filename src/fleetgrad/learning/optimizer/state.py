"""All that one step passes to the next. It is committed with each version, so a failover loses nothing."""

import struct
from typing import NamedTuple

from msgspec import msgpack

_FORMAT_VERSION = 5
_FORMAT = struct.Struct("<BIQQQQ")
_RESTORED_FORMAT_VERSION = 6
_RESTORED_PREFIX = struct.Struct("<BQI")
"""It precedes format 5 only after a restore, so that replicas of 0.6.0 can read any other state."""
_EXTENDED_FORMAT_VERSION = 7
"""A MessagePack pair follows: a state of format 5 or 6, and the nonempty `_EXTENSION_NAMES` by name."""
_EXTENSION_NAMES = ("calibration", "majority", "group_dissent", "device_history")
MAX_EXTENSION_BYTES = 4096
_EARLIER_FORMATS = {2: struct.Struct("<BI12x"), 3: struct.Struct("<BI24x"), 4: struct.Struct("<BIQQQ8x")}
"""Each gives the leading fields of `OptimizerState` that still have their meaning."""


class OptimizerState(NamedTuple):
    step_index: int
    """The steps since the job began or an operator rolled it back."""
    first_version: int
    """The version at that time."""
    trusted_version: int
    """The latest version that was significantly better on the simulator than the trusted one before it."""
    safe_version: int
    """The latest version that was near the trusted one there. An automatic rollback returns to it."""
    rollback_version: int = 0
    """The version that the last automatic rollback created, or 0."""
    retained_members: tuple[int, ...] = ()
    """The simulator members that the next step runs again, on new episodes."""
    restore_version: int = 0
    """The version that the last restore since `first_version` created, or 0. It skipped version numbers."""
    restored_safe_age: int = 0
    """The count of versions from the safe version of that time to `restore_version`."""
    calibration: bytes = b""
    """The members' distribution, as `learning.calibration` encodes it. Empty: the ranges."""
    majority: bytes = b""
    """The fleet's evidence against the simulator, as `defence.majority` encodes it."""
    group_dissent: bytes = b""
    """That of a group below a majority, as `defence.group_dissent` encodes it. Empty without such a group."""
    device_history: bytes = b""
    """As `defence.device_history` encodes it. A learner of release 0.8.0 drops it, so it starts anew."""

    def remove_extensions(self) -> "OptimizerState":
        """Return the part that a replica of release 0.7.0 can read."""
        return OptimizerState(*self[: -len(_EXTENSION_NAMES)])  # type: ignore[arg-type]

    @property
    def first_consecutive_version(self) -> int:
        """Every version from this one to the parent exists."""
        return max(self.first_version, self.restore_version)

    def compute_safe_age(self, version: int) -> int:
        """Return the count of existing versions after `safe_version`, up to `version`."""
        if self.safe_version >= self.restore_version:
            return version - self.safe_version
        return version - self.restore_version + self.restored_safe_age


def encode_optimizer_state(state: OptimizerState) -> bytes:
    members = state.retained_members
    data = _FORMAT.pack(_FORMAT_VERSION, *state[:5]) + struct.pack(f"<{len(members)}I", *members)
    prefix = _RESTORED_PREFIX.pack(_RESTORED_FORMAT_VERSION, state.restore_version, state.restored_safe_age)
    data = prefix + data if state.restore_version else data
    extensions = {name: value for name in _EXTENSION_NAMES if (value := getattr(state, name))}
    if len(state.calibration) > MAX_EXTENSION_BYTES:
        raise ValueError(f"calibration has {len(state.calibration)} bytes, exceeding {MAX_EXTENSION_BYTES=}")
    return bytes([_EXTENDED_FORMAT_VERSION]) + msgpack.encode((data, extensions)) if extensions else data


def restore_optimizer_state(data: bytes, backup_version: int, restore_version: int) -> bytes:
    """Return the state for `restore_version`, which takes the position of `backup_version + 1`.

    `data` is the state of `backup_version`, or that of a planned automatic rollback.
    """
    state, next_version = decode_optimizer_state(data, backup_version), backup_version + 1
    if not state.step_index:
        return b""
    state = state._replace(
        safe_version=restore_version if state.safe_version == next_version else state.safe_version,
        # Only the distance to this version is used.
        rollback_version=state.rollback_version and state.rollback_version + restore_version - next_version,
        restore_version=restore_version,
        restored_safe_age=state.compute_safe_age(next_version),
    )
    return encode_optimizer_state(state)


def decode_optimizer_state(data: bytes, version: int) -> OptimizerState:
    """Return the state stored with `version`. An empty one, or another algorithm's, starts anew there."""
    if data[:1] == bytes([_EXTENDED_FORMAT_VERSION]):
        data, extensions = msgpack.decode(data[1:])
        known_extensions = {name: extensions[name] for name in _EXTENSION_NAMES if name in extensions}
        return decode_optimizer_state(data, version)._replace(**known_extensions)
    if len(data) >= _RESTORED_PREFIX.size + _FORMAT.size and data[0] == _RESTORED_FORMAT_VERSION:
        _, restore_version, safe_age = _RESTORED_PREFIX.unpack_from(data)
        state = decode_optimizer_state(data[_RESTORED_PREFIX.size :], version)
        return state._replace(restore_version=restore_version, restored_safe_age=safe_age)
    state = OptimizerState(0, version, version, version)
    layout = {**_EARLIER_FORMATS, _FORMAT_VERSION: _FORMAT}.get(data[0]) if data else None
    member_count, remainder = divmod(len(data) - _FORMAT.size, 4)
    if layout is _FORMAT and member_count > 0 and not remainder:
        state = state._replace(retained_members=struct.unpack_from(f"<{member_count}I", data, _FORMAT.size))
        data = data[: _FORMAT.size]
    if layout is None or len(data) != layout.size:
        return state
    return state._replace(**dict(zip(state._fields, layout.unpack(data)[1:], strict=False)))
