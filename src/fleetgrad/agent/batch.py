"""The episodes from which `Actor` computes one gradient, in a form that outlasts a restart.

A step has its score, and no weights are saved. So a restarted actor acts only on the installed policy.
See journal/bugs/return-check/clients-1-0.8.0-episodes-that-start-without-permission.md.
"""

import math
from typing import NamedTuple, Self

import numpy as np

from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.store import Document
from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.advantages import compute_advantages
from fleetgrad.estimation.trajectories import Trajectories
from fleetgrad.policy.network import compute_activations, compute_parameter_gradient, split_layers
from fleetgrad.policy.spec import PolicySpec


class Step(NamedTuple):
    observation: FloatArray
    score: FloatArray
    """The gradient of the sample's log density with respect to the network's outputs."""
    reward: float = math.nan


class Batch(NamedTuple):
    episodes: list[list[Step]]
    base_version: int
    """The oldest version that explored."""
    server_public_key: bytes
    fingerprint: bytes
    id: str
    """The same in every saved copy of these episodes."""

    def is_valid_for(self, spec: PolicySpec, policy: Policy) -> bool:
        is_same_job = (self.server_public_key, self.fingerprint) == (
            policy.server_public_key,
            spec.fingerprint,
        )
        return is_same_job and policy.min_valid_version <= self.base_version <= policy.version

    def to_document(self) -> Document:
        return {
            "episodes": [
                [[step.observation.tolist(), step.score.tolist(), step.reward] for step in steps]
                for steps in self.episodes
            ],
            "base_version": self.base_version,
            "server_public_key": self.server_public_key.hex(),
            "fingerprint": self.fingerprint.hex(),
            "id": self.id,
        }

    @classmethod
    def from_document(cls, document: Document) -> Self:
        episodes = [
            [Step(np.array(x, np.float32), np.array(y, np.float32), float(reward)) for x, y, reward in steps]
            for steps in document["episodes"]
        ]
        key, fingerprint = (bytes.fromhex(document[name]) for name in ("server_public_key", "fingerprint"))
        return cls(episodes, int(document["base_version"]), key, fingerprint, document["id"])

    def compute_gradient(
        self, spec: PolicySpec, parameters: FloatArray, discount: float | None
    ) -> FloatArray:
        """Equals `compute_full_gradient` if `parameters` explored in every episode."""
        padded = _pad_episodes(self.episodes)
        observations, scores, weights = map(
            padded.select_active_steps,
            (padded.observations, padded.samples, compute_advantages(padded, discount)),
        )
        activations = compute_activations(split_layers(spec, parameters), observations)
        return compute_parameter_gradient(spec, parameters, activations, scores * weights[:, None])


def is_finite(steps: list[Step]) -> bool:
    return all(np.isfinite(column).all() for column in zip(*steps, strict=True))


def _pad_episodes(episodes: list[list[Step]]) -> Trajectories:
    """The result's `samples` are the scores."""
    lengths = np.array([len(steps) for steps in episodes])
    active = np.arange(lengths.max()) < lengths[:, None]
    arrays = []
    for column in zip(*[step for steps in episodes for step in steps], strict=True):
        values = np.array(column)
        arrays.append(np.zeros(active.shape + values.shape[1:], values.dtype))
        arrays[-1][active] = values
    observations, scores, rewards = arrays
    return Trajectories(observations, scores, rewards, active)
