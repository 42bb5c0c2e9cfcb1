"""A building's controller: it logs, fits its own model, trains on that model and checks versions on it."""

import logging
import math
from base64 import b64decode, b64encode
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.sources import Gradient, TaskSource
from fleetgrad.agent.store import Document, FileStore
from fleetgrad.agent.submitter import GradientRequest
from fleetgrad.agent.thermostat import Origin, Thermostat
from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError
from fleetgrad.estimation.building_model.baselines import (
    Schedule,
    plan_schedule_actions,
    plan_tuned_precooling,
)
from fleetgrad.estimation.building_model.days import HOUR_COUNT
from fleetgrad.estimation.building_model.observations import ALL_YEAR_OBSERVATION_SCHEMA
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.building_model.problem import MIN_DEADBAND, SETPOINT_RANGE, compute_setpoints
from fleetgrad.estimation.day_records import (
    DayPlan,
    DayRecord,
    Readings,
    create_days,
    stack_values,
)
from fleetgrad.estimation.diagnosis import fit_and_diagnose
from fleetgrad.estimation.own_building import OwnBuildingTask, Reward
from fleetgrad.estimation.version_check import (
    CHECK_SEEDS,
    Choice,
    choose_controller,
    rate_policy,
    rate_schedule,
)
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.network import select_actions
from fleetgrad.policy.update_codec import decode_update, encode_update
from fleetgrad.protocol.messages import DeviceFault

__all__ = ["BuildingController", "DayPlan", "Nameplate", "Readings", "Setpoints"]

LOG_DAY_COUNT = 28
_EPISODE_COUNT = 4

logger = logging.getLogger(__name__)


class Setpoints(NamedTuple):
    """In °C. Cool above `cooling` and heat below `heating`, which is None if the fleet only cools."""

    cooling: float
    heating: float | None
    origin: Origin


def _convert_nameplate(nameplate: Nameplate, has_heating: bool) -> Nameplate:
    """Return a validated copy whose values have shape (1,). A fleet that only cools ignores the heating."""
    arrays = {}
    for name, value in vars(nameplate).items():
        if has_heating or name not in ("heating_capacity", "backup_capacity"):
            values = arrays[name] = np.array(value, np.float64, ndmin=1)
            is_absent_backup = name == "backup_capacity" and values.tolist() == [0]
            if not is_absent_backup and (values.shape != (1,) or not 0 < values[0] < math.inf):
                suffix = ", or 0 without a resistance heater" if name == "backup_capacity" else ""
                raise InputError(f"nameplate.{name}={value}; expected one positive number{suffix}")
    return Nameplate(**arrays)


class BuildingController:
    """Call `choose_setpoint` at the start of every hour, and make this the source of `AgentRuntime`.

    It never explores in the building: gradients come from the model.

    Args:
        nameplate: With one positive number in each field. Those for heating apply if the fleet heats.
        state_directory: Keeps the log and the best version. It may be that of `AgentRuntime`.
        min_setpoint, max_setpoint: Comfort limits in °C, which no policy or schedule can override.
        schedule: The fallback. It should be the job's `policy.initial_schedule`.
    """

    def __init__(
        self,
        basis: BlockBasis,
        nameplate: Nameplate,
        state_directory: Path,
        *,
        min_setpoint: float,
        max_setpoint: float,
        schedule: Schedule = plan_tuned_precooling,
    ) -> None:
        has_heating = basis.spec.observation_size == len(ALL_YEAR_OBSERVATION_SCHEMA)
        self._basis, self._nameplate, self._schedule = (
            basis,
            _convert_nameplate(nameplate, has_heating),
            schedule,
        )
        preferred, deadband = self._nameplate.preferred_temperature.item(), MIN_DEADBAND * has_heating
        if not min_setpoint + deadband <= preferred <= max_setpoint - deadband:
            raise InputError(
                f"min_setpoint={min_setpoint} and max_setpoint={max_setpoint} must be at least {deadband} K "
                f"below and above nameplate.preferred_temperature={preferred}"
            )
        self._cooling_thermostat = Thermostat(
            preferred, min_setpoint + deadband, max_setpoint, SETPOINT_RANGE
        )
        self._heating_thermostat = Thermostat(
            preferred, min_setpoint, max_setpoint - deadband, -SETPOINT_RANGE
        )
        self._store = FileStore(state_directory)
        documents = filter(None, (self._store.read(f"day-{index}") for index in range(LOG_DAY_COUNT)))
        self._records = {record.ordinal: record for record in map(DayRecord.from_document, documents)}
        self._best_policy = self._read_best_policy()
        self._fitted_ordinal: int | None = None
        self._model_fault = DeviceFault.NONE
        self.fault = DeviceFault.NONE
        """Unless it is NONE, the controller withholds its gradients and runs its schedule."""
        self.task: OwnBuildingTask | None = None
        """The current model. It is replaced, never changed, because the agent's thread reads it."""
        self.acting_version: int | None = None
        """The version that chose the last action, or None if the schedule did."""

    def choose_setpoint(
        self,
        policy: Policy | None,
        plan: DayPlan,
        hour: int,
        readings: Readings,
        occupant_setpoint: float | None = None,
    ) -> Setpoints:
        """Log the readings, and return the setpoints for `hour`. A repeated call replaces the setpoints."""
        if hour not in range(HOUR_COUNT):
            raise InputError(f"hour={hour} is not an integer from 0 to {HOUR_COUNT - 1}")
        ordinal = plan.date.toordinal()
        today = self._records.get(ordinal) or DayRecord(ordinal)
        today.apply_plan(plan, hour)
        today.select_mode(self._nameplate)
        action = plan_schedule_actions(self._schedule, create_days([today]))[hour]
        self._records[ordinal] = today
        readings = readings.discard_invalid_values()
        if math.isnan(today.setpoints[hour]):
            self._record_readings(today, hour, readings)
        if ordinal != self._fitted_ordinal:
            self._start_day(today)
        ratios = (readings.load_ratio, readings.heating_ratio, readings.backup_ratio)
        is_readable = math.isfinite(today.start_temperatures[hour] + sum(ratios))
        self._set_fault(self._model_fault if is_readable else DeviceFault.INVALID_SENSOR)

        acting_policy = self._choose_policy(policy) if policy and policy.may_act and not self.fault else None
        self.acting_version = acting_policy.version if acting_policy else None
        if acting_policy:
            parameters = self._basis.reconstruct(acting_policy.coefficients)
            observations = today.compute_observations(self._nameplate, hour)
            action = np.asarray(select_actions(self._basis.spec, parameters, observations), np.float64)
        setpoints = self._limit_setpoints(today.is_heating, action, occupant_setpoint)
        if setpoints.origin == "policy" and not acting_policy:
            setpoints = setpoints._replace(origin="fallback")
        today.setpoints[hour], today.heating_setpoints[hour] = setpoints.cooling, setpoints.heating
        self._save_record(today)
        return setpoints

    def _limit_setpoints(
        self, is_heating: bool | None, action: FloatArray, occupant_setpoint: float | None
    ) -> Setpoints:
        thermostat = self._heating_thermostat if is_heating else self._cooling_thermostat
        temperature, origin = thermostat.choose_setpoint(action, occupant_setpoint)
        if is_heating is None:
            return Setpoints(temperature, None, origin)
        if origin == "occupant":  # the override applies in both directions, whatever the day's mode
            cooling_setpoint = temperature + MIN_DEADBAND * is_heating
            return Setpoints(cooling_setpoint, cooling_setpoint - MIN_DEADBAND, origin)
        preferred = self._nameplate.preferred_temperature
        limited_action = (temperature - preferred) / thermostat.action_range
        cooling, heating = compute_setpoints(preferred, np.array([is_heating]), limited_action)
        assert heating is not None
        return Setpoints(
            min(cooling.item(), self._cooling_thermostat.max_setpoint),
            max(heating.item(), self._heating_thermostat.min_setpoint),
            origin,
        )

    def provide_gradient(self, request: GradientRequest) -> Gradient | None:
        """Train on the latest version, whichever version acts."""
        if self.task is None or self.fault:
            return None
        source = TaskSource(self._basis, self._get_task(request.policy), 0, _EPISODE_COUNT, discount=1.0)
        return source.provide_gradient(request)

    def _get_task(self, policy: Policy) -> OwnBuildingTask:
        assert self.task is not None
        weights = policy.settings.reward_weights if policy.settings else ()
        return replace(self.task, reward=Reward(*weights[: len(Reward._fields)]))

    def _record_readings(self, today: DayRecord, hour: int, readings: Readings) -> None:
        today.start_temperatures[hour] = readings.indoor_temperature
        today.measured_outdoor_temperatures[hour] = readings.outdoor_temperature
        record = today if hour else self._records.get(today.ordinal - 1)
        if record and math.isfinite(record.setpoints[hour - 1]):
            record.end_temperatures[hour - 1] = readings.indoor_temperature
            outdoor_temperature = create_days([record]).weather.temperature[hour - 1]
            record.load_ratios[hour - 1] = readings.compute_net_load_ratio(
                self._nameplate, outdoor_temperature
            )
            record.power[hour - 1] = readings.power
            if record is not today:
                self._save_record(record)

    def _start_day(self, today: DayRecord) -> None:
        """Refit the model to the earlier days, and save the best version."""
        ordinals = range(today.ordinal - LOG_DAY_COUNT + 1, today.ordinal + 1)
        self._records = {ordinal: self._records[ordinal] for ordinal in ordinals if ordinal in self._records}
        records = list(self._records.values())
        models, self._model_fault = fit_and_diagnose(self._nameplate, records[:-1])
        if len(records) > 1:
            self._save_record(records[-2])
        temperatures = stack_values(records, "start_temperatures")[0]
        self.task = OwnBuildingTask(self._nameplate, models, create_days(records), temperatures, Reward())
        self._fitted_ordinal = today.ordinal
        if best := self._best_policy:
            update = b64encode(encode_update(best.coefficients.blocks)).decode()
            fingerprint = self._basis.spec.fingerprint.hex()
            self._save_document(
                "best-policy", {"spec": fingerprint, "version": best.version, "update": update}
            )

    def _set_fault(self, fault: DeviceFault) -> None:
        if fault and fault != self.fault:
            logger.error("withholding gradients and running the schedule: fault=%s", fault.name)
        self.fault = fault

    def _choose_policy(self, latest: Policy) -> Policy | None:
        """Return the version that may act according to the model, or None for the schedule."""
        best = self._best_policy
        if best and not latest.min_valid_version <= best.version <= latest.version:
            best = self._best_policy = None
        problem = self._get_task(latest).create_problem(CHECK_SEEDS)
        best_rating, latest_rating = (
            rate_policy(problem, self._basis.spec, self._basis.reconstruct(policy.coefficients)).item()
            if policy
            else -math.inf
            for policy in (best, latest)
        )
        choice = choose_controller(rate_schedule(problem, self._schedule).item(), best_rating, latest_rating)
        if choice == Choice.LATEST_VERSION and latest_rating > best_rating:
            self._best_policy = latest
        return (None, best, latest)[choice]

    def _read_best_policy(self) -> Policy | None:
        spec, document = self._basis.spec, self._store.read("best-policy")
        if not document or document["spec"] != spec.fingerprint.hex():
            return None
        blocks = decode_update(b64decode(document["update"]), spec.block_size, spec.block_count)
        return Policy(document["version"], Coefficients(spec.block_size).add_deltas(blocks))

    def _save_record(self, record: DayRecord) -> None:
        self._save_document(f"day-{record.ordinal % LOG_DAY_COUNT}", record.to_document())

    def _save_document(self, name: str, document: Document) -> None:
        try:
            self._store.write(name, document)
        except OSError:  # a full disk must not leave the building without a setpoint
            logger.exception("cannot save name=%r; it stays in memory", name)
