"""A scenario's fleet against a live cluster."""

import contextlib
import math
import os
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fleetgrad.agent.channel import HTTP_IPV4_OVERHEAD, UDP_IPV4_OVERHEAD
from fleetgrad.config.environment import BUILDINGS
from fleetgrad.config.scenario import Scenario
from fleetgrad.coordinator.entries import EntryBody, decode_entry
from fleetgrad.coordinator.job_inputs import apply_scaling, load_job
from fleetgrad.coordinator.population import MIN_POPULATION_FRACTION
from fleetgrad.coordinator.slots import choose_window_rounds
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import KEY_SIZE
from fleetgrad.server.admin.changes.devices import create_mixed_fleet_error, is_simulated_name
from fleetgrad.server.admin_client import AdminClient, UnavailableError
from fleetgrad.simulation.gradients import Trainer
from fleetgrad.simulation.live_worker import LiveWorker
from fleetgrad.simulation.progress import Progress, ProgressCallback, RunResult
from fleetgrad.simulation.report import RunRecorder
from fleetgrad.simulation.shard import Provisioning
from fleetgrad.simulation.statistics import FleetStatistics
from fleetgrad.simulation.workers import CONTEXT, WorkerPool, count_usable_cores

_CPU_SECONDS_PER_EPISODE = 0.001
"""For the default policy, with a margin."""
_CPU_SHARE_PER_AGENT = 1e-5
"""Of a core, in real time: an online agent's polls, fetches and timers."""
_COMPUTE_SECONDS = 0.4
_POLL_INTERVAL_SECONDS = 0.5
_MIN_EVALUATION_INTERVAL_SECONDS = 5.0
_ADVICE = "create the cluster with `fleetgrad cluster up --scenario` and this scenario"


def _check_no_real_devices(client: AdminClient) -> None:
    """Fail before the workers start. The cluster refuses the enrolment too."""
    if client.get_job().config.coordinator.time_scale == 1:
        for device in client.iterate_devices({}):
            if not (device.is_revoked or is_simulated_name(device.name)):
                raise create_mixed_fleet_error(device.name)


def adopt_cluster_job(scenario: Scenario, client: AdminClient) -> Trainer:
    """Combine the scenario's fleet and environment with the cluster's learning and coordinator settings."""
    job, spec = client.get_job()
    scenario = scenario.inherit_defaults(job)
    if scenario.environment.name == job.environment.name != BUILDINGS:
        committed = client.read_job()
        fields = (committed.inputs or load_job(committed, spec).inputs).observation_schema.values()
        scenario = replace(scenario, environment=apply_scaling(scenario.environment, list(fields)))
    elif scenario.environment.name == job.environment.name:  # evaluate with the reward that is trained
        scenario = replace(scenario, environment=replace(scenario.environment, reward=job.environment.reward))
    policy = replace(scenario.policy, action_std=spec.action_std)  # replies bring the current value
    trainer = Trainer(replace(scenario, policy=policy, learning=job.learning, coordinator=job.coordinator))
    if trainer.basis.spec != spec:
        raise InputError(
            f"the scenario's policy is {trainer.basis.spec}, but the cluster's is {spec}; {_ADVICE}"
        )
    return trainer


def _check_fleet_size(scenario: Scenario) -> None:
    config = scenario.coordinator
    if scenario.fleet.online_count <= MIN_POPULATION_FRACTION * config.min_active_agents:
        raise InputError(
            f"fleet.online_count={scenario.fleet.online_count} can never outnumber the adversaries that the "
            f"cluster assumes with min_active_agents={config.min_active_agents}; {_ADVICE}"
        )


def create_provisioning(scenario: Scenario, client: AdminClient) -> Provisioning:
    server_key = client.get_server_key()
    return Provisioning(
        secret=os.urandom(KEY_SIZE),  # the keys of a run are of no use to anyone afterwards
        server_public_key=server_key.public_key,
        replicas=client.list_agent_addresses(),
        overhead=UDP_IPV4_OVERHEAD if scenario.fleet.transport == "udp" else HTTP_IPV4_OVERHEAD,
        compute_seconds=_COMPUTE_SECONDS * scenario.coordinator.time_scale,
        root=server_key.root,
        key_generation=server_key.generation,
    )


def _choose_worker_count(scenario: Scenario, machine_count: int) -> int:
    config = scenario.coordinator
    window_rounds = choose_window_rounds(config, config.min_active_agents)
    window_seconds = window_rounds * config.round_seconds / config.time_scale
    episode_count = scenario.fleet.online_count * scenario.learning.episodes_per_gradient / machine_count
    core_count = episode_count * _CPU_SECONDS_PER_EPISODE / window_seconds
    core_count += scenario.fleet.online_count / machine_count * config.time_scale * _CPU_SHARE_PER_AGENT
    return min(math.ceil(2 * core_count), count_usable_cores())


def _iterate_bodies(client: AdminClient, first_index: int) -> Iterator[EntryBody]:
    for page in client.iterate_entry_pages(first_index):
        yield from (entry.body for entry in map(decode_entry, page))


def _watch_training(
    client: AdminClient,
    trainer: Trainer,
    recorder: RunRecorder,
    start_time: float,
    report_progress: ProgressCallback,
) -> float:
    """Report progress and evaluate the served policy. Return the fleet time at which the run ends."""
    config, end_seconds = trainer.scenario.coordinator, trainer.scenario.hours * 3600
    interval_seconds = max(
        trainer.scenario.evaluation.interval_rounds * config.round_seconds,
        _MIN_EVALUATION_INTERVAL_SECONDS * config.time_scale,
    )
    next_evaluation_seconds, version, pause_reason = interval_seconds, 0, ""
    while (fleet_seconds := (time.monotonic() - start_time) * config.time_scale) < end_seconds:
        with contextlib.suppress(UnavailableError):  # an outage only leaves a gap
            status = client.get_status(requires_quorum=False)
            version, pause_reason = status.version, status.pause_reason
            if fleet_seconds >= next_evaluation_seconds:
                version, coefficients = client.get_coefficients()
                recorder.record_policy(fleet_seconds, version, trainer.basis.reconstruct(coefficients))
                next_hour_seconds = 3600 * (fleet_seconds // 3600 + 1)
                next_evaluation_seconds = min(fleet_seconds + interval_seconds, next_hour_seconds)
        if report_progress(Progress(fleet_seconds, version, recorder.latest_return, pause_reason)):
            return (time.monotonic() - start_time) * config.time_scale
        time.sleep(_POLL_INTERVAL_SECONDS)
    return end_seconds


def run_live_fleet(
    scenario: Scenario,
    cluster_directory: Path,
    *,
    worker_count: int | None = None,
    machine_index: int = 0,
    machine_count: int = 1,
    history_directory: Path | None = None,
    allows_real_devices: bool = False,
    is_whole_fleet: bool = True,
    trainer_type: type[Trainer] = Trainer,
    report_progress: ProgressCallback = lambda _: None,
) -> RunResult:
    """Enrol and run the members whose index is `machine_index` modulo `machine_count`.

    Unless `is_whole_fleet`, the caller has enrolled other simulated devices, which fill the rounds.
    """
    wall_start_time = time.monotonic()
    client = AdminClient(cluster_directory, confirms_writes=False)  # a restore needs no simulated device
    if is_whole_fleet and not allows_real_devices:
        _check_no_real_devices(client)
    trainer = adopt_cluster_job(scenario, client)
    scenario, basis = trainer.scenario, trainer.basis
    if is_whole_fleet:
        _check_fleet_size(scenario)
    provisioning = create_provisioning(scenario, client)
    member_indexes = range(machine_index, scenario.fleet.enrolled_count, machine_count)
    worker_count = worker_count or _choose_worker_count(scenario, machine_count)
    end_seconds = CONTEXT.RawValue("d", scenario.hours * 3600)
    shared_arguments = (history_directory, trainer_type, end_seconds)
    argument_lists = [
        (scenario, provisioning, member_indexes[index::worker_count], *shared_arguments)
        for index in range(worker_count)
    ]
    with WorkerPool(LiveWorker, argument_lists) as pool:
        labels = trainer.task.get_member_labels("fleet", np.array(member_indexes))
        client.enrol_devices(
            provisioning.create_devices(member_indexes, labels), allows_mixed_fleet=allows_real_devices
        )
        recorder = RunRecorder(scenario, trainer.task, basis.spec)
        pool.wait_until_started()
        first_index = client.get_head_index() + 1
        version, coefficients = client.get_coefficients()
        recorder.record_policy(0.0, version, basis.reconstruct(coefficients))
        start_time = time.monotonic()
        pool.start_call("run", start_time)

        def check_workers(progress: Progress) -> bool | None:
            pool.raise_if_failed()
            return report_progress(progress)

        end_seconds.value = _watch_training(client, trainer, recorder, start_time, check_workers)
        statistics = FleetStatistics.sum_parts(pool.wait_for_results())
    version, coefficients = client.get_coefficients()
    parameters = basis.reconstruct(coefficients)
    recorder.record_policy(end_seconds.value, version, parameters)
    bodies = _iterate_bodies(client, first_index)
    report = recorder.create_report(statistics, bodies, time.monotonic() - wall_start_time)
    return RunResult(report, trainer.task, basis.spec, parameters)
