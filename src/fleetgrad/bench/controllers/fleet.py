"""A few real agent runtimes with simulated buildings, for a cluster of their own."""

import os
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from fleetgrad.agent.identity import Identity, ReplicaAddress
from fleetgrad.agent.listener import AgentListener
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.runtime import AgentRuntime
from fleetgrad.agent.sources import TaskSource
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import Device, Round, decode_entry
from fleetgrad.coordinator.manifest import decode_manifest_table
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import FleetgradError
from fleetgrad.learning.factory import create_basis
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.protocol.messages import Outcome, OutcomeCode, Refusal, Reply, Request, Submission
from fleetgrad.server.admin_client import AdminClient


def create_small_fleet_config(**settings: Any) -> CoordinatorConfig:
    """Return settings under which a few honest agents commit a version in almost every round."""
    return CoordinatorConfig(min_active_agents=1, min_accepted_count=1, max_adversary_fraction=0, **settings)


@dataclass
class AgentLog(AgentListener):
    """What one agent experienced. Times are seconds since its start."""

    start_time: float = field(default_factory=time.monotonic)
    request_times: dict[int, float] = field(default_factory=dict)
    round_trips: dict[int, float] = field(default_factory=dict)
    """By request counter."""
    policies: list[tuple[float, int, bytes]] = field(default_factory=list)
    """(time, version, digest) of each installation."""
    outcomes: list[tuple[float, Submission, Outcome]] = field(default_factory=list)

    def record_request(self, name: str, request: Request, now: float) -> None:
        self.request_times[request.counter] = now

    def record_reply(self, name: str, request: Request, reply: Reply | Refusal, now: float) -> None:
        self.round_trips.setdefault(request.counter, now - self.request_times[request.counter])

    def record_policy(self, name: str, policy: Policy, now: float) -> None:
        self.policies.append((now - self.start_time, policy.version, policy.coefficients.digest))

    def record_outcome(self, name: str, submission: Submission, outcome: Outcome, now: float) -> None:
        self.outcomes.append((now - self.start_time, submission, outcome))

    def list_applied(self) -> list[tuple[float, Submission, Outcome]]:
        return [record for record in self.outcomes if record[2].code == OutcomeCode.APPLIED]

    def count_outcomes(self) -> Counter[str]:
        return Counter(outcome.code.name.lower() for _, _, outcome in self.outcomes)


class SmallFleet:
    def __init__(self, cluster_directory: Path, state_directory: Path) -> None:
        self.client = AdminClient(cluster_directory)
        self.replicas = self.client.list_agent_addresses()
        self.logs: dict[str, AgentLog] = {}
        self._state_directory = state_directory
        self._server_public_key = self.client.get_server_key().public_key
        self._job = self.client.get_job().config
        self._task = create_task(self._job.environment)
        self._basis = create_basis(self._job.policy, self._task)

    def enrol_identity(self, name: str, replicas: tuple[ReplicaAddress, ...] | None = None) -> Identity:
        private_key = os.urandom(KEY_SIZE)
        self.client.enrol_devices([Device(name, derive_public_key(private_key))])
        return Identity(
            name, private_key, self._server_public_key, replicas or self.replicas, self._basis.spec
        )

    def create_runtime(self, identity: Identity, **options: Any) -> AgentRuntime:
        learning = self._job.learning
        source = TaskSource(
            self._basis, self._task, len(self.logs), learning.episodes_per_gradient, learning.discount
        )
        log = self.logs[identity.name] = AgentLog()
        directory = self._state_directory / identity.name
        return AgentRuntime(
            identity, directory, self._basis, source, listener=log, runtime_directory=directory, **options
        )

    def verify_logs(self) -> None:
        """Check every installed policy and acknowledgement against the committed log."""
        digests, applied_versions = {}, {}
        for entry in map(decode_entry, self.client.read_entries()):
            if isinstance(entry.body, Round) and (step := entry.body.step):
                digests[step.version] = step.policy_digest
                for _, sequence, _, digest, code in decode_manifest_table(entry.body.manifest).tolist():
                    if code == OutcomeCode.APPLIED:
                        applied_versions[sequence, digest] = step.version
        for name, log in self.logs.items():
            for _, version, digest in log.policies:
                if version > 0 and digests.get(version) != digest:
                    raise FleetgradError(f"{name} installed version={version} with an uncommitted digest")
            for _, submission, outcome in log.list_applied():
                if applied_versions.get((submission.sequence, submission.compute_digest())) != outcome.value:
                    raise FleetgradError(f"{name} was told {outcome}, but that version's manifest disagrees")


def enrol_identities(cluster_directory: Path, name_prefix: str, count: int) -> list[Identity]:
    admin = AdminClient(cluster_directory)
    replicas, spec = admin.list_agent_addresses(), admin.get_job().spec
    server_public_key = admin.get_server_key().public_key
    identities = [
        Identity(f"{name_prefix}-{index}", os.urandom(KEY_SIZE), server_public_key, replicas, spec)
        for index in range(count)
    ]
    devices = [Device(i.name, derive_public_key(i.private_key)) for i in identities]
    admin.enrol_devices(devices, allows_mixed_fleet=True)
    return identities
