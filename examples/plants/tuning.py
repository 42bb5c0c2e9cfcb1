"""Tunes each season's schedule in the plant itself, on the training days. Prints lines for the study file."""

import sys
from collections.abc import Callable
from concurrent.futures import Executor
from functools import cache, partial
from statistics import fmean

from fleetgrad.config.environment import RewardConfig
from fleetgrad.config.scenario import load_scenario
from fleetgrad.estimation.building_model.baselines import PrecoolingSchedule

from .baselines import run_band_edge, run_schedule
from .command import create_parser, open_study
from .comparison import choose_schedules
from .metrics import compute_metrics
from .study import Case

_STEPS = ((0.12, 3), (0.05, 1))
"""(action, hours) of each pass. `tune_precooling` would need about five times as many runs."""
_MIN_GAIN = 1e-6
"""Identical OCHRE runs differ by rounding errors."""


def search_schedule(
    compute_return: Callable[[PrecoolingSchedule], float], schedule: PrecoolingSchedule
) -> PrecoolingSchedule:
    """Move one field at a time, for as long as the return rises."""
    compute_return = cache(compute_return)
    for action_step, hour_step in _STEPS:
        for name in schedule._fields:
            step, low, high = (hour_step, 0, 24) if name.endswith("_hours") else (action_step, -1, 1)
            for change in (step, -step):
                while True:
                    value = min(max(round(getattr(schedule, name) + change, 2), low), high)
                    candidate = schedule._replace(**{name: value})
                    if compute_return(candidate) <= compute_return(schedule) + _MIN_GAIN:
                        break
                    schedule = candidate
            print(f"{name}={getattr(schedule, name)} return={compute_return(schedule):.3f}", file=sys.stderr)
    return schedule


def _compute_return(case: Case, reward: RewardConfig, schedule: PrecoolingSchedule) -> float:
    band_edge_run = run_band_edge(case)
    run = run_schedule(case, schedule, case.season.training_day_count)
    return compute_metrics(case, reward, run, band_edge_run)["return"].mean()


def _compute_mean_return(
    pool: Executor, cases: list[Case], reward: RewardConfig, schedule: PrecoolingSchedule
) -> float:
    return fmean(pool.map(partial(_compute_return, reward=reward, schedule=schedule), cases))


def main() -> None:
    arguments = create_parser("python -m examples.plants.tuning", __doc__).parse_args()
    with open_study(arguments) as (cases, pool):
        scenario = load_scenario(arguments.scenario)
        for name, schedule in choose_schedules(cases, scenario).items():
            season_cases = [case for case in cases if case.season_name == name]
            compute_return = partial(_compute_mean_return, pool, season_cases, scenario.environment.reward)
            fields = search_schedule(
                compute_return, schedule._make(round(value, 2) for value in schedule)
            )._asdict()
            print(
                f"[seasons.{name}.schedule]", *(f"{key} = {value}" for key, value in fields.items()), sep="\n"
            )


if __name__ == "__main__":
    main()
