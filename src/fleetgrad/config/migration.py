"""Reading a job that any release has stored. A user's scenario is read strictly instead."""

import sys
from pathlib import Path
from typing import Any

import msgspec
from msgspec import inspect
from msgspec.structs import replace

from fleetgrad.config.environment import BUILDINGS, FileFormat
from fleetgrad.config.scenario import JobConfig
from fleetgrad.config.tables import read_table


def _drop_unknown_keys(value: Any, schema: inspect.Type) -> Any:
    for option in schema.types if isinstance(schema, inspect.UnionType) else [schema]:
        if isinstance(option, inspect.StructType) and isinstance(value, dict):
            fields = [field for field in option.fields if field.name in value]
            return {field.name: _drop_unknown_keys(value[field.name], field.type) for field in fields}
    return value


def has_distorted_default_simulator(table: dict[str, Any]) -> bool:
    """Return True if a stored job has the deliberately wrong simulator that was the default up to 0.5.0."""
    return bool(table.get("environment", {}).get("simulator") == {"mismatch": 1, "diversity": 1})


def migrate_job(table: dict[str, Any]) -> JobConfig:
    """Convert a stored job. Settings that no longer exist are dropped, and new ones get their defaults."""
    learning = dict(table.get("learning", {}))
    if learning.get("discount") == 0:
        learning["discount"] = None  # before release 0.5.0, 0 selected the automatic discount
    if learning.get("step_decay_versions", 0) is None:
        learning["step_decay_versions"] = sys.float_info.max  # release 0.6.0 stored infinity as null
    table = table | {"learning": learning}
    if has_distorted_default_simulator(table):
        table["environment"] = table["environment"] | {"simulator": {}}
    environment = table.get("environment", {})
    if environment.get("name", BUILDINGS) == BUILDINGS:
        reward = {"peak_charge": 0.0} | environment.get("reward", {})  # the default up to release 0.5.0
        table["environment"] = environment | {"reward": reward}
    else:
        # Up to release 0.6.0, a simulator without ranges was never trusted.
        simulator = {"is_exact": False} | environment.get("simulator", {})
        table["environment"] = environment | {"reward": {}, "simulator": simulator}
    known_table = _drop_unknown_keys(table, inspect.type_info(JobConfig))
    return msgspec.convert(known_table, JobConfig)


def pin_file_formats(config: JobConfig) -> JobConfig:
    """Add the options that read a job's files as the releases before 0.5.0 did, which stored only the paths.

    They read prices per kWh, times in the job's zone, and no other column. Later jobs store parsed values.
    """
    if (calendar := config.environment.calendar) is None:
        return config

    def create_format(path: str, names: list[str]) -> FileFormat:
        columns = read_table(Path(path), names[:2]).columns if path else {}
        return FileFormat(ignored_columns=tuple(columns.keys() - names), time_zone=calendar.time_zone)

    pinned = replace(
        calendar,
        price_unit="$/kWh",
        tariff_format=create_format(calendar.tariff_file, ["start", "price"]),
        events_format=create_format(calendar.events_file, ["start", "end", "announced"]),
    )
    return replace(config, environment=replace(config.environment, calendar=pinned))
