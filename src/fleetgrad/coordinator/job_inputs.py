"""Capturing a job's inputs from files and environment code, and rebuilding its task and basis from them."""

import dataclasses
import logging
from datetime import datetime
from typing import NamedTuple

import msgspec
import numpy as np
import safetensors.numpy
from msgspec.structs import replace

from fleetgrad.config.environment import BUILDINGS, EnvironmentConfig
from fleetgrad.config.fedpg_br import check_cluster_algorithm
from fleetgrad.config.intervals import load_time_zone
from fleetgrad.config.migration import pin_file_formats
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.input_digests import compute_digest, compute_file_digests
from fleetgrad.coordinator.job import (
    Job,
    JobInputs,
    check_finite_settings,
    check_job_changes,
    decode_probe,
    encode_probe,
    list_job_changes,
    list_scaling,
)
from fleetgrad.envs.buildings.calendar import Calendar, read_calendar
from fleetgrad.envs.buildings.task import BuildingTask
from fleetgrad.envs.code_digests import compute_code_digests, list_changed_modules
from fleetgrad.envs.description import describe_task
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.probe import detect_error_growth, find_probe_difference, run_probe
from fleetgrad.envs.task import Task
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.observations import ALL_YEAR_OBSERVATION_SCHEMA
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.episode_source import ObservationField
from fleetgrad.learning.block_advice import advise_smaller_blocks
from fleetgrad.learning.factory import create_basis, create_learner, resolve_job
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.quantizer import get_encoded_size
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.messages import MAX_BLOCKS_PER_SUBMISSION, MAX_GRADIENT_BYTES_PER_SUBMISSION

logger = logging.getLogger(__name__)


class EnvironmentMismatchError(InputError):
    def __init__(self, config: JobConfig, difference: str) -> None:
        super().__init__(
            f"environment mismatch: this machine's code for name={config.environment.name!r} behaves "
            f"differently from the committed job: {difference}"
        )


class LoadedJob(NamedTuple):
    config: JobConfig
    inputs: JobInputs
    task: Task
    basis: BlockBasis
    """Its spec has the job's current `action_std`, and so may not have the provisioned fingerprint."""


def apply_scaling(config: EnvironmentConfig, fields: list[ObservationField]) -> EnvironmentConfig:
    """Make `fields` the default scaling, in place of the bounds that a Gymnasium environment has today.

    Buildings heat by default if `fields` has the observations for it, whatever the weather.
    """
    if config.name == BUILDINGS:
        has_heating = len(fields) >= len(ALL_YEAR_OBSERVATION_SCHEMA)
        return replace(config, heating=has_heating) if config.heating is None else config
    return replace(
        config,
        observation_offset=config.observation_offset or tuple(field.offset for field in fields),
        observation_scale=config.observation_scale or tuple(field.scale for field in fields),
    )


def _encode_nameplates(task: Task) -> bytes:
    if not isinstance(task, BuildingTask) or task.nameplates is None:
        return b""
    fields = vars(task.nameplates)
    return safetensors.numpy.save({name: values for name, values in fields.items() if values is not None})


def _compute_digests(calendar: bytes, task: Task, spec: PolicySpec) -> dict[str, str]:
    scaling = msgspec.json.encode(list_scaling(describe_task(task).observation_schema))
    digests = {"observation_scaling": compute_digest(scaling)}
    digests |= compute_file_digests(calendar, _encode_nameplates(task))
    return digests | ({"initial_weights": spec.initial_weights_digest} if spec.initial_weights_digest else {})


def _count_gradient_bytes(spec: PolicySpec) -> int:
    return get_encoded_size(spec) * min(spec.block_count, MAX_BLOCKS_PER_SUBMISSION)


def _check_submission_size(spec: PolicySpec) -> None:
    limit = MAX_GRADIENT_BYTES_PER_SUBMISSION
    if (size := _count_gradient_bytes(spec)) > limit:
        advice = advise_smaller_blocks(spec, lambda candidate: _count_gradient_bytes(candidate) <= limit)
        raise InputError(f"a submission of {size} bytes exceeds the {limit} that fit a datagram; {advice}")


def _capture_inputs(config: JobConfig, calendar: Calendar | None, task: Task, basis: BlockBasis) -> LoadedJob:
    check_finite_settings(config)
    check_cluster_algorithm(config.learning.algorithm)
    _check_submission_size(basis.spec)
    create_learner(config.learning, basis, task, seed=0)  # a job that it rejects must not be committed
    probe = run_probe(task)
    if difference := find_probe_difference(probe, run_probe(task)):
        logger.warning(
            "environment name=%r is not reproducible from its seeds, so replicas cannot verify its code: %s",
            config.environment.name,
            difference,
        )
    spec, description = basis.spec, describe_task(task)
    encoded_calendar = safetensors.numpy.save(calendar.to_arrays()) if calendar else b""
    inputs = JobInputs(
        observation_schema=description.observation_schema,
        action_description=description.action_description,
        action_std=float(spec.action_std),
        calendar=encoded_calendar,
        initial_parameters=basis.initial_parameters.astype("<f4").tobytes()
        if spec.initial_weights_digest
        else b"",
        probe=b"" if difference else encode_probe(probe),
        digests=_compute_digests(encoded_calendar, task, spec),
        nameplates=_encode_nameplates(task),
        has_error_growth=detect_error_growth(task),
        observation_keys=getattr(task, "observation_keys", None),
        code_digests=compute_code_digests(config.environment.name, task),
    )
    return LoadedJob(config, inputs, task, basis)


def _read_task(config: EnvironmentConfig, scales_by_samples: bool = True) -> tuple[Calendar | None, Task]:
    calendar = read_calendar(config.calendar) if config.calendar else None
    return calendar, create_task(config, calendar, scales_by_samples)


def _check_dimensions(config: JobConfig, task: Task, spec: PolicySpec) -> None:
    actual = (len(task.observation_names), task.action_size, task.action_kind)
    expected = (spec.observation_size, spec.action_size, spec.action_kind)
    if actual != expected:
        raise EnvironmentMismatchError(
            config, f"(observation_size, action_size, action_kind)={actual}, expected {expected}"
        )


def capture_job(config: JobConfig) -> LoadedJob:
    """Read the input files and run the environment of a new cluster's job."""
    calendar, task = _read_task(config.environment)
    return _capture_inputs(resolve_job(config, task), calendar, task, create_basis(config.policy, task))


def _load_calendar(inputs: JobInputs) -> Calendar | None:
    return Calendar.from_arrays(safetensors.numpy.load(inputs.calendar)) if inputs.calendar else None


def _may_have_cold_weather(job: Job) -> bool:
    """A job from before release 0.5.0 only cools, whatever its weather."""
    return job.inputs is None or bool((calendar := _load_calendar(job.inputs)) and calendar.needs_heating)


def _check_observation_keys(task: Task, committed: EnvironmentConfig, name: str) -> None:
    """A job from before release 0.7.0 stored no keys, so they are those that its options give today."""
    if committed.name != name or not (keys := getattr(task, "observation_keys", None)):
        return
    try:
        old_keys = getattr(create_task(committed, scales_by_samples=False), "observation_keys", keys)
    except InputError:  # the update may replace options that the installed code no longer takes
        return
    if old_keys != keys:
        check_job_changes([f"observation_keys: {old_keys} -> {keys}"])


def capture_job_update(config: JobConfig, current: Job, spec: PolicySpec) -> LoadedJob:
    """Like `capture_job`, but keep the initial weights and the observation scaling of `current`."""
    config = config.inherit_defaults(current.config)
    check_job_changes(list_job_changes(Job(current.config, None), Job(config, None)))
    fields = list(current.inputs.observation_schema.values()) if current.inputs else []
    environment = apply_scaling(config.environment, fields)
    calendar, task = _read_task(environment, scales_by_samples=False)
    is_heating_expected = config.environment.heating is None and calendar and calendar.needs_heating
    if is_heating_expected and not environment.heating and not _may_have_cold_weather(current):
        raise InputError(
            "the calendar has cold weather, but this cluster's policy only cools; create a new cluster for "
            "this scenario, or set environment.heating=false to train without heating"
        )
    _check_dimensions(config, task, spec)
    if current.inputs and current.inputs.observation_keys is None:
        _check_observation_keys(task, apply_scaling(current.config.environment, fields), environment.name)
    # The committed path is not read again, since the log holds its weights.
    if current.inputs is None or config.policy.initial_weights not in (
        "",
        current.config.policy.initial_weights,
    ):
        basis = create_basis(config.policy, task, verifies_export=False)  # the committed digest decides
        if basis.spec.initial_weights_digest != spec.initial_weights_digest:
            raise InputError(
                f"initial_weights={config.policy.initial_weights!r} has digest "
                f"{basis.spec.initial_weights_digest!r}, expected {spec.initial_weights_digest!r}"
            )
    else:
        basis = load_basis(current.inputs, spec)
    # The default is the provisioned value, since a task's own default can change with its code.
    spec = dataclasses.replace(spec, action_std=config.policy.action_std or spec.action_std)
    return _capture_inputs(config, calendar, task, BlockBasis(spec, basis.initial_parameters))


def check_added_events(job: Job, current: Job) -> None:
    """Refuse an update that adds an event after `last_day`, where it would have no effect."""
    config, calendar = job.config.environment.calendar, job.inputs and _load_calendar(job.inputs)
    if not config or not calendar or calendar.late_event_starts is None:
        return
    starts, committed = calendar.late_event_starts, current.inputs and _load_calendar(current.inputs)
    if committed and committed.late_event_starts is not None:
        starts = np.setdiff1d(starts, committed.late_event_starts)
    if len(starts):
        start = datetime.fromtimestamp(starts.min(), load_time_zone(config.time_zone))
        message = (
            f"{config.events_file}: {len(starts)} events, from start={start:%Y-%m-%d %H:%M}, are after "
            f"last_day={config.last_day} and would have no effect; extend the calendar, or delete their rows"
        )
        if current.inputs is None or (committed and committed.events and committed.late_event_starts is None):
            logger.warning(message)  # an earlier release did not record them, so they need not be new
        else:
            raise InputError(message)


def load_basis(inputs: JobInputs, spec: PolicySpec) -> BlockBasis:
    """Needs neither an input file nor the environment's code."""
    parameters = np.frombuffer(inputs.initial_parameters, "<f4") if inputs.initial_parameters else None
    return BlockBasis(dataclasses.replace(spec, action_std=inputs.action_std), parameters)


def load_job(job: Job, spec: PolicySpec) -> LoadedJob:
    """Rebuild a committed job. Only a job without `inputs` reads files.

    Raises:
        EnvironmentMismatchError: This machine's environment is not the committed one.
    """
    config, inputs = job.config, job.inputs
    if inputs is None:
        return capture_job_update(pin_file_formats(config), job, spec)
    calendar = _load_calendar(inputs)
    nameplates = Nameplate(**safetensors.numpy.load(inputs.nameplates)) if inputs.nameplates else None
    environment = apply_scaling(config.environment, list(inputs.observation_schema.values()))
    task = create_task(environment, calendar, nameplates=nameplates)
    _check_dimensions(config, task, spec)
    schemas = (describe_task(task).observation_schema, inputs.observation_schema)
    for actual, expected in zip(*map(list_scaling, schemas), strict=True):
        if actual[0] != expected[0] or not np.allclose(actual[1:], expected[1:], rtol=1e-6, atol=0):
            raise EnvironmentMismatchError(config, f"(name, offset, scale)={actual}, expected {expected}")
    if inputs.probe:
        probes = decode_probe(inputs.probe), run_probe(task)
        if find_probe_difference(*probes, has_error_growth=False) and (
            difference := find_probe_difference(*probes, detect_error_growth(task))
        ):
            raise EnvironmentMismatchError(config, difference)
    code_digests = compute_code_digests(environment.name, task, inputs.code_digests)
    if module_names := list_changed_modules(inputs.code_digests, code_digests):
        raise EnvironmentMismatchError(config, f"the source of modules={module_names} has another digest")
    return LoadedJob(config, inputs, task, load_basis(inputs, spec))
