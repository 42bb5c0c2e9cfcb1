"""Random operation sequences against the invariants of the log."""

from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, rule

from fleetgrad.coordinator.entries import OperatorPause, Revocation
from fleetgrad.coordinator.gateway import Gateway
from fleetgrad.coordinator.manifest import decode_manifest
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.protocol.messages import OutcomeCode
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY
from tests.coordinator.harness import OUTLIER_VALUE, SERVER_PRIVATE_KEY, Coordinator

AGENT_INDEXES = st.integers(0, 2)
GATEWAY_INDEXES = st.integers(0, 1)
MAX_VERSION_LAG = 1


class CoordinatorMachine(RuleBasedStateMachine):
    def __init__(self):
        super().__init__()
        self.coordinator = Coordinator(3, max_version_lag=MAX_VERSION_LAG, rotation_versions=2)
        self.submissions, self.terminal_outcomes, self.applied_keys = [], {}, set()

    @rule(
        agent_index=AGENT_INDEXES,
        gateway_index=GATEWAY_INDEXES,
        sequence=st.integers(1, 6),
        lag=st.integers(0, 2),
        value=st.sampled_from([1.0, 2.0, OUTLIER_VALUE]),
    )
    def submit(self, agent_index, gateway_index, sequence, lag, value):
        client = self.coordinator.clients[agent_index]
        submission = client.create_submission(value, max(self.coordinator.state.version - lag, 0), sequence)
        self.submissions.append((client, submission))
        client.submit(submission, gateway_index)

    @rule()
    def close_round(self):
        parent_version = self.coordinator.state.version
        body = self.coordinator.close_round()
        for record in decode_manifest(body.manifest):
            if record.code == OutcomeCode.APPLIED:
                assert body.step.version == parent_version + 1
                assert parent_version - record.base_version <= MAX_VERSION_LAG
                assert record[:2] not in self.applied_keys
                self.applied_keys.add(record[:2])

    @rule(gateway_index=GATEWAY_INDEXES)
    def restart_gateway(self, gateway_index):
        self.coordinator.gateways[gateway_index] = Gateway(self.coordinator.archive, SERVER_PRIVATE_KEY)

    @rule(operation=st.sampled_from(["pause", "resume", "resume", "revoke", "rollback"]))
    def administer(self, operation):
        bodies = {
            "pause": OperatorPause("test"),
            "resume": OperatorPause(""),
            "revoke": Revocation([1]),
            "rollback": create_rollback(self.coordinator.archive, self.coordinator.state.version // 2, ""),
        }
        self.coordinator.commit(bodies[operation])

    @invariant()
    def check_terminal_outcomes_never_change(self):
        for index, (client, submission) in enumerate(self.submissions):
            self.coordinator.now += 30
            outcome = client.query(submission, index % 2)
            if outcome.code.is_terminal or index in self.terminal_outcomes:
                assert self.terminal_outcomes.setdefault(index, outcome) == outcome
            if outcome.code == OutcomeCode.APPLIED:
                assert (client.agent_index, submission.sequence) in self.applied_keys

    def teardown(self):
        replica = Archive(IN_MEMORY)
        replica.append_entries(self.coordinator.archive.read_entries(1, 10_000))
        assert replica.state == self.coordinator.state


TestCoordinatorMachine = CoordinatorMachine.TestCase
TestCoordinatorMachine.settings = settings(max_examples=100, stateful_step_count=40)
