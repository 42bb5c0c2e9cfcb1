"""Colluders that push in one harmful direction, with rows that resemble honest ones."""

from dataclasses import dataclass
from typing import Literal

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.simulation.attacks.coalition import CoalitionAttack
from fleetgrad.simulation.attacks.interface import CraftedRows
from fleetgrad.simulation.attacks.observer import Goal, RoundView

Shape = Literal["pinned", "shifted", "mimicry", "identical", "graded", "split", "mirrored", "selected"]
"""
pinned:    real gradients, each set to exactly `magnitude` along the direction
shifted:   real gradients, moved by `magnitude`, so that their covariance is the honest one
mimicry:   shifted, and rescaled to their original norms
identical: the honest mean, moved by `magnitude`
graded:    pinned to values spread evenly from 0 to twice `magnitude`, so that they form no cluster
split:     pinned; a quarter of them, too few to count as a group, at three times `magnitude`
mirrored:  the honest rows that most resist the direction, negated, times `magnitude`
selected:  the recent real gradients that most favour the direction, times `magnitude`: chosen episodes
"""


def shape_rows(
    view: RoundView, direction: FloatArray, shape: Shape, magnitude: float, cancel_magnitude: float = 0.0
) -> FloatArray:
    """Return one row per colluder. `magnitude` is in honest standard deviations along `direction`.

    The shapes that use the colluders' own gradients first move them by `cancel_magnitude` towards "cancel".
    """
    donors = view.context.own_gradients + view.mix_directions([("cancel", cancel_magnitude)])
    honest = view.context.honest.gradients
    probe = view.compute_probe(direction)
    unit = direction / max(float(direction @ probe), 1e-30)
    if shape == "mirrored":
        return -magnitude * honest[np.resize(np.argsort(honest @ probe), len(donors))]
    if shape == "selected":
        return magnitude * view.recent_rows[np.resize(np.argsort(view.recent_rows @ -probe), len(donors))]
    if shape == "identical":
        return np.broadcast_to(view.honest_mean + magnitude * unit, donors.shape)
    offsets = np.full(len(donors), magnitude, np.float32)
    if shape == "graded":
        offsets *= np.linspace(0, 2, len(donors))
    if shape == "split":
        offsets[: len(donors) // 4] *= 3
    if shape not in ("shifted", "mimicry"):
        offsets -= (donors - view.honest_mean) @ probe
    rows: FloatArray = donors + offsets[:, None] * unit
    if shape == "mimicry":
        rows *= (np.linalg.norm(donors, axis=1) / np.maximum(np.linalg.norm(rows, axis=1), 1e-30))[:, None]
    return rows


@dataclass
class Steering(CoalitionAttack):
    goal: Goal = "descend"
    shape: Shape = "pinned"
    magnitude: float = 4.0
    cancel_weight: float = 0.0
    """Adds the direction of the goal "cancel", with this length relative to that of `goal`."""
    cancel_magnitude: float = 0.0
    """A separate shift towards "cancel". It is mostly this round's noise, so no history accumulates it."""

    def craft_from_view(self, view: RoundView) -> CraftedRows:
        direction = view.mix_directions([(self.goal, 1), ("cancel", self.cancel_weight)])
        return CraftedRows(shape_rows(view, direction, self.shape, self.magnitude, self.cancel_magnitude))
