"""One seeded run: rounds with random faults, then rounds without, until every honest agent has recovered."""

import hashlib
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, partial

from msgspec.structs import replace

from fleetgrad.agent.identity import Identity, ReplicaAddress
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.coordinator.entries import (
    Device,
    Enrolment,
    EntryBody,
    Genesis,
    OperatorPause,
    Reconfiguration,
    Revocation,
    Rollout,
    decode_entry,
    hash_entry,
)
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.state import apply_entry, create_entry
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.envelope import KEY_SIZE, derive_public_key
from fleetgrad.protocol.messages import Outcome, OutcomeCode, Submission
from fleetgrad.simulation.history.checker import check_events
from fleetgrad.simulation.history.events import ClientEvent
from fleetgrad.simulation.history.files import ClientHistory, ReplicaLog
from fleetgrad.simulation.history.findings import CheckReport
from fleetgrad.simulation.history.recorder import EventListener
from fleetgrad.storage.archive import Archive
from tests.faults.model.clients import HonestClient, HostileSender
from tests.faults.model.replicas import SERVER_PRIVATE_KEY, ModelReplica
from tests.faults.model.world import ROUND_SECONDS, FaultRates, World

MAX_RECOVERY_ROUNDS = 120
"""One hour: the longest wait that the protocol tells an agent to keep."""
_HONEST_COUNT = 4
_CLIENT_COUNT = _HONEST_COUNT + 1
_NARROW_SPEC = PolicySpec(1, 1, "continuous", (2,), 0, 2, 0.01, 4)
_WIDE_SPEC = PolicySpec(1, 1, "continuous", (400,), 0, 2, 0.01, 4)
"""Its updates need several parts."""


@dataclass(frozen=True)
class ScheduleResult:
    report: CheckReport
    unrecovered_agents: list[str]
    """Honest agents with no acknowledgement of a gradient from the version at healing or a later one."""
    recovery_round_count: int
    fault_counts: Counter[str]


class _Listener(EventListener):
    def __init__(self, world: World) -> None:
        self.events: list[ClientEvent] = []
        self.applied_base_versions: dict[str, int] = {}
        super().__init__(self.events.append, world.get_time)

    def record_outcome(self, name: str, submission: Submission, outcome: Outcome, now: float) -> None:
        if outcome.code == OutcomeCode.APPLIED:
            self.applied_base_versions[name] = submission.base_version


@cache
def _create_identity(index: int, replica_count: int, spec: PolicySpec) -> tuple[Identity, Device]:
    name = f"agent-{index}"
    private_key = hashlib.blake2b(name.encode(), digest_size=KEY_SIZE).digest()
    addresses = (ReplicaAddress("model", 0, 0),) * replica_count
    identity = Identity(name, private_key, derive_public_key(SERVER_PRIVATE_KEY), addresses, spec)
    return identity, Device(name, derive_public_key(private_key))


class _Schedule:
    def __init__(self, seed: int, has_icmp_errors: bool, replica_type: type[ModelReplica]) -> None:
        self._world = world = World(seed)
        rng = world.rng
        window_rounds = rng.choice((1, 1, 2))
        config = CoordinatorConfig(
            round_seconds=ROUND_SECONDS,
            max_version_lag=window_rounds + rng.randint(1, 2),
            rotation_versions=rng.randint(4, 6),
            min_window_rounds=window_rounds,
            max_window_rounds=window_rounds,
            min_active_agents=_CLIENT_COUNT,
            min_accepted_count=2,
        )
        spec, replica_count = _WIDE_SPEC if rng.random() < 0.1 else _NARROW_SPEC, rng.choice((2, 3, 3))
        identities, self._devices = zip(
            *(_create_identity(index, replica_count, spec) for index in range(_CLIENT_COUNT)), strict=True
        )
        genesis = create_entry(None, Genesis(b"{}", spec, config), 0.0)
        state = apply_entry(None, decode_entry(genesis), hash_entry(genesis))
        self._log = [genesis, create_entry(state, Enrolment(list(self._devices)), 0.0)]
        self._replicas = [replica_type(world, self._log) for _ in range(replica_count)]
        self._listener = _Listener(world)
        self._honest = [HonestClient(world, self._replicas, i, self._listener) for i in identities[:-1]]
        self._hostile = HostileSender(world, self._replicas, identities[-1], self._listener)
        self._fault_counts: Counter[str] = Counter()
        self._healing_actions: list[Callable[[], None]] = []
        self._revocable_indexes = (rng.randint(1, _HONEST_COUNT), _CLIENT_COUNT)
        for index, client in enumerate(self._honest):
            client.start_agent(has_disk=index < 2, has_icmp_errors=has_icmp_errors)

    def _interrupt_component(
        self, component: object, attribute: str, faulty_value: bool, duration_seconds: float | None = None
    ) -> None:
        setattr(component, attribute, faulty_value)
        heal = partial(setattr, component, attribute, not faulty_value)
        self._world.call_after(duration_seconds or self._world.rng.uniform(1, 3 * ROUND_SECONDS), heal)
        self._healing_actions.append(heal)

    def _kill_replica(self, replica: ModelReplica) -> None:
        replica.restart_gateway()
        self._interrupt_component(replica, "is_running", False)

    def _lose_majority(self) -> None:
        for replica in self._replicas:
            self._interrupt_component(replica, "has_quorum", False)

    def _create_operator_entry(self, kind: str, archive: Archive) -> EntryBody:
        rng, state = self._world.rng, archive.state
        match kind:
            case "revocation":
                return Revocation([rng.choice(self._revocable_indexes)])
            case "enrolment":
                return Enrolment(list(self._devices))
            case "rollback":
                return create_rollback(archive, rng.randint(0, state.version), "")
            case "rollout":
                return Rollout(b"key", rng.choice((0.0, 0.5, 1.0)))
            case "pause":
                return OperatorPause("" if state.operator_pause_reason else "maintenance")
        lag = state.config.max_window_rounds + rng.randint(1, 2)
        return Reconfiguration(replace(state.config, max_version_lag=lag))

    def _propose_operator_entry(self, replica: ModelReplica, kind: str) -> None:
        if replica.has_quorum:
            replica.update_archive(len(self._log))
        replica.propose_entry(partial(self._create_operator_entry, kind))

    def _inject_fault(self) -> None:
        rng = self._world.rng
        replica, client = rng.choice(self._replicas), rng.choice(self._honest)
        faults: dict[str, Callable[[], None]] = {
            "gateway_crash": replica.restart_gateway,
            "replica_crash": partial(self._kill_replica, replica),
            "old_disk": lambda: replica.replace_disk(rng.randint(1, replica.archive.head_index)),
            "partition": partial(self._interrupt_component, replica, "has_quorum", False),
            "majority_loss": self._lose_majority,
            "archive_stall": partial(self._interrupt_component, replica, "is_archive_stalled", True),
            "agent_crash": client.restart_agent,
        }
        for kind in ("revocation", "enrolment", "rollback", "pause", "reconfiguration"):
            faults[kind] = partial(self._propose_operator_entry, replica, kind)
        self._inject_one_fault(faults)

    def _inject_lease_fault(self) -> None:
        rng = self._world.rng
        replica, client = rng.choice(self._replicas), rng.choice(self._honest)
        clock_error_seconds = rng.choice((-1, 1)) * 10 ** rng.uniform(0, 9)
        self._inject_one_fault(
            {
                "rollout": partial(self._propose_operator_entry, replica, "rollout"),
                "agent_crash": client.restart_agent,
                "agent_full_disk": partial(self._interrupt_component, client.store, "is_full", True),
                "agent_clock_change": partial(setattr, client, "clock_error_seconds", clock_error_seconds),
            }
        )

    def _restart_agents_in_long_outage(self) -> None:
        """A short lease expires in this outage, after the restart."""
        world = self._world
        for replica in self._replicas:
            self._interrupt_component(replica, "has_quorum", False, 4 * ROUND_SECONDS)
        for client in self._honest:
            world.call_after(world.rng.uniform(0, 3 * ROUND_SECONDS), client.restart_agent)

    def schedule_lease_faults(self, round_count: int) -> None:
        outage_time = self._world.rng.uniform(0, (round_count - 4) * ROUND_SECONDS)
        self._world.call_after(outage_time, self._restart_agents_in_long_outage)
        for _ in range(2 * round_count):
            self._world.call_after(
                self._world.rng.uniform(0, round_count * ROUND_SECONDS), self._inject_lease_fault
            )

    def _inject_one_fault(self, faults: dict[str, Callable[[], None]]) -> None:
        kind = self._world.rng.choice(list(faults))
        self._fault_counts[kind] += 1
        faults[kind]()

    def _run_round(self) -> None:
        world = self._world
        world.run_until(world.now + ROUND_SECONDS)
        learner_count = 2 if world.draw_event(world.rates.rival_learner) else 1
        for replica in world.rng.sample(self._replicas, learner_count):
            replica.start_round_close(self._replicas)

    def run_faulty_rounds(self, round_count: int) -> None:
        world, rng = self._world, self._world.rng
        # Each run omits some kinds of fault, so that the others are not masked by a stalled cluster.
        world.rates = FaultRates(
            *(rng.choice((0, limit * rng.random())) for limit in (0.2, 0.3, 0.1, 1, 0.5))
        )
        for action, max_count in (
            (self._inject_fault, round_count),
            (self._hostile.send_request, 3 * round_count),
        ):
            for _ in range(rng.randint(1, max_count)):
                world.call_after(rng.uniform(0, round_count * ROUND_SECONDS), action)
        for _ in range(round_count):
            self._run_round()

    def _list_unrecovered_agents(self, archive: Archive, healing_version: int) -> list[str]:
        revoked_indexes = archive.find_revoked(self._revocable_indexes)
        return [
            client.identity.name
            for agent_index, client in enumerate(self._honest, start=1)
            if agent_index not in revoked_indexes
            and self._listener.applied_base_versions.get(client.identity.name, -1) < healing_version
        ]

    def run_recovery(self) -> ScheduleResult:
        self._world.rates = FaultRates()
        for heal in self._healing_actions:
            heal()
        replica = self._replicas[0]
        replica.update_archive(len(self._log))
        healing_version = replica.archive.state.version
        round_count = 0
        while round_count < MAX_RECOVERY_ROUNDS and self._list_unrecovered_agents(
            replica.archive, healing_version
        ):
            if replica.archive.state.operator_pause_reason:
                self._world.call_after(1.0, partial(self._propose_operator_entry, replica, "pause"))
            self._run_round()
            replica.update_archive(len(self._log))
            round_count += 1
        logs = [
            ReplicaLog(f"replica-{index}", other.archive.read_entries(1, len(self._log)))
            for index, other in enumerate(self._replicas)
        ]
        return ScheduleResult(
            check_events(
                [ClientHistory("model", "model", self._listener.events)],
                logs,
                lease_seconds=self._world.lease_seconds,
            ),
            self._list_unrecovered_agents(replica.archive, healing_version),
            round_count,
            self._fault_counts,
        )


def run_fault_schedule(
    seed: int,
    faulty_round_count: int = 10,
    has_icmp_errors: bool = False,
    has_lease_faults: bool = False,
    replica_type: type[ModelReplica] = ModelReplica,
) -> ScheduleResult:
    """The same arguments give the same history.

    With `has_icmp_errors`, agents get reports of closed ports, which may be lost, late, repeated or false.
    With `has_lease_faults`, the rollout changes, and agents have more restarts, full disks and wrong clocks.
    """
    schedule = _Schedule(seed, has_icmp_errors, replica_type)
    if has_lease_faults:
        schedule.schedule_lease_faults(faulty_round_count)
    schedule.run_faulty_rounds(faulty_round_count)
    return schedule.run_recovery()
