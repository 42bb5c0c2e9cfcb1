"""All that one step passes to the next. It is committed with each version, so a failover loses nothing."""

import struct
from typing import NamedTuple

_FORMAT_VERSION = 5
_FORMAT = struct.Struct("<BIQQQQ")
_EARLIER_FORMATS = {2: struct.Struct("<BI12x"), 3: struct.Struct("<BI24x"), 4: struct.Struct("<BIQQQ8x")}
"""Each gives the leading fields of `OptimizerState` that still have their meaning."""


class OptimizerState(NamedTuple):
    step_index: int
    """The steps since the job began or an operator rolled it back."""
    first_version: int
    """The version at that time. Every version from it to the parent exists."""
    trusted_version: int
    """The latest version that was significantly better on the simulator than the trusted one before it."""
    safe_version: int
    """The latest version that was near the trusted one there. An automatic rollback returns to it."""
    rollback_version: int = 0
    """The version that the last automatic rollback created, or 0."""
    retained_members: tuple[int, ...] = ()
    """The simulator members that the next step runs again, on new episodes."""


def encode_optimizer_state(state: OptimizerState) -> bytes:
    members = state.retained_members
    return _FORMAT.pack(_FORMAT_VERSION, *state[:-1]) + struct.pack(f"<{len(members)}I", *members)


def decode_optimizer_state(data: bytes, version: int) -> OptimizerState:
    """Return the state stored with `version`. An empty one, or another algorithm's, starts anew there."""
    state = OptimizerState(0, version, version, version)
    layout = {**_EARLIER_FORMATS, _FORMAT_VERSION: _FORMAT}.get(data[0]) if data else None
    member_count, remainder = divmod(len(data) - _FORMAT.size, 4)
    if layout is _FORMAT and member_count > 0 and not remainder:
        state = state._replace(retained_members=struct.unpack_from(f"<{member_count}I", data, _FORMAT.size))
        data = data[: _FORMAT.size]
    if layout is None or len(data) != layout.size:
        return state
    return state._replace(**dict(zip(state._fields, layout.unpack(data)[1:], strict=False)))
