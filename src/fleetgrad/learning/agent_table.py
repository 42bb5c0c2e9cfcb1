"""A few numbers per agent."""

import numpy as np

from fleetgrad.arrays import FloatArray, IntArray


class AgentTable:
    """Grows to the largest agent index that it is asked for. An unknown agent has zeros."""

    def __init__(self, column_count: int) -> None:
        self._columns: FloatArray = np.zeros((column_count, 0), np.float32)

    def get_columns(self, agent_indexes: IntArray) -> FloatArray:
        if (missing_count := agent_indexes.max(initial=-1) + 1 - self._columns.shape[1]) > 0:
            self._columns = np.pad(self._columns, ((0, 0), (0, missing_count)))
        return self._columns[:, agent_indexes]

    def set_columns(self, agent_indexes: IntArray, columns: FloatArray) -> None:
        """`agent_indexes` were passed to `get_columns` before."""
        self._columns[:, agent_indexes] = columns
