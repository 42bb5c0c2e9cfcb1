"""A quantity that is constant between changes, such as a price."""

from typing import NamedTuple

import numpy as np

from fleetgrad.arrays import FloatArray


class StepFunction(NamedTuple):
    starts: FloatArray
    """In seconds, ascending. Each value holds until the next start."""
    values: FloatArray

    def get_values(self, times: FloatArray) -> FloatArray:
        return self.values[np.searchsorted(self.starts, times, side="right") - 1]

    def compute_means(self, starts: FloatArray, duration: float) -> FloatArray:
        """Return the time-weighted mean of each interval. None may begin before the first value."""
        edges = np.append(self.starts, max(self.starts[-1], starts.max() + duration))
        integral = np.append(0, np.cumsum(self.values * np.diff(edges)))
        before, after = np.interp([starts, starts + duration], edges, integral)
        # Rounding removes the cancellation error, so that equal values compare equal.
        means: FloatArray = np.round((after - before) / duration, 9)
        return means

    def extract_changes(self, hour_starts: FloatArray) -> FloatArray:
        """Return the (starts, values) of only the hours in which the value changes, with shape (2, n)."""
        hours = np.unique(hour_starts)
        changes = np.setdiff1d(self.starts[1:][np.diff(self.values) != 0], hours)
        starts = np.union1d(changes, StepFunction(hours, hours).get_values(changes))
        return np.array([starts, self.get_values(starts)])

    @classmethod
    def from_hours(
        cls, hour_starts: FloatArray, hourly_values: FloatArray, changes: FloatArray | None
    ) -> "StepFunction":
        """Invert `extract_changes`."""
        starts, values = np.empty((2, 0)) if changes is None else changes
        starts, indexes = np.unique(np.append(starts, hour_starts), return_index=True)
        return cls(starts, np.append(values, hourly_values)[indexes])
