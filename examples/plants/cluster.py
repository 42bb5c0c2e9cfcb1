"""The live cluster that serves the policy to the houses, and may train on their gradients."""

import contextlib
from collections.abc import Iterator, Mapping
from pathlib import Path

from msgspec import structs

from fleetgrad.agent.building import BuildingController
from fleetgrad.bench.controllers.fleet import SmallFleet, create_small_fleet_config
from fleetgrad.config.scenario import JobConfig
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.envs.factory import create_task
from fleetgrad.learning.factory import create_basis

from .device import Device, wait_until

_ROUND_SECONDS = 2.0
_TRAINING_DEVICE_COUNT = 36
_PAUSE_REASON = "the study runs a fixed version"


class Fleet:
    def __init__(self, cluster: LocalCluster, job: JobConfig, directory: Path) -> None:
        self._fleet, self._directory = SmallFleet(cluster.layout.directory, directory), directory
        self._basis = create_basis(job.policy, create_task(job.environment))
        self._client = self._fleet.client
        self._client.pause_training(_PAUSE_REASON)
        self._client.set_rollout(1.0)

    def enrol_device(self, name: str) -> Device:
        return Device(self._fleet.enrol_identity(name), self._directory / name, self._basis)

    def get_version(self) -> int:
        return self._client.get_status().version

    def train_policy(self, controllers: Mapping[str, BuildingController], version_count: int) -> None:
        """Each controller submits under several device names, as a street of such houses would."""
        sources = [
            (self.enrol_device(f"{name}-{index}"), controller)
            for name, controller in controllers.items()
            for index in range(max(_TRAINING_DEVICE_COUNT // len(controllers), 1))
        ]
        with contextlib.ExitStack() as stack:
            for device, controller in sources:
                stack.enter_context(device.create_runtime(controller))
            self._client.resume_training()
            timeout_seconds = 120 + 5 * _ROUND_SECONDS * version_count
            wait_until(
                lambda: self.get_version() >= version_count, f"version={version_count}", timeout_seconds
            )
            self._client.pause_training(_PAUSE_REASON)


@contextlib.contextmanager
def start_fleet(job: JobConfig, directory: Path) -> Iterator[Fleet]:
    """Start three replicas with short rounds. Training is paused."""
    coordinator = create_small_fleet_config(round_seconds=_ROUND_SECONDS, min_window_rounds=1)
    with LocalCluster(directory / "cluster", structs.replace(job, coordinator=coordinator)) as cluster:
        yield Fleet(cluster, job, directory)
