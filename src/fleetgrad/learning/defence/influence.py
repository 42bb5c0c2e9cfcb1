"""The fleet's part of a step, if the simulator covers the fleet."""

import numpy as np

from fleetgrad.arrays import FloatArray

DIRECT_GAIN = 0.1
VOTE_GAIN = 25.0
MAX_VOTE = 1.0


def bound_fleet_direction(
    direction: FloatArray, member_rows: FloatArray, max_vote: float = MAX_VOTE
) -> FloatArray:
    """Return a small multiple of the aggregate's `direction`, plus its bounded vote on each member's row.

    Below `max_vote`, the gain along an axis is DIRECT_GAIN plus VOTE_GAIN times the members' second moment.
    The fleet thus prevails where many members' gradients differ, which is where the ranges leave the optimum
    open. It has the least influence in rarely visited states, where adversaries would outvote honest agents.
    """
    votes = np.clip(VOTE_GAIN * (member_rows @ direction), -max_vote, max_vote)
    result: FloatArray = DIRECT_GAIN * direction + votes @ member_rows / len(member_rows)
    return result
