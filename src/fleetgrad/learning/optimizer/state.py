"""All that one step passes to the next. It is committed with each version, so a failover loses nothing."""

import struct
from typing import NamedTuple

_FORMAT_VERSION = 4
_FORMAT = struct.Struct("<BIQQQQ")
_EARLIER_FORMATS = {2: struct.Struct("<BI12x"), 3: struct.Struct("<BI24x")}
"""Only their step index still has a meaning."""


class OptimizerState(NamedTuple):
    step_index: int
    """The steps since the job began or an operator rolled it back."""
    first_version: int
    """The version at that time. Every version from it to the parent exists."""
    best_version: int
    """The version with the highest return on the learner's simulator."""
    safe_version: int
    """The latest version whose return there was near the best. An automatic rollback returns to it."""
    resume_round: int = 0
    """After an automatic rollback, rounds before this one pause."""


def encode_optimizer_state(state: OptimizerState) -> bytes:
    return _FORMAT.pack(_FORMAT_VERSION, *state)


def decode_optimizer_state(data: bytes, version: int) -> OptimizerState:
    """Return the state stored with `version`. An empty one, or another algorithm's, starts anew there."""
    if len(data) == _FORMAT.size and data[0] == _FORMAT_VERSION:
        return OptimizerState(*_FORMAT.unpack(data)[1:])
    layout = _EARLIER_FORMATS.get(data[0]) if data else None
    step_index = layout.unpack(data)[1] if layout and len(data) == layout.size else 0
    return OptimizerState(step_index, version, version, version)
