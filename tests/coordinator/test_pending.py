import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from fleetgrad.coordinator.pending import MAX_PENDING_PER_AGENT, PendingSubmissions
from fleetgrad.protocol.messages import Submission

KEYS = st.tuples(st.integers(1, 3), st.integers(1, MAX_PENDING_PER_AGENT + 1))


@given(st.lists(KEYS | st.lists(KEYS, max_size=3) | st.integers(1, 3), max_size=30))
def test_pull_returns_the_held_submissions_from_any_arrival_on(events):
    """An event is an arriving key, the keys that a round decided, or a revoked agent."""
    pending, arrivals = PendingSubmissions(), {}
    for event in events:
        if isinstance(event, tuple):
            if sum(key[0] == event[0] for key in arrivals) < MAX_PENDING_PER_AGENT:
                arrivals.setdefault(event, pending.arrival_count)
            pending.add(event[0], Submission(event[1], 0, {0: b"a"}), b"digest", b"key", False)
        elif isinstance(event, list):
            pending.remove_keys(*np.array(event, np.uint32).reshape(-1, 2).T)
            arrivals = {key: arrival for key, arrival in arrivals.items() if key not in event}
        else:
            pending.remove_agent(event)
            arrivals = {key: arrival for key, arrival in arrivals.items() if key[0] != event}
        for first_arrival in range(pending.arrival_count + 1):
            keys = [(c.agent_index, c.sequence) for c in pending.list_candidates(0, None, first_arrival)]
            assert sorted(keys) == sorted(
                key for key, arrival in arrivals.items() if arrival >= first_arrival
            )
        assert pending.agent_count == len({agent_index for agent_index, _ in arrivals})
