"""The job as the log stores it, and the rules for changing it. No environment code runs here."""

import json
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy
from msgspec.structs import astuple, replace

from fleetgrad.arrays import FloatArray
from fleetgrad.config.environment import BUILDINGS
from fleetgrad.config.migration import has_distorted_default_simulator, migrate_job
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import ChainError, Entry, Genesis, JobPart, JobUpdate, hash_job
from fleetgrad.envs.code_digests import list_changed_modules
from fleetgrad.envs.probe import find_probe_difference, omit_simulator
from fleetgrad.errors import InputError
from fleetgrad.estimation.episode_source import ObservationField
from fleetgrad.protocol.messages import DeviceSettings

ReadEntry = Callable[[int], Entry]

_PROBE_NAME = "probe"
_FIXED_PREFIXES = (
    "policy.",
    "learning.discount",
    "initial_weights",
    "observation_scaling",
    "environment.observation_",
    "observation_keys",
)
"""Devices are provisioned with these. `policy.action_std` is the exception, since replies carry it."""
GRADIENT_NEUTRAL_PREFIXES = ("learning.", "event_columns", "environment.simulator")
_OPTION_PREFIXES = ("environment.options.", "environment.simulator_options.")
"""An option that is None differs from an omitted one."""


class JobInputs(msgspec.Struct, frozen=True):
    """What a job takes from input files and from environment code."""

    observation_schema: dict[str, ObservationField]
    action_description: str
    action_std: float
    calendar: bytes
    """`Calendar.to_arrays` as safetensors, or empty."""
    initial_parameters: bytes
    """Little-endian float32, or empty if they come from the seed."""
    probe: bytes
    """From `encode_probe`, or empty if the environment's episodes are not reproducible."""
    digests: dict[str, str]
    """Of each parsed input, by its name."""
    nameplates: bytes = b""
    """The fields of the operator's `Nameplate` as safetensors, or empty."""
    has_error_growth: bool = True
    """From `detect_error_growth`."""
    observation_keys: list[str] | None = None
    """Of a Gymnasium observation space, in the order of flattening. None before release 0.7.0."""
    code_digests: dict[str, str] = msgspec.field(default_factory=dict)
    """From `compute_code_digests`. Empty before release 0.8.0."""


class Job(msgspec.Struct, frozen=True):
    config: JobConfig
    inputs: JobInputs | None
    """None for a job from before release 0.5.0, until a replica or `training update` commits its inputs."""


def encode_probe(values: FloatArray) -> bytes:
    return safetensors.numpy.save({_PROBE_NAME: values})


def decode_probe(data: bytes) -> FloatArray:
    return safetensors.numpy.load(data)[_PROBE_NAME]


def create_device_settings(config: JobConfig, action_std: float) -> DeviceSettings:
    environment = config.environment
    values = astuple(environment.reward) if environment.name == BUILDINGS else ()
    weights = [value for value in values if value is not None]  # only the last one is optional
    return DeviceSettings(float(np.float32(action_std)), tuple(np.array(weights, np.float32).tolist()))


def _decode_job(job_json: bytes, inputs: bytes) -> Job:
    table = msgspec.json.decode(job_json)
    job = Job(migrate_job(table), msgspec.msgpack.decode(inputs, type=JobInputs) if inputs else None)
    if job.inputs and job.config.environment.name == BUILDINGS and has_distorted_default_simulator(table):
        return Job(job.config, replace(job.inputs, probe=b""))  # it recorded the simulator that was replaced
    return job


def join_parts(read_entry: ReadEntry, part_indexes: Sequence[int], last_part: bytes) -> bytes:
    """An index of another kind of entry is skipped, so that the job's digest does not match."""
    bodies = (read_entry(index).body for index in part_indexes)
    return b"".join(body.data for body in bodies if isinstance(body, JobPart)) + last_part


def read_job_entry(read_entry: ReadEntry, job_index: int) -> Job:
    """Return the job at `State.job_index`. Its coordinator settings may be outdated."""
    body = read_entry(max(job_index, 1)).body
    if isinstance(body, Genesis):
        return _decode_job(body.job_json, body.job_inputs)
    assert isinstance(body, JobUpdate)
    inputs = join_parts(read_entry, body.part_indexes, body.last_part)
    if hash_job(body.job_json, inputs) != body.job_digest:
        raise ChainError(f"the job at index={job_index} does not match its job_digest")
    return _decode_job(body.job_json, inputs)


def create_entry_reader(committed: CommittedState) -> ReadEntry:
    return lambda index: next(committed.iterate_entries(index, index))


def read_job(committed: CommittedState) -> Job:
    """Return the current job, with the current coordinator settings."""
    job = read_job_entry(create_entry_reader(committed), committed.state.job_index)
    return Job(replace(job.config, coordinator=committed.state.config), job.inputs)


def find_job_part(committed: CommittedState, data: bytes) -> Entry | None:
    """Return the entry with `data` among the parts of the current job and of later, unfinished uploads."""
    for entry in committed.iterate_admin_entries(JobUpdate, JobPart):
        if isinstance(entry.body, JobUpdate):
            parts = map(create_entry_reader(committed), entry.body.part_indexes)
            return next((part for part in parts if part.body == JobPart(data)), None)
        if entry.body == JobPart(data):
            return entry
    return None


def _iterate_settings(table: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for key, value in table.items():
        name = prefix + (repr(key) if "." in key else key)
        if isinstance(value, dict):
            yield from _iterate_settings(value, f"{name}.")
        else:
            yield name, value


def check_finite_settings(config: JobConfig) -> None:
    """The log stores the job as JSON, in which an infinite number or NaN would become null."""
    for name, value in _iterate_settings(msgspec.to_builtins(config, str_keys=True)):
        try:
            json.dumps(value, allow_nan=False)
        except ValueError as error:
            raise InputError(f"{name}={value} is not finite, so a cluster cannot store it") from error


def list_scaling(schema: dict[str, ObservationField]) -> list[tuple[str, float, float]]:
    return [(name, field.offset, field.scale) for name, field in schema.items()]


def _list_values(config: JobConfig, inputs: JobInputs | None) -> dict[str, Any]:
    """Return the settings by dotted key. The digests of the input files stand for their paths."""
    table = msgspec.json.decode(msgspec.json.encode(config))
    del table["coordinator"], table["policy"]["initial_weights"]
    del table["environment"]["simulator"]["nameplates_file"]
    calendar = table["environment"]["calendar"] or {}
    table["environment"]["calendar"] = {key: calendar[key] for key in calendar if not key.endswith("_file")}
    return dict(_iterate_settings(table)) | (inputs.digests if inputs else {})


def list_job_changes(old: Job, new: Job) -> list[str]:
    """Return each difference outside `[coordinator]`, as `name: old value -> new value`."""
    old_values = _list_values(old.config, old.inputs)
    new_values = _list_values(new.config, old.inputs and new.inputs)
    changes = [
        f"{name}: {old_values.get(name)} -> {new_values.get(name)}"
        for name in old_values | new_values
        if old_values.get(name) != new_values.get(name)
        or (name.startswith(_OPTION_PREFIXES) and (name in old_values) != (name in new_values))
    ]
    old_keys, new_keys = (job.inputs.observation_keys if job.inputs else None for job in (old, new))
    if None not in (old_keys, new_keys) and old_keys != new_keys:
        changes.append(f"observation_keys: {old_keys} -> {new_keys}")
    is_unexplained = all(change.startswith((*GRADIENT_NEUTRAL_PREFIXES, "policy.")) for change in changes)
    if old.inputs and new.inputs and list_changed_modules(old.inputs.code_digests, new.inputs.code_digests):
        changes.append("environment code")
    elif is_unexplained and old.inputs and new.inputs:
        if old.inputs.probe and new.inputs.probe:
            probes = [decode_probe(old.inputs.probe), decode_probe(new.inputs.probe)]
            if any(change.startswith("environment.") for change in changes):
                probes = list(map(omit_simulator, probes))
            is_changed = bool(find_probe_difference(probes[0], probes[1], new.inputs.has_error_growth))
        else:  # Buildings are reproducible, so they lack a probe only if `_decode_job` removed it.
            is_changed = old.inputs.probe != new.inputs.probe and new.config.environment.name != BUILDINGS
        changes += ["environment code"] * is_changed
    return changes


def check_job_changes(changes: list[str]) -> None:
    is_fixed = [c.startswith(_FIXED_PREFIXES) and not c.startswith("policy.action_std") for c in changes]
    if any(is_fixed):
        raise InputError(
            f"cannot change {changes[is_fixed.index(True)]}, because devices are provisioned with it; "
            "set the committed value, or create a new cluster for this scenario"
        )
