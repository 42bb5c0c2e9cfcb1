"""`fleetgrad rollout report`."""

from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NamedTuple

import typer
from msgspec.structs import replace

from fleetgrad.cli.admin_options import DEFAULT_DIRECTORY, DirectoryOption
from fleetgrad.cli.output import JsonOption, print_result
from fleetgrad.config.environment import CalendarConfig
from fleetgrad.config.files import convert_table, read_toml
from fleetgrad.config.intervals import load_time_zone
from fleetgrad.config.scenario import load_scenario
from fleetgrad.config.switches import refuse_switch_columns
from fleetgrad.config.tables import Value, read_table
from fleetgrad.envs.buildings.calendar import Calendar, read_calendar
from fleetgrad.errors import InputError
from fleetgrad.reports.rollout.arms import find_experiment
from fleetgrad.reports.rollout.calendars import CommittedCalendar
from fleetgrad.reports.rollout.event_targets import LabelHistory
from fleetgrad.reports.rollout.history import ArmHistory
from fleetgrad.reports.rollout.meter_format import MeterFormat
from fleetgrad.reports.rollout.workers import run_in_child_process

if TYPE_CHECKING:  # the other rollout commands do not wait for SciPy
    from fleetgrad.reports.rollout.report import RolloutReport


class CommittedRollout(NamedTuple):
    """What the report needs from a cluster: the devices' arms, and the job's calendar if it has one."""

    history: ArmHistory
    calendar_config: CalendarConfig | None
    calendar: Calendar | None
    earlier_calendars: Sequence[CommittedCalendar] = ()
    labels: LabelHistory = {}  # noqa: RUF012 (it is never modified)
    promotion_times: Sequence[float] = ()
    """With `--canary`: when the stable policy got other weights."""


def _print_report(report: "RolloutReport", as_json: bool) -> None:
    document = vars(report).copy()
    if not as_json:
        del document["hourly_kw"], document["warnings"]
        document["exclusions"] = [
            {"group": name} | vars(counts) for name, counts in report.exclusions.items()
        ]
        document["metrics"] = [
            {
                "per meter": name,
                "acting": effect.acting.value,
                "control": effect.control.value,
                "difference": f"{effect.difference.value:+.3g}",
                "95% interval": f"{effect.difference.low:+.3g} to {effect.difference.high:+.3g}",
                "acting is": effect.describe_direction(),
            }
            for name, effect in report.metrics.items()
        ]
    print_result(document, as_json)
    for warning in report.warnings:
        typer.echo(f"warning: {warning}", err=True)


def _read_meter_names(history: ArmHistory, path: Path) -> dict[str, str]:
    """Return the meter ID by device name."""
    table = read_table(path, ["name", "meter"], may_be_row=lambda _, row: row["name"] in history)
    refuse_switch_columns(table)
    table.refuse_rows_above_header(lambda row: row["name"] in history)
    for column in ("name", "meter"):
        last_indexes = {text: index for index, text in enumerate(table.columns[column])}
        for index, text in enumerate(table.columns[column]):
            if not text or last_indexes[text] != index:
                raise table.create_error(
                    index, column, "expected one meter per device, and one device per meter"
                )
    return dict(zip(table.columns["name"], table.columns["meter"], strict=True))


def _rename_devices(values: Mapping[str, Value], meters: dict[str, str]) -> dict[str, Value]:
    """Return `values` by meter ID. A device that `meters` lacks keeps its name."""
    renamed = {meters[name]: value for name, value in values.items() if name in meters}
    return {name: value for name, value in values.items() if name not in meters} | renamed


def _read_scenario_calendar(path: Path) -> tuple[CalendarConfig, Calendar]:
    config = load_scenario(path).environment.calendar
    if config is None:
        raise InputError(f"{path} has no [environment.calendar]")
    return config, read_calendar(replace(config, weather_file=""))


def _create_report(
    path: Path, file_format: MeterFormat, zone_name: str, until: datetime | None, rollout: CommittedRollout
) -> "RolloutReport":
    from fleetgrad.reports.rollout.meter_file import read_meter_file
    from fleetgrad.reports.rollout.report import create_report

    zone = load_time_zone(zone_name)
    readings = read_meter_file(path, zone_name, file_format)
    start, end = readings.find_period()
    end = min(end, until.replace(tzinfo=zone).timestamp()) if until else end
    experiment = find_experiment(rollout.history, readings.names, start, end, rollout.promotion_times)
    return create_report(readings, experiment, zone, *rollout[1:-1])


def add_report_command(
    application: typer.Typer, read_rollout: Callable[[Path, bool], CommittedRollout]
) -> None:
    """`read_rollout` receives the cluster directory, and the value of `--canary`."""

    @application.command("report")
    def report_savings(
        meter_file: Annotated[
            Path, typer.Argument(help="CSV with a meter, a start or end, and kWh per row.")
        ],
        scenario: Annotated[
            Path | None, typer.Option(help="Its calendar gives the tariff and events. Default: the job's.")
        ] = None,
        time_zone: Annotated[str | None, typer.Option(help="An IANA name. Default: the calendar's.")] = None,
        format_path: Annotated[
            Path | None, typer.Option("--format", help="TOML that names the file's columns and unit.")
        ] = None,
        meter_names: Annotated[
            Path | None, typer.Option(help="CSV with each device's name and meter, if they differ.")
        ] = None,
        until: Annotated[
            datetime | None, typer.Option(help="Report the last stage before this local time.")
        ] = None,
        compares_canary: Annotated[
            bool,
            typer.Option(
                "--canary", help="Compare the canary group, as acting, with the stable group, as control."
            ),
        ] = False,
        plot: Annotated[Path | None, typer.Option(help="Writes a PNG, SVG or PDF figure.")] = None,
        directory: DirectoryOption = DEFAULT_DIRECTORY,
        as_json: JsonOption = False,
    ) -> None:
        """Compare the meters of the devices that act on the policy with those of the control group."""
        file_format = convert_table(
            read_toml(format_path) if format_path else {}, MeterFormat, str(format_path)
        )
        rollout = read_rollout(directory, compares_canary)
        history, config, calendar, earlier_calendars, labels, promotion_times = rollout
        if meter_names:
            meters = _read_meter_names(history, meter_names)
            history, labels = _rename_devices(history, meters), _rename_devices(labels, meters)
        if scenario:
            config, calendar = _read_scenario_calendar(scenario)
            earlier_calendars = ()
        if not (zone_name := time_zone or (config and config.time_zone)):
            raise InputError("the job has no calendar; pass --time-zone, or a --scenario with a calendar")
        import_module("fleetgrad.reports.rollout.report")  # once for both processes
        rollout = CommittedRollout(history, config, calendar, earlier_calendars, labels, promotion_times)
        report = run_in_child_process(
            partial(_create_report, meter_file, file_format, zone_name, until, rollout)
        )
        if compares_canary:
            typer.echo("note: acting is the canary group, and control is the stable group", err=True)
        _print_report(report, as_json)
        if plot:
            from fleetgrad.reports.rollout.plot import plot_rollout_report

            plot_rollout_report(report, plot)
