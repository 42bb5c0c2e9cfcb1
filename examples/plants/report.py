"""Summarizes each period by house and controller, and formats the tables."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from fleetgrad.arrays import FloatArray
from fleetgrad.estimation.building_model.days import HOUR_COUNT

from .metrics import Metrics
from .study import Case

ALL_HOUSES = "all houses"
Row = dict[str, Any]


@dataclass(frozen=True)
class CaseResult:
    case: Case
    metrics: dict[str, Metrics]
    """By controller."""
    faults: list[str]
    is_policy: list[bool]
    squared_errors: dict[str, FloatArray]


def summarize_metrics(houses: Sequence[Mapping[str, Metrics]], days: range) -> list[Row]:
    """Return a row per controller, with means per house and day. Peaks are those of the mean power."""
    means = {
        controller: {
            name: np.mean([house[controller][name] for house in houses], axis=0)[..., days]
            for name in metrics
        }
        for controller, metrics in houses[0].items()
    }
    rows = []
    for controller, metrics in means.items():
        power, gains = metrics.pop("power"), means["policy"]["return"] - metrics["return"]
        metrics |= {
            "peak_kw": power.max(),
            "daily_peak_kw": power.max(axis=0),
            "policy_gain": gains,
            "standard_error": gains.std(ddof=1) / len(gains) ** 0.5,
        }
        rows.append(
            {"controller": controller} | {name: float(values.mean()) for name, values in metrics.items()}
        )
    return rows


def _summarize_device(result: CaseResult, days: range) -> Row:
    faults, is_policy = (
        np.reshape(values, (-1, HOUR_COUNT))[days] for values in (result.faults, result.is_policy)
    )
    return {
        "day_count": len(days),
        "policy_share": float(is_policy.mean()),
        "fault_days": dict(Counter(name for day in faults.tolist() for name in set(day) - {"NONE"})),
    } | {name: float(values[days].mean() ** 0.5) for name, values in result.squared_errors.items()}


def create_report(results: Sequence[CaseResult]) -> dict[str, list[Row]]:
    report: dict[str, list[Row]] = {"controllers": [], "devices": []}
    for season_name, season in {result.case.season_name: result.case.season for result in results}.items():
        houses = {
            result.case.house_name: result for result in results if result.case.season_name == season_name
        }
        groups = {name: [result] for name, result in houses.items()} | {ALL_HOUSES: list(houses.values())}
        for period, days in season.list_period_days():
            for name, group in groups.items():
                key = {"period": period.name, "house": name}
                report["controllers"] += [
                    key | row for row in summarize_metrics([item.metrics for item in group], days)
                ]
                if name in houses:
                    report["devices"].append(key | _summarize_device(houses[name], days))
    return report


def format_table(rows: Sequence[Row]) -> str:
    """Return a Markdown table."""

    def format_row(values: Iterable[object]) -> str:
        return (
            "| "
            + " | ".join(f"{value:.2f}" if isinstance(value, float) else str(value) for value in values)
            + " |"
        )

    return "\n".join(
        [format_row(rows[0]), "|---" * len(rows[0]) + "|", *(format_row(row.values()) for row in rows)]
    )
