"""A sampled fleet as arrays, around the real scheduler and round logic."""

import numpy as np

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import LOG_FORMAT, Genesis
from fleetgrad.coordinator.pending import Candidate, create_invitation
from fleetgrad.coordinator.rounds import compute_round
from fleetgrad.coordinator.sampling import HORIZON_ROUNDS
from fleetgrad.coordinator.scheduler import Scheduler
from fleetgrad.coordinator.slots import choose_first_window_rounds
from fleetgrad.coordinator.state import create_entry
from fleetgrad.policy.quantizer import encode_gradient
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY
from tests.coordinator.harness import SLOTS, SPEC, ThresholdLearner

HOSTILE_FRACTION = 0.2
_GRADIENT = encode_gradient(SPEC, np.ones(SPEC.block_size), np.random.default_rng(0))


class _UnenrolledArchive(Archive):
    """Rounds need only the count of the enrolled devices, and an enrolment of millions would take minutes."""

    enrolled_count = 0

    def count_enrolled_agents(self):
        return self.enrolled_count


class SampledFleet:
    """The first fifth of the enrolled devices is hostile. At first, so is a fifth of the online ones.

    An online device fetches when it connects and at its placeholder, and uses each slot that it was told of.
    """

    def __init__(self, enrolled_count, online_count, session_rounds=240, log_format=LOG_FORMAT, **settings):
        config = CoordinatorConfig(**{"min_active_agents": online_count} | settings)
        self.archive = _UnenrolledArchive(IN_MEMORY)
        self.archive.enrolled_count = enrolled_count
        genesis = Genesis(b"{}", SPEC, config, choose_first_window_rounds(config), log_format=log_format)
        self.commit(genesis)
        self.scheduler, self.learner = Scheduler(self.archive, SLOTS), ThresholdLearner()
        self.rng, self.session_rounds = np.random.default_rng(0), session_rounds
        self.hostile_count = int(HOSTILE_FRACTION * enrolled_count)
        self.usual_hostile_count = int(HOSTILE_FRACTION * online_count)
        self.honest_count = online_count - self.usual_hostile_count
        self.is_online = np.arange(enrolled_count) < self.usual_hostile_count
        self.is_silent = np.zeros(enrolled_count, bool)
        """Such a device fetches, but submits nothing."""
        self.fetch_rounds = np.zeros(enrolled_count, np.int32)
        self.rounds, self.hostile_row_counts, self.candidate_counts = [], [], []
        self._told_agents, self._pending = {}, {}

    def commit(self, body):
        state = None if isinstance(body, Genesis) else self.archive.state
        self.archive.append_entries([create_entry(state, body, 0.0)])

    @property
    def violation_count(self):
        pairs = zip(self.rounds, self.hostile_row_counts, strict=True)
        return sum(count > body.adversary_bound for body, count in pairs)

    def list_told_agents(self, round_index):
        return np.unique(np.concatenate([np.zeros(0, int), *self._told_agents.get(round_index, ())]))

    def _replace_honest_agents(self):
        is_online, fetch_rounds = (
            self.is_online[self.hostile_count :],
            self.fetch_rounds[self.hostile_count :],
        )
        online = np.flatnonzero(is_online)
        kept_count = min(
            len(online) - self.rng.binomial(len(online), 1 / self.session_rounds), self.honest_count
        )
        is_online[self.rng.choice(online, len(online) - kept_count, replace=False)] = False
        arrivals = self.rng.choice(np.flatnonzero(~is_online), self.honest_count - kept_count, replace=False)
        is_online[arrivals], fetch_rounds[arrivals] = True, 0

    def fetch_schedules(self, agent_indexes):
        slot_rounds, is_announced = self.scheduler.announce_slots(
            agent_indexes, self.archive.state.round_index
        )
        is_announced &= slot_rounds <= self.archive.state.round_index + HORIZON_ROUNDS
        self.fetch_rounds[agent_indexes] = np.where(is_announced, slot_rounds, 0).max(axis=1)
        if self.scheduler.is_sampling:
            is_announced[:, -1] = False
        told_agents, told_rounds = agent_indexes[is_announced.nonzero()[0]], slot_rounds[is_announced]
        for slot_round in np.unique(told_rounds).tolist():
            self._told_agents.setdefault(slot_round, []).append(told_agents[told_rounds == slot_round])

    def run_round(self, delivered_fraction=1.0):
        """Return the round's entry body. Only `delivered_fraction` of the honest submissions arrive."""
        state = self.archive.state
        self._replace_honest_agents()
        self.fetch_schedules(np.flatnonzero(self.is_online & (self.fetch_rounds <= state.round_index)))
        agents = self.list_told_agents(state.round_index)
        self._told_agents.pop(state.round_index, None)
        is_delivered = (agents < self.hostile_count) | (self.rng.random(len(agents)) < delivered_fraction)
        for index in agents[self.is_online[agents] & ~self.is_silent[agents] & is_delivered].tolist():
            candidate = Candidate(index, state.round_index, state.version, self.rng.bytes(8), _GRADIENT)
            self._pending.setdefault(index, candidate)
        candidates = [*self._pending.values()]
        candidates += map(create_invitation, self.scheduler.list_invited_agents(state.slot_span))
        body = compute_round(self.archive, self.learner, candidates, slots=SLOTS).body
        self.commit(body)
        self.scheduler.remove_closed_invitations()
        if body.consumes_slots:
            self._pending.clear()
        self.rounds.append(body)
        self.candidate_counts.append(len(candidates))
        rows = self.learner.last_batch.agent_indexes if body.step else np.zeros(0)
        self.hostile_row_counts.append(int((rows < self.hostile_count).sum()))
        return body

    def run_rounds(self, round_count, delivered_fraction=1.0):
        """Return the count of versions."""
        return sum(self.run_round(delivered_fraction).step is not None for _ in range(round_count))
