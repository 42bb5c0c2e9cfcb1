"""Whether most of a fleet is on slow links, as the base versions of its rows show.

Most rows of a committed round are honest, so adversaries alone cannot make a fleet count as slow.
"""

from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.protocol.messages import OutcomeCode


def are_most_rows_slow(committed: CommittedState, delay_rounds: int, searched_rounds: int) -> bool:
    """Return True if most rows of the last step had a version that was replaced over `delay_rounds` earlier.

    Return False if none of the last `searched_rounds` rounds has a step.
    """
    round_index = committed.state.round_index
    recent_rounds = committed.iterate_rounds(max(round_index - searched_rounds, 0))
    if not (step_rounds := [body for body in recent_rounds if body.step]):
        return False
    last_round = step_rounds[-1]
    rounds = committed.iterate_rounds(max(last_round.round_index - delay_rounds, 0))
    earlier_version = next(body.step.version for body in rounds if body.step) - 1
    table = decode_manifest_table(last_round.manifest)
    base_versions = table["base_version"][table["code"] == OutcomeCode.APPLIED]
    return bool(2 * (base_versions < earlier_version).sum() > len(base_versions))
