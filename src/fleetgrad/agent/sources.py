"""Where a controller's gradients come from: a simulated task, or the episodes of a real building."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple, Protocol

import numpy as np

from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.submitter import GradientRequest
from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.episode_source import EpisodeSource
from fleetgrad.estimation.estimator import estimate_full_gradients
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.messages import DeviceActivity, DeviceFault


class Gradient(NamedTuple):
    policy: Policy
    """The policy that explored."""
    values: FloatArray
    """The ascent direction over all parameters, from `estimation.estimator.compute_full_gradient`."""


class GradientSource(Protocol):
    def provide_gradient(self, request: GradientRequest) -> Gradient | None:
        """Return a gradient that was not returned before, or None to skip the slot."""


def get_exploring_spec(spec: PolicySpec, policy: Policy) -> PolicySpec:
    """Return the provisioned `spec` with the exploration noise that the job had at `policy`."""
    return replace(spec, action_std=policy.settings.action_std) if policy.settings else spec


@dataclass
class TaskSource:
    """Runs new episodes of one member of a task for every slot."""

    basis: BlockBasis
    task: EpisodeSource
    member_index: int
    episode_count: int
    discount: float | None

    def provide_gradient(self, request: GradientRequest) -> Gradient:
        (values,) = estimate_full_gradients(
            get_exploring_spec(self.basis.spec, request.policy),
            self.basis.reconstruct(request.policy.coefficients),
            self.task,
            [self.member_index],
            np.random.default_rng(),
            episode_count=self.episode_count,
            discount=self.discount,
        )
        return Gradient(request.policy, values)


class LatestGradient:
    """Hands the newest gradient from the thread that computed it to the agent's thread, once."""

    def __init__(self) -> None:
        self.activity, self.fault = DeviceActivity.UNKNOWN, DeviceFault.NONE
        """For `AgentRuntime` to report."""
        self.state_directory: Path | None = None
        """Where `Actor` saves its state. `AgentRuntime` replaces None by its own directory."""
        self._gradients: deque[tuple[Gradient, Callable[[], bool]]] = deque(maxlen=1)

    def put_gradient(self, gradient: Gradient, delete_copy: Callable[[], bool] = lambda: True) -> None:
        """`gradient` is provided only if `delete_copy` then returns True, so that no restart repeats it."""
        self._gradients.append((gradient, delete_copy))

    def discard_gradient(self) -> None:
        self._gradients.clear()

    def has_gradient(self, version: int) -> bool:
        return any(gradient.policy.version == version for gradient, _ in self._gradients.copy())

    def provide_gradient(self, request: GradientRequest) -> Gradient | None:
        try:
            gradient, delete_copy = self._gradients.popleft()
        except IndexError:
            return None
        return gradient if delete_copy() else None
