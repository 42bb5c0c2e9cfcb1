"""The collusion filter: finds coherent one-sided groups among whitened, clipped gradients."""

import numpy as np

from fleetgrad.arrays import BoolArray
from fleetgrad.learning.rows import ScaledRows

_COMPONENT_COUNT = 32
_THRESHOLD = 4.0
_MIN_GROUP_FRACTION = 0.08


def find_colluders(rows: ScaledRows, adversary_bound: int, rng: np.random.Generator) -> BoolArray:
    """Mark the rows that lie far on one side of a principal direction, if they are many."""
    removed = np.zeros(len(rows), bool)
    component_count = min(_COMPONENT_COUNT, len(rows) // 8, rows.source.shape[1])
    if component_count < 2:
        return removed
    basis = rng.standard_normal((len(rows), component_count))
    for _ in range(3):
        images = rows.combine_rows((basis - basis.mean(axis=0)).T)
        products = rows.project_rows(images).T
        basis = np.linalg.qr(products - products.mean(axis=0))[0]
    coordinates = products @ np.linalg.eigh(images @ images.T)[1]
    for _ in range(3):
        scores = coordinates[~removed]
        ordered = np.sort(scores, axis=0)
        half = len(scores) // 2
        widths = ordered[half:] - ordered[: len(scores) - half]
        starts, columns = widths.argmin(axis=0), np.arange(component_count)
        centers = (ordered[starts, columns] + ordered[starts + half, columns]) / 2
        scores = (scores - centers) / (widths.min(axis=0) / 1.349 + 1e-20)
        tails = np.hstack([scores > _THRESHOLD, scores < -_THRESHOLD])
        counts = tails.sum(axis=0)
        excess = counts - np.roll(counts, component_count)
        best = excess.argmax()
        if (
            excess[best] < _MIN_GROUP_FRACTION * len(rows)
            or counts[best] + removed.sum() > 1.3 * adversary_bound
        ):
            break
        removed[np.flatnonzero(~removed)[tails[:, best]]] = True
    return removed
