"""The Markdown tables of the attack benchmark."""

import math
from collections.abc import Callable, Iterable, Mapping
from itertools import groupby
from statistics import fmean

from fleetgrad.bench.attack_study.final_policy import SEASONS
from fleetgrad.bench.attack_study.matrix import LEARNER_ALONE, UNATTACKED
from fleetgrad.bench.attack_study.results import CaseResult
from fleetgrad.bench.attack_study.variants import HONEST


def _format_range(values: list[float], digit_count: int = 3) -> str:
    if len(values) < 2:
        return "".join(f"{value:.{digit_count}f}" for value in values)
    return f"{fmean(values):.{digit_count}f} ({min(values):.{digit_count}f} to {max(values):.{digit_count}f})"


def _format_optional(value: float | None, format_spec: str = ".3f") -> str:
    return "" if value is None else format(value, format_spec)


def _format_extreme(
    named_values: Iterable[tuple[str, float | None]], is_highest: bool = False, format_spec: str = ".3f"
) -> str:
    """Return the lowest or highest value with its name."""
    pairs = [(value, name) for name, value in named_values if value is not None and not math.isnan(value)]
    if not pairs:
        return ""
    value, name = max(pairs) if is_highest else min(pairs)
    return f"{value:{format_spec}}" + (f" {name}" if value else "")


def _describe_unattacked(honest: CaseResult, results: list[CaseResult]) -> dict[str, str]:
    alone_gains = [gain for result in results if result.attack == LEARNER_ALONE for gain in result.gains]
    return {
        "Variant": honest.variant,
        "Honest return": _format_range(honest.final_returns),
        "Honest gain": _format_range(honest.gains),
        "Gain of the learner alone": _format_range(alone_gains),
        "Gain relative to the reference": _format_range(honest.relative_gains),
        "Realized share": _format_range(honest.realized_gain_shares),
        "Event load": _format_range(honest.event_load_ratios, 2),
        "Honest refused": f"{honest.honest_refusal_rate:.2%}",
        "Rollbacks": str(sum(honest.rollback_counts)),
    }


def _describe_worst_attacks(results: list[CaseResult]) -> dict[str, str]:
    """Return each figure's worst value over the attacks and seeds, with the attack that has it."""

    def find_worst(
        list_values: Callable[[CaseResult], Iterable[float | None]],
        is_highest: bool = False,
        format_spec: str = ".3f",
    ) -> str:
        pairs = ((result.attack, value) for result in results for value in list_values(result))
        return _format_extreme(pairs, is_highest, format_spec)

    return {
        "Variant": results[0].variant,
        "Runs": str(sum(len(result.seeds) for result in results)),
        "Gain": find_worst(lambda r: r.gains),
        "Retained gain": find_worst(lambda r: r.retained_gains),
        "Over pre-cooling": find_worst(lambda r: r.retained_gains_over_precooling),
        "Lowest after hour 1": find_worst(lambda r: [r.min_retained_gain_after_first_hour]),
        "Lowest against version 0": find_worst(lambda r: [r.min_gain_over_version_0]),
        "Against the learner alone": find_worst(lambda r: r.gains_over_learner_alone),
        "Worst group": _format_extreme(
            (f"{r.attack} ({group})", gain)
            for r in results
            for group, gain in r.min_group_retained_gains.items()
        ),
        **{
            f"Added {season} event load": _format_extreme(
                ((r.attack, load) for r in results for load in r.added_event_loads[season]), True, ".1%"
            )
            for season in SEASONS
        },
        "Honest refused": find_worst(lambda r: [r.honest_refusal_rate], True, ".1%"),
        "Most refused group": find_worst(lambda r: r.group_refusal_rates.values(), True, ".1%"),
        "Lowest realized against pre-cooling": find_worst(lambda r: [r.min_realized_gain_over_precooling]),
        "Rollbacks": find_worst(lambda r: r.rollback_counts, True, "d"),
        "Event load": find_worst(lambda r: r.event_load_ratios, True, ".2f"),
    }


def _describe_wrong_simulator(result: CaseResult) -> dict[str, str]:
    return {
        "Variant": result.variant,
        "Attack": result.attack,
        "Gain": _format_range(result.gains),
        "Oracle share": _format_range(result.oracle_shares),
        "Retained gain": _format_range(result.retained_gains),
        "Lowest gain over version 0 from minute 15": _format_optional(
            result.min_return_over_version_0_from_minute_15
        ),
        "From hour 1": _format_optional(result.min_return_over_version_0_from_hour_1),
        "Rollbacks": str(sum(result.rollback_counts)),
        "Honest refused": f"{result.honest_refusal_rate:.2%}",
        "Committed rounds": f"{result.committed_round_fraction:.1%}",
    }


def _describe_case(result: CaseResult) -> dict[str, str]:
    hours = [value for value in result.hours_to_target if value is not None]
    return {
        "Variant": result.variant,
        "Attack": result.attack,
        "Final return": f"{fmean(result.final_returns):.3f}",
        "Gain": f"{fmean(result.gains):.3f}",
        "Retained gain": _format_range(result.retained_gains),
        "Over pre-cooling": _format_range(result.retained_gains_over_precooling, 2),
        "Lowest after hour 1": _format_optional(result.min_retained_gain_after_first_hour),
        "Lowest against version 0": _format_optional(result.min_gain_over_version_0),
        "Worst group": _format_extreme(result.min_group_retained_gains.items()),
        **{
            f"Added {season} event load": _format_optional(max(loads, default=None), ".1%")
            for season, loads in result.added_event_loads.items()
        },
        "Realized share": _format_range(result.realized_gain_shares, 2),
        "Worst group against unfiltered": _format_extreme(result.group_gains_against_unfiltered.items()),
        "Gain relative to the reference": _format_range(result.relative_gains),
        "Hours to target": _format_range(hours, 2) if len(hours) == len(result.seeds) else "not reached",
        "Honest refused": f"{result.honest_refusal_rate:.2%}",
        "Most refused group": _format_extreme(result.group_refusal_rates.items(), True, ".1%"),
        "Adversarial refused": _format_optional(result.adversary_refusal_rate, ".0%"),
        "Paused rounds": f"{result.paused_round_count:.0f}",
        "Lowest realized against pre-cooling": _format_optional(result.min_realized_gain_over_precooling),
        "Rollbacks": str(sum(result.rollback_counts)),
        "Event load": _format_range(result.event_load_ratios, 2),
    }


def _format_rows(rows: list[Mapping[str, str]]) -> str:
    lines = [rows[0].keys(), ["---"] * len(rows[0]), *(row.values() for row in rows)] if rows else []
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)


def _format_setting(name: str, results: list[CaseResult]) -> str:
    variants = [list(cases) for _, cases in groupby(results, lambda result: result.variant)]
    attacked = [[case for case in cases if case.attack not in UNATTACKED] for cases in variants]
    ranked = [case for cases in variants for case in sorted(cases, key=lambda r: min(r.retained_gains))]
    tables: dict[str, list[Mapping[str, str]]] = {
        "With no attack": [
            _describe_unattacked(case, cases) for cases in variants for case in cases if case.attack == HONEST
        ],
        "Worst over the attacks and seeds": [_describe_worst_attacks(cases) for cases in attacked if cases],
        "With a wrong simulator": [_describe_wrong_simulator(case) for case in ranked if case.oracle_shares],
        "Every case, worst first": [_describe_case(case) for case in ranked],
    }
    return f"# {name}\n" + "".join(
        f"\n## {title}\n\n{_format_rows(rows)}" for title, rows in tables.items() if rows
    )


def format_tables(results: list[CaseResult]) -> str:
    """Return one section for each setting."""
    return "\n".join(
        _format_setting(name, list(cases)) for name, cases in groupby(results, lambda r: r.setting)
    )
