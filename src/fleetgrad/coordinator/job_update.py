"""Validating an uploaded job. Nothing that the client states about it is trusted."""

import msgspec
import safetensors.numpy
from msgspec.structs import replace

from fleetgrad.config.environment import BUILDINGS
from fleetgrad.config.safety import check_job_safety
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.committed import CommittedState
from fleetgrad.coordinator.entries import JobUpdate, Step, hash_job
from fleetgrad.coordinator.input_digests import compute_file_digests
from fleetgrad.coordinator.job import (
    GRADIENT_NEUTRAL_PREFIXES,
    Job,
    JobInputs,
    check_job_changes,
    create_device_settings,
    create_entry_reader,
    decode_probe,
    join_parts,
    list_job_changes,
    list_scaling,
    read_job,
    read_job_entry,
)
from fleetgrad.envs.probe import omit_simulator
from fleetgrad.errors import InputError
from fleetgrad.policy.spec import PolicySpec

_FIXED_DIGEST_NAMES = ("initial_weights", "observation_scaling")


def check_environment_name(name: str, current_name: str, first_name: str) -> None:
    """Replicas import and call what `name` names, so only the creator of the cluster may choose it."""
    if name not in (current_name, first_name):
        raise InputError(
            f"cannot change environment.name from {current_name!r} to {name!r}, because the replicas would "
            "run that code; install new code under the committed name, or create a new cluster"
        )


def _check_inputs(config: JobConfig, inputs: JobInputs, current: JobInputs | None, spec: PolicySpec) -> None:
    """Refuse inputs that differ from what `config` and the digests, which the audit trail lists, state."""
    digests = {name: text for name, text in inputs.digests.items() if name not in _FIXED_DIGEST_NAMES}
    current, environment = current or inputs, config.environment
    scaling = list_scaling(inputs.observation_schema)
    is_valid_by_name = {
        "digests": digests == compute_file_digests(inputs.calendar, inputs.nameplates),
        "action_std": inputs.action_std == (config.policy.action_std or spec.action_std),
        # Without these two, the replicas would read the files that `config` names.
        "calendar": bool(inputs.calendar) == bool(environment.calendar),
        "nameplates": bool(inputs.nameplates) == bool(environment.simulator.nameplates_file),
        "initial_parameters": inputs.initial_parameters == current.initial_parameters,
        "observation_schema": scaling == list_scaling(current.observation_schema),
    }
    for name, is_valid in is_valid_by_name.items():
        if not is_valid:
            raise InputError(f"the uploaded job is invalid: inputs.{name} contradicts its other fields")
    if inputs.probe:
        omit_simulator(decode_probe(inputs.probe))  # every later update reads it


def _check_log_format(config: JobConfig, log_format: int) -> None:
    if log_format > 1:
        return
    environment = config.environment
    is_set_by_key = {
        "fitted_mass_factor": environment.fitted_mass_factor,
        "simulator.outdated_programme": environment.simulator.outdated_programme,
        **{
            f"simulator.ranges.{name}": environment.name == BUILDINGS and name in environment.simulator.ranges
            for name in ("other_tariff_probability", "other_event_probability")
        },
    }
    for key, is_set in is_set_by_key.items():
        if is_set:
            raise InputError(f"environment.{key} is set; upgrade every replica to 0.8.0 first")
    calendar = environment.calendar
    for file_format in (calendar.tariff_format, calendar.events_format) if calendar else ():
        if not all(isinstance(value, str) for value in file_format.select.values()):
            raise InputError(f"select={file_format.select} has a list; upgrade every replica to 0.8.0 first")


def create_job_update(
    committed: CommittedState,
    job_json: bytes,
    part_indexes: list[int],
    last_part: bytes,
    reason: str,
    is_migration: bool,
) -> JobUpdate:
    """Validate an uploaded job. The body is valid only directly after `committed.state`."""
    state, read_entry = committed.state, create_entry_reader(committed)
    if not all(0 < index <= state.head_index for index in part_indexes):
        raise InputError(f"part_indexes={part_indexes} are not within head_index={state.head_index}")
    data = join_parts(read_entry, part_indexes, last_part)
    current, first_config = read_job(committed), read_job_entry(read_entry, 1).config
    try:
        config = msgspec.json.decode(job_json, type=JobConfig)
        inputs = msgspec.msgpack.decode(data, type=JobInputs)
        config = replace(config, environment=config.environment.inherit_defaults(current.config.environment))
        job_json = msgspec.json.encode(config)  # an omitted key would get an earlier release's default
        check_environment_name(*(c.environment.name for c in (config, current.config, first_config)))
        changes = list_job_changes(current, Job(config, inputs))
        check_job_changes(changes)
        _check_log_format(config, state.log_format)
        _check_inputs(config, inputs, current.inputs, state.spec)
    except (msgspec.DecodeError, safetensors.SafetensorError, LookupError) as error:
        raise InputError(f"the uploaded job is invalid: {error}") from error
    if not is_migration:
        check_job_safety(replace(config, coordinator=state.config))
    # Without committed inputs, nothing shows whether an operator's files are those of the earlier gradients.
    keeps_gradients = is_migration or (
        current.inputs is not None and all(c.startswith(GRADIENT_NEUTRAL_PREFIXES) for c in changes)
    )
    step = Step(state.version + 1, b"", state.policy_digest, state.optimizer_state)
    settings = create_device_settings(config, inputs.action_std)
    provisioned_settings = create_device_settings(first_config, state.spec.action_std)
    return JobUpdate(
        job_json=job_json,
        part_indexes=part_indexes,
        last_part=last_part,
        job_digest=hash_job(job_json, data),
        device_settings=settings,
        requires_device_settings=settings != provisioned_settings,
        step=None if keeps_gradients else step,
        changes=changes,
        reason=reason,
        is_migration=is_migration,
    )
