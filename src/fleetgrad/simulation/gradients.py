"""Computing the gradients that simulated controllers ask for, honestly or not."""

import dataclasses
import random
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from fleetgrad.agent.policy_sync import Policy
from fleetgrad.arrays import FloatArray
from fleetgrad.config.environment import RewardConfig
from fleetgrad.config.scenario import Scenario
from fleetgrad.coordinator.job import create_device_settings
from fleetgrad.envs.buildings.calendar import read_calendar
from fleetgrad.envs.buildings.simulated_logs import MemberFits, SimulatedControllers
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.estimation.episode_source import get_training_task
from fleetgrad.estimation.estimator import estimate_block_gradients
from fleetgrad.learning.factory import create_basis, resolve_job
from fleetgrad.learning.interface import GradientBatch, Learner, StepContext
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.quantizer import encode_gradient
from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows
from fleetgrad.simulation.attacks.registry import create_attacks
from fleetgrad.simulation.availability import AvailabilityModel, ValidatedAvailability
from fleetgrad.simulation.links import DelaySampler, LinkModel, ValidatedLinks
from fleetgrad.simulation.plugins import apply_task_wrapper

_CACHED_PARAMETER_COUNT = 48
_INTERNED_POLICY_COUNT = 256


@dataclass
class GradientJob:
    """One controller's request for a gradient, and then the answer."""

    member_index: int
    base_version: int
    block_indexes: tuple[int, ...]
    gradients: dict[int, FloatArray] = field(default_factory=dict)
    submission_count: int = 1
    send_delay: float = 0.0


def _validate_crafted_rows(attack_name: str, crafted: object, expected_shape: tuple[int, ...]) -> None:
    prefix = f"{attack_name}.craft_rows returned"
    if not isinstance(crafted, CraftedRows):
        raise InputError(f"{prefix} {type(crafted).__name__}; expected CraftedRows")
    if crafted.gradients.shape != expected_shape:
        raise InputError(f"{prefix} shape {crafted.gradients.shape}; expected {expected_shape}")
    for name in ("base_versions", "submission_counts", "send_delays"):
        values = getattr(crafted, name)
        if values is not None and not (
            len(values) == expected_shape[0] and 0 <= min(values) <= max(values) < 2**32
        ):
            raise InputError(f"{prefix} {name}={values}; expected {expected_shape[0]} values in [0, 2^32)")


class Trainer:
    """The task, basis and attacks of a scenario, shared by the controllers of one process."""

    def __init__(self, scenario: Scenario) -> None:
        environment = scenario.environment
        self._calendar = read_calendar(environment.calendar) if environment.calendar else None
        self.task = create_task(environment, self._calendar, fleet_date=scenario.fleet.date)
        self.scenario = resolve_job(scenario, self.task)
        self.basis = create_basis(scenario.policy, self.task)
        self._settings = create_device_settings(scenario, self.basis.spec.action_std)
        self._settings_version = 0
        self._exploring_basis: BlockBasis | None = None
        self._attacks = create_attacks(scenario.fleet)
        self._attack_setting = f"fleet.attack={scenario.fleet.attack!r}"
        self._attack_tasks = self._wrap_attack_tasks()
        self.always_online_count = scenario.fleet.adversary_count
        if any(attack.includes_offline_devices for attack in self._attacks):
            offline_count = scenario.fleet.enrolled_count - scenario.fleet.online_count
            self.always_online_count += int(scenario.fleet.adversary_fraction * offline_count)
        self._adversary_count = self.always_online_count if self._attacks else 0
        self._policies: dict[int, Coefficients] = {}
        self._get_parameters = lru_cache(_CACHED_PARAMETER_COUNT)(self.basis.reconstruct)

    def share_attacks(self, other: "Trainer") -> None:
        """Use the attack objects of `other`, which records their outcomes."""
        self._attacks = other._attacks

    def is_adversary(self, member_index: int) -> bool:
        return member_index < self._adversary_count

    def apply_settings(self, policy: Policy) -> None:
        """Adopt the reward and exploration of the newest version. Older gradients are stale anyway."""
        settings = policy.settings
        if settings is None or settings == self._settings or policy.version < self._settings_version:
            return
        self._settings, self._settings_version = settings, policy.version
        spec = dataclasses.replace(self.basis.spec, action_std=settings.action_std)
        self._exploring_basis = BlockBasis(spec, self.basis.initial_parameters)
        if settings.reward_weights:
            environment = replace(self.scenario.environment, reward=RewardConfig(*settings.reward_weights))
            self.task = create_task(environment, self._calendar, fleet_date=self.scenario.fleet.date)
            self._attack_tasks = self._wrap_attack_tasks()

    def _wrap_attack_tasks(self) -> list[Task]:
        return [apply_task_wrapper(attack.wrap_task, self.task) for attack in self._attacks]

    def _get_controllers(self) -> SimulatedControllers | None:
        return self.task.training_task.controllers if isinstance(self.task, BuildingTask) else None

    def compute_fits(self, member_indexes: list[int]) -> MemberFits:
        """Fit the members' building models ahead of their first gradients. Other tasks have none."""
        controllers = self._get_controllers()
        return controllers.compute_fits(member_indexes) if controllers else {}

    def add_fits(self, fits: MemberFits) -> None:
        if controllers := self._get_controllers():
            controllers.add_fits(fits)

    def intern_policy(self, policy: Policy) -> Coefficients:
        """Return one shared object per version, so that equal policies are batched and rebuilt once."""
        coefficients = self._policies.setdefault(policy.version, policy.coefficients)
        if len(self._policies) > _INTERNED_POLICY_COUNT:
            del self._policies[min(self._policies)]
        return coefficients

    def get_coefficients(self, version: int) -> Coefficients:
        """Return the known version nearest to `version`: the history as this process's controllers saw it."""
        return self._policies[min(self._policies, key=lambda known: abs(known - version))]

    def _get_attack_index(self, member_index: int) -> int | None:
        return member_index % len(self._attacks) if self.is_adversary(member_index) else None

    def get_task_index(self, member_index: int) -> int:
        """Return -1 for the honest task. Members with equal results can run their episodes in lockstep."""
        attack_index = self._get_attack_index(member_index)
        if attack_index is None or self._attack_tasks[attack_index] is get_training_task(self.task):
            return -1
        return attack_index

    def iterate_sessions(
        self, honest_model: AvailabilityModel, member_index: int, rng: random.Random
    ) -> Iterator[tuple[float, float]]:
        """Without an attack, the same members are always online, so that the two runs are paired."""
        is_attack_member = member_index < self.always_online_count
        attack_model = ValidatedAvailability(self._attack_setting, self._get_attack(member_index))
        return (attack_model if is_attack_member else honest_model).iterate_sessions(member_index, rng)

    def create_link(self, honest_model: LinkModel, member_index: int, rng: random.Random) -> DelaySampler:
        attack_model = ValidatedLinks(self._attack_setting, self._get_attack(member_index))
        return (attack_model if self.is_adversary(member_index) else honest_model).create_link(
            member_index, rng
        )

    def _get_attack(self, member_index: int) -> Attack:
        """Return the member's attack, or one that changes nothing."""
        attack_index = self._get_attack_index(member_index)
        return Attack() if attack_index is None else self._attacks[attack_index]

    def record_outcome(self, member_index: int, outcome: str) -> None:
        self._get_attack(member_index).record_outcome(member_index + 1, outcome)

    def compute_gradients(
        self, jobs: Sequence[GradientJob], policies: Sequence[Coefficients], rng: np.random.Generator
    ) -> None:
        """Fill in each job from its own building. All jobs on the same task run in lockstep."""
        groups: defaultdict[int, list[tuple[GradientJob, Task, FloatArray]]] = defaultdict(list)
        for job, coefficients in zip(jobs, policies, strict=True):
            task, parameters = get_training_task(self.task), self._get_parameters(coefficients)
            if (attack_index := self._get_attack_index(job.member_index)) is not None:
                task = self._attack_tasks[attack_index]
                parameters = self._attacks[attack_index].alter_parameters(
                    self.basis, parameters, job.base_version
                )
            groups[id(task)].append((job, task, parameters))
        for entries in groups.values():
            group, tasks, member_parameters = zip(*entries, strict=True)
            gradients = estimate_block_gradients(
                self._exploring_basis or self.basis,
                member_parameters,
                tasks[0],
                np.array([job.member_index for job in group]),
                [job.block_indexes for job in group],
                rng,
                episode_count=self.scenario.learning.episodes_per_gradient,
                discount=self.scenario.learning.discount,
            )
            for job, block_gradients in zip(group, gradients, strict=True):
                job.gradients = dict(zip(job.block_indexes, block_gradients, strict=True))

    def encode_gradients(self, job: GradientJob, rng: np.random.Generator) -> dict[int, bytes]:
        return {
            index: encode_gradient(self.basis.spec, values, rng) for index, values in job.gradients.items()
        }

    def craft_gradients(
        self,
        jobs: Sequence[GradientJob],
        step: StepContext,
        honest: GradientBatch,
        get_learner: Callable[[], Learner],
        fleet_seconds: float,
        rng: np.random.Generator,
    ) -> None:
        """Let each attack rewrite its adversaries' computed jobs."""
        for attack_index, attack in enumerate(self._attacks):
            group = [
                job
                for job in jobs
                if self._get_attack_index(job.member_index) == attack_index
                and step.block_index in job.gradients
            ]
            if not group:
                continue
            own_gradients = np.stack([job.gradients[step.block_index] for job in group])
            indexes = np.array([job.member_index + 1 for job in group])  # agent indexes start at 1
            known = honest
            if len(honest.gradients) < 2:  # the colluders' own buildings are the best estimate there is
                known = GradientBatch(own_gradients, np.full(len(group), step.parent_version), indexes, 0)
            crafted = attack.craft_rows(
                AttackContext(
                    self.scenario,
                    self.basis,
                    self.task,
                    fleet_seconds,
                    step,
                    known,
                    own_gradients,
                    indexes,
                    get_learner,
                    rng,
                )
            )
            _validate_crafted_rows(type(attack).__name__, crafted, own_gradients.shape)
            for row, job in enumerate(group):
                job.gradients[step.block_index] = crafted.gradients[row]
                if crafted.base_versions is not None:
                    job.base_version = int(crafted.base_versions[row])
                if crafted.submission_counts is not None:
                    job.submission_count = int(crafted.submission_counts[row])
                if crafted.send_delays is not None:
                    job.send_delay = float(crafted.send_delays[row])
