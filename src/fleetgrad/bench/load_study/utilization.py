"""How busy each stage was under load, and which of them limited the throughput."""

import time
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import psutil

SATURATED_UTILIZATION = 0.85
_SAMPLE_INTERVAL_SECONDS = 0.02


@dataclass(frozen=True)
class Utilization:
    """Each value is a share of a stage's capacity, over the measured rounds."""

    cores: float
    """The CPU time of the whole cluster, of that which its cores have."""
    learner: float
    """The time from each scheduled close to its entry, of all time."""
    gateways: float
    """The time for which the busiest worker was runnable."""
    round_size: float
    """The mean row count, of `MAX_ROWS_PER_ROUND`."""
    load_generators: float
    """The time for which the busiest generator was runnable."""

    def list_saturated_stages(self) -> list[str]:
        return [name for name, value in vars(self).items() if value >= SATURATED_UTILIZATION]


def sample_runnable_shares(processes: Sequence[psutil.Process], end_unix_time: float) -> list[float]:
    """Return the share of the time until `end_unix_time` in which each main thread ran or waited for a core.

    Unlike CPU time, it also shows the saturation of a process that shares its core.
    """
    samples: list[list[bool]] = []
    while not samples or time.time() < end_unix_time:
        samples.append([process.status() == psutil.STATUS_RUNNING for process in processes])
        time.sleep(_SAMPLE_INTERVAL_SECONDS)
    return [float(share) for share in np.mean(samples, axis=0)]
