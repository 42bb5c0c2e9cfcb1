"""The `[fedpg_br]` table: the published baseline, selected by `learning.algorithm = "fedpg-br"`.

The defaults are tuned for scenarios/murrow.toml (journal/decisions/fedpg-br-baseline.md).
"""

from typing import Annotated, Literal

from msgspec import Meta

from fleetgrad.config.files import Section
from fleetgrad.errors import InputError

FEDPG_BR = "fedpg-br"


class FedPgBrConfig(Section, frozen=True):
    invited_count: Annotated[int, Meta(ge=1, le=20_000)] = 820
    """Online agents, drawn uniformly, that receive each iteration's policy."""
    iteration_rounds: Annotated[int, Meta(ge=1)] = 1
    """Rounds for which the server waits for gradients before it steps."""
    max_iteration_lag: Annotated[int, Meta(ge=0, le=1000)] = 0
    """A gradient that is at most this many iterations late is used, uncorrected. 0 is synchronous.

    Late gradients lower the adversaries' share of an iteration but slow learning, so raise it only if few
    round trips fit an iteration (journal/decisions/fedpg-br-baseline.md).
    """

    sigma: Annotated[float, Meta(gt=0)] = 350.0
    """The assumed bound on the distance of a gradient estimate from the true gradient."""
    failure_probability: Annotated[float, Meta(gt=0, lt=1)] = 0.6
    """The paper's delta."""
    max_adversary_fraction: Annotated[float, Meta(ge=0, lt=0.5)] = 0.2
    """The paper's alpha. Rule 2 applies if rule 1 refuses a larger share."""

    optimizer: Literal["adam", "ascent"] = "adam"
    """The reference code's Adam, or the paper's plain ascent."""
    learning_rate: Annotated[float, Meta(gt=0, le=1000)] = 3.0
    fan_in_exponent: Annotated[float, Meta(ge=0, le=4)] = 2.0
    """Each layer's learning rate is divided by its input count to this power. The paper has 0."""
    decay_hours: Annotated[float, Meta(gt=0)] = 0.5
    """The learning rate is divided by 1 + fleet hours / decay_hours. The paper has inf."""
    momentum: Annotated[float, Meta(ge=0, lt=1)] = 0.65
    """Adam's beta 1."""
    second_moment_decay: Annotated[float, Meta(ge=0, lt=1)] = 0.5
    """Adam's beta 2."""
    mean_step_count: Annotated[float, Meta(ge=1, le=10_000)] = 1.0
    """The mean of the geometric number of inner steps: 1 + B / b in the reference code.

    At 1 there is no corrective step. Larger values, at their best learning rates, were slower on the
    building task (journal/decisions/fedpg-br-baseline.md); raise it to reproduce the paper.
    """
    server_episode_count: Annotated[int, Meta(ge=2, le=100_000)] = 128
    """The paper's b: episodes on the server's simulator per inner step."""
    importance_weights: Literal["action", "trajectory"] = "action"
    """The reference code's ratio per action, or the paper's product over the trajectory."""
    max_ratio_deviation: Annotated[float, Meta(gt=0)] = float("inf")
    """The inner loop ends when the mean action ratio is further than this from 1. The reference has 0.005."""


def check_cluster_algorithm(algorithm: str) -> None:
    if algorithm == FEDPG_BR:
        raise InputError(
            f"learning.algorithm={algorithm!r} cannot run on a cluster, because its full-width gradients do "
            "not fit the agent protocol; use it with `fleetgrad simulate`, or choose 'default'"
        )
