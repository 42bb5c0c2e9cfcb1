"""A building's controller: it logs, fits its own model, trains on that model and checks versions on it."""

import math
from dataclasses import replace
from pathlib import Path
from time import time as read_system_time
from typing import NamedTuple, get_args

import numpy as np

from fleetgrad.agent.building_log import DayLog
from fleetgrad.agent.loggers import get_logger
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.setpoints import SetpointRules, Setpoints, Switch
from fleetgrad.agent.sources import Gradient, TaskSource
from fleetgrad.agent.submitter import GradientRequest
from fleetgrad.agent.thermostat import OVERRIDE_RANGE
from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_inputs import (
    PLAN_RANGES,
    DayPlan,
    Readings,
    convert_hour,
    convert_nameplate,
    convert_number,
    convert_plan,
    convert_readings,
    convert_time,
)
from fleetgrad.estimation.building_model.baselines import Schedule, plan_schedule_actions
from fleetgrad.estimation.building_model.population import Nameplate
from fleetgrad.estimation.day_records import (
    DISABLED_SETPOINT,
    DayRecord,
    create_days,
    estimate_override_weight,
    stack_midnight_temperatures,
)
from fleetgrad.estimation.diagnosis import fit_and_diagnose
from fleetgrad.estimation.outcome_check import is_underperforming
from fleetgrad.estimation.own_building import OwnBuildingTask, Reward
from fleetgrad.estimation.version_check import (
    Choice,
    TodayCheck,
    create_action_limits,
    draw_general_days,
    plan_band_edge,
)
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.protocol.messages import DeviceActivity, DeviceFault

__all__ = ["BuildingController", "DayPlan", "Nameplate", "Readings", "Setpoints", "Switch"]

_EPISODE_COUNT = 4
_MAX_FORECAST_ERROR = 20.0  # K from the measured outdoor temperature
_RECOVERABLE_FAULTS = (DeviceFault.INVALID_PLAN, DeviceFault.STORAGE)
"""A policy still acts under these, if the day's plan could be completed."""

logger = get_logger(__name__)


class _CheckResult(NamedTuple):
    policy: Policy | None
    """None if both versions were refused."""
    actions: FloatArray


def _convert_checked_plan(
    plan: DayPlan | None, hour: int, readings: Readings
) -> tuple[dict[str, FloatArray], float]:
    """Return the arrays of `plan` and the outdoor reading. If forecast and reading conflict, both are NaN."""
    arrays = convert_plan(plan)
    if abs(arrays["outdoor_temperatures"][hour] - readings.outdoor_temperature) > _MAX_FORECAST_ERROR:
        arrays["outdoor_temperatures"][:] = np.nan
        return arrays, math.nan
    return arrays, readings.outdoor_temperature


class BuildingController:
    """Call `choose_setpoint` at the start of every hour, and make this the source of `AgentRuntime`.

    It never explores in the building: gradients come from the model.

    Args:
        nameplate: With one number in each field, and a capacity of 0 for absent equipment.
        state_directory: Keeps the log, the last call and the best version. `AgentRuntime` may share it.
        min_setpoint, max_setpoint: Comfort limits in °C, which no policy or schedule can override.
        own_setpoints: The occupant's (heating, cooling) setpoints in °C, which hold while no policy acts.
            By default, the day's mode holds `nameplate.preferred_temperature`.
        schedule: Runs in place of `own_setpoints`, for a fleet that already has a schedule.
    """

    def __init__(
        self,
        basis: BlockBasis,
        nameplate: Nameplate,
        state_directory: Path,
        *,
        min_setpoint: float,
        max_setpoint: float,
        own_setpoints: tuple[float, float] | None = None,
        schedule: Schedule | None = None,
    ) -> None:
        self._basis, self._schedule = basis, schedule
        self._nameplate = convert_nameplate(nameplate, basis.spec.observation_size)
        self._has_heating = self._nameplate.heating_capacity is not None
        self._rules = SetpointRules(self._nameplate, min_setpoint, max_setpoint, own_setpoints)
        self._records = DayLog(state_directory, self._nameplate)
        self._state = self._records.read_control_state()
        self._best_policy = self._records.read_best_policy(basis.spec)
        self._checked_inputs: object = None
        self._check_result: _CheckResult | None = None
        self._fitted_day: DayRecord | None = None
        self._model_fault = DeviceFault.NONE
        self.fault = DeviceFault.NONE
        """Of the last call. Unless it is NONE, the controller withholds its gradients."""
        self.task: OwnBuildingTask | None = None
        """The current model. It is replaced, never changed, because the agent's thread reads it."""
        self.acting_version: int | None = None
        """The version that chose the last action, if any did."""
        self.activity = DeviceActivity.UNKNOWN
        self.backup_setpoint: float | None = None
        """In °C. Unless None, firmware locks the resistance heater out above this indoor temperature."""

    def choose_setpoint(
        self,
        policy: Policy | None,
        plan: DayPlan | None,
        hour: int,
        readings: Readings | None,
        occupant_setpoint: float | None = None,
        switch: Switch = "auto",
    ) -> Setpoints:
        """Log the readings, and return the setpoints for `hour` of the local clock.

        It raises for no input: invalid input sets `fault`. A repeated call replaces the hour's setpoints.

        Args:
            occupant_setpoint: The wall panel's temperature in °C while the occupant overrides.
            switch: The position of the thermostat's heat/cool/off switch.
        """
        faults: list[DeviceFault] = []
        policy = policy if isinstance(policy, Policy) and policy.may_act else None
        readings, override = convert_readings(readings), convert_number(occupant_setpoint, *OVERRIDE_RANGE)
        if not isinstance(switch, str) or switch not in get_args(Switch):
            switch = "auto"
            faults.append(DeviceFault.INVALID_SENSOR)
        panel_switch, switch = switch, self._restrict_switch(switch)
        ratios = (readings.load_ratio, readings.heating_ratio, readings.backup_ratio, readings.furnace_ratio)
        has_override = not math.isnan(convert_number(occupant_setpoint, -math.inf, math.inf))
        if math.isnan(readings.indoor_temperature + sum(ratios)) or (has_override and math.isnan(override)):
            faults.append(DeviceFault.INVALID_SENSOR)

        state = self._state
        today = undated_day = setpoints = self.acting_version = self.backup_setpoint = None
        is_free = math.isnan(override) and switch != "off"
        try:
            with np.errstate(all="ignore"):
                time = convert_time(plan, hour)
                today = None if time is None else self._records.open_day(time, state)
                hour = state.estimate_hour(convert_hour(hour))
                arrays, outdoor_temperature = _convert_checked_plan(plan, hour, readings)
                readings = readings._replace(outdoor_temperature=outdoor_temperature)
                state.advance_clock(time, today is not None, hour, outdoor_temperature, read_system_time())
                if plan is None or today is None:
                    faults.append(DeviceFault.INVALID_CLOCK)
                    undated_day = DayRecord(0)  # it is not logged, but its forecast selects the mode
                    undated_day.apply_plan(arrays, hour)
                    undated_day.select_mode(self._nameplate, None)
                else:
                    faults += self._record_inputs(today, hour, arrays, readings, panel_switch)
                    may_act = is_free and all(fault in _RECOVERABLE_FAULTS for fault in faults)
                    setpoints = self._plan_setpoints(policy if may_act else None, today, hour)
        except Exception:  # neither a policy, a schedule nor the log may leave the building without setpoints
            logger.exception("holding the occupant's own setpoints")
            faults.append(DeviceFault.OTHER)

        is_heating = self._has_heating and state.select_mode(self._nameplate, today or undated_day, readings)
        if switch in ("heat", "cool"):
            if setpoints is None and panel_switch == "auto":  # absent equipment does not change the season
                setpoints = self._rules.get_own_setpoints(is_heating)
            is_heating = switch == "heat"
        setpoints = setpoints or self._rules.get_own_setpoints(is_heating)
        indoor, can_heat = readings.indoor_temperature, switch in ("auto", "heat")
        mode: bool | None = is_heating
        if not has_override:
            state.end_override(is_certain=occupant_setpoint is None)
        if not math.isnan(override):
            preferred = self._nameplate.preferred_temperature.item()
            mode = state.hold_override(override, is_heating, switch, indoor, preferred)
            setpoints = self._rules.convert_override(override, mode)
        if policy and is_free:
            setpoints = self._rules.limit_recovery(setpoints, indoor, state.get_recovery_start(indoor))
        if mode is not None:
            setpoints = self._rules.apply_interlock(setpoints, mode, indoor, state.get_previous_setpoints())
        if policy and is_free:
            self.backup_setpoint = self._rules.compute_backup_setpoint(setpoints)
        state.record_setpoints(setpoints, can_heat)
        self._records.save_control_state(state)
        if today:
            today.setpoints[hour] = setpoints.cooling if switch in ("auto", "cool") else DISABLED_SETPOINT
            today.heating_setpoints[hour] = setpoints.heating if can_heat else -DISABLED_SETPOINT
            today.is_policy[hour] = self.acting_version is not None if is_free else math.nan
            self._records.save_day(today)
        self._set_fault([*faults, self._records.fault][0])
        self.activity = self._describe_activity(policy, is_free)
        return setpoints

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

    def _restrict_switch(self, switch: Switch) -> Switch:
        """Return the position that has the effect of `switch` in a home that may only heat or only cool."""
        can_cool = switch in ("auto", "cool") and self._nameplate.cooling_capacity.item() > 0
        can_heat = switch in ("auto", "heat") and self._has_heating
        if can_heat and (not self._nameplate.is_home or self._nameplate.total_heating_capacity.item() > 0):
            return "auto" if can_cool else "heat"
        return "cool" if can_cool else "off"

    def _record_inputs(
        self, today: DayRecord, hour: int, arrays: dict[str, FloatArray], readings: Readings, switch: Switch
    ) -> list[DeviceFault]:
        """Log the inputs, refit the model on a new day, and return the faults of both."""
        today.apply_plan(arrays, hour)
        today.select_mode(self._nameplate, switch == "heat" if switch in ("heat", "cool") else None)
        self._records.record_readings(hour, readings)
        if today is not self._fitted_day and today.has_plan:
            self._start_day(today)
        is_plan_valid = np.isfinite(list(arrays.values())).all()
        return list(filter(None, (self._model_fault, None if is_plan_valid else DeviceFault.INVALID_PLAN)))

    def _start_day(self, today: DayRecord) -> None:
        """Refit the model to the earlier days, and save the best version."""
        records = [record for record in self._records if record.has_plan]
        models, self._model_fault, errors = fit_and_diagnose(self._nameplate, records[:-1])
        if not self._model_fault and is_underperforming(self._nameplate, records[:-1], errors):
            self._model_fault = DeviceFault.UNDERPERFORMING
        if len(records) > 1:
            self._records.save_day(records[-2])
        self.task = OwnBuildingTask(
            self._nameplate,
            models,
            create_days(records),
            stack_midnight_temperatures(records),
            Reward(),
            self._basis.spec.observation_size,
        )
        self._fitted_day = today
        if self._best_policy:
            self._records.save_best_policy(self._basis.spec, self._best_policy)

    def _plan_setpoints(self, policy: Policy | None, today: DayRecord, hour: int) -> Setpoints | None:
        """Return the setpoints of a version or of the schedule, or None if neither acts."""
        if not today.has_plan:
            return None
        if policy:
            plan = [getattr(today, name).tolist() for name in PLAN_RANGES]
            missed_hour_count = np.isnan(today.is_policy[:hour]).sum()  # overridden, or without a call
            inputs = policy, today.sequence, today.is_heating, plan, missed_hour_count
            if inputs != self._checked_inputs:
                self._check_result, self._checked_inputs = self._check_version(policy, today, hour), inputs
        is_heating = bool(today.is_heating)
        if not (policy and self._check_result):
            if self._schedule is None:
                return None
            action = plan_schedule_actions(self._schedule, create_days([today]))[hour].item()
            return self._rules.convert_action(action, is_heating, "fallback")
        acting_policy, action = self._check_result.policy, self._check_result.actions[hour].item()
        if acting_policy is None:
            return self._rules.convert_action(action, is_heating, "fallback")
        setpoints = self._rules.convert_action(action, is_heating, "policy")
        self.acting_version = acting_policy.version
        return setpoints

    def _describe_activity(self, policy: Policy | None, is_free: bool) -> DeviceActivity:
        if policy is None:
            return DeviceActivity.OFF
        if not is_free:
            return DeviceActivity.OVERRIDDEN
        if self.acting_version is None:
            is_refusal = self.fault in (DeviceFault.NONE, DeviceFault.UNDERPERFORMING)
            return DeviceActivity.REFUSING if is_refusal else DeviceActivity.FAULTY
        is_latest = self.acting_version == policy.version
        return DeviceActivity.LATEST_VERSION if is_latest else DeviceActivity.OLDER_VERSION

    def _set_fault(self, fault: DeviceFault) -> None:
        if fault and fault != self.fault:
            logger.error("withholding gradients: fault=%s", fault.name)
        self.fault = fault

    def _check_version(self, latest: Policy, today: DayRecord, hour: int) -> _CheckResult | None:
        """Return what acts from `hour` on, or None for the own thermostat. Keep the better version."""
        best = self._best_policy
        is_same_cluster = best and best.server_public_key == latest.server_public_key
        if not (best and is_same_cluster and latest.min_valid_version <= best.version <= latest.version):
            best, self._best_policy = latest, None
        task, spec = self._get_task(latest), self._basis.spec
        parameters = [self._basis.reconstruct(policy.coefficients) for policy in (best, latest)]
        override_weight = estimate_override_weight(list(self._records))
        check = TodayCheck(task, create_days([today]), today.start_temperatures[:1], override_weight)
        days = check.days
        own, edge = map(days.run_schedule, (self._schedule or self._rules.plan_own_actions, plan_band_edge))
        versions = [days.run_policy(spec, values) for values in parameters]
        limits = create_action_limits(
            today.compute_past_actions(self._nameplate, hour),
            *self._rules.get_action_range(bool(today.is_heating)),
        )
        proposals = [check.continue_proposal(own, limits), *check.refine_proposals([edge, *versions], limits)]
        choice = Choice(days.choose_controllers(np.array([item.ratings for item in proposals])).item())
        self._best_policy = best
        if best.version != latest.version:
            general_days = draw_general_days(task)
            best_rating, latest_rating = (
                general_days.run_policy(spec, values).ratings for values in parameters
            )
            self._best_policy = latest if latest_rating > best_rating else best
        if choice == Choice.OWN_THERMOSTAT:
            return None
        return _CheckResult((None, None, best, latest)[choice], proposals[choice].actions)
