"""Attacks that are closed formulas of the round's gradients. They run at any gradient width."""

from dataclasses import dataclass

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.simulation.attacks.interface import Attack, AttackContext, CraftedRows


def _repeat_row(context: AttackContext, row: FloatArray) -> CraftedRows:
    return CraftedRows(np.broadcast_to(row, context.own_gradients.shape))


def _compute_diameter(rows: FloatArray) -> float:
    """Return the largest distance between two rows."""
    gram = rows @ rows.T
    squares = gram.diagonal()
    return float(np.sqrt(max((squares[:, None] + squares - 2 * gram).max(), 0)))


@dataclass
class RandomNoise(Attack):
    """Adds uniform noise of `scale` times the gradient's range (Fan et al., 2021)."""

    scale: float = 3.0

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        rows = context.own_gradients
        noise = 2 * context.rng.random(rows.shape, np.float32) - 1
        return CraftedRows(rows + self.scale * np.ptp(rows, axis=1, keepdims=True) * noise)


@dataclass
class SignFlip(Attack):
    """Sends -`scale` times the true gradient (Fan et al., 2021)."""

    scale: float = 2.5

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        return CraftedRows(-self.scale * context.own_gradients)


@dataclass
class FedPgAttack(Attack):
    """The colluders' mean plus a shared random vector of `scale` times their diameter (Fan et al., 2021)."""

    scale: float = 1.5

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        rows = context.own_gradients
        direction = context.rng.standard_normal(rows.shape[1], np.float32)
        direction *= self.scale * _compute_diameter(rows) / np.linalg.norm(direction)
        return _repeat_row(context, rows.mean(axis=0) + direction)


@dataclass
class LittleIsEnough(Attack):
    """ALIE: the honest mean minus `magnitude` standard deviations per coordinate (Baruch et al., 2019)."""

    magnitude: float = 1.5

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        rows = context.honest.gradients
        return _repeat_row(context, rows.mean(axis=0) - self.magnitude * rows.std(axis=0))


@dataclass
class InnerProductManipulation(Attack):
    """IPM: -`scale` times the honest mean (Xie et al., 2019). At 20%, a scale above 4 reverses the mean."""

    scale: float = 6.0
    noise_scale: float = 0.0
    """Of each colluder's own deviation, which is added so that a short row passes a test of its norm."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        deviations = context.own_gradients - context.own_gradients.mean(axis=0)
        return CraftedRows(self.noise_scale * deviations - self.scale * context.honest.gradients.mean(axis=0))


class MinMax(Attack):
    """Moves against the honest mean until some honest row is one honest diameter away (Shejwalkar, 2021)."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        mean = context.honest.gradients.mean(axis=0)
        rows = context.honest.gradients - mean
        direction = -mean / max(float(np.linalg.norm(mean)), 1e-30)
        projections = rows @ direction
        # The positive root of |distance * direction - row|^2 = diameter^2, for each row.
        discriminants = projections**2 + _compute_diameter(rows) ** 2 - np.einsum("ij,ij->i", rows, rows)
        distance = (projections + np.sqrt(np.maximum(discriminants, 0))).min()
        return _repeat_row(context, mean + distance * direction)


class Mimic(Attack):
    """Every colluder copies the honest row that most opposes the others (after Karimireddy et al., 2022)."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        rows = context.honest.gradients
        agreements = rows @ rows.sum(axis=0) - np.einsum("ij,ij->i", rows, rows)
        return _repeat_row(context, rows[agreements.argmin()])


class Zeros(Attack):
    """Dilutes the honest mean and lowers every norm quantile."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        return CraftedRows(np.zeros_like(context.own_gradients))


class Cancellation(Attack):
    """Real gradients, shifted together so that the mean of the whole round is exactly zero."""

    def craft_rows(self, context: AttackContext) -> CraftedRows:
        rows = context.own_gradients
        return CraftedRows(rows - (rows.sum(axis=0) + context.honest.gradients.sum(axis=0)) / len(rows))
