"""Runs the dosing task with another design of the learner's check.

journal/bugs/learning/votes-2-off-center-fleet-is-rolled-back.md has the results.

    python -m experiments.off_center_check retained seed=1 fleet.attack=none \
        environment.options.min_offset=0.2 environment.options.max_offset=0.4
"""

import argparse
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fleetgrad.config.scenario import load_scenario
from fleetgrad.estimation.trajectories import run_episodes
from fleetgrad.learning import learner
from fleetgrad.learning.optimizer.member_selection import get_new_rows
from fleetgrad.learning.reference import Reference
from fleetgrad.simulation.attacks.interface import Attack
from fleetgrad.simulation.attacks.whitening import normalize_rows
from fleetgrad.simulation.runner import simulate_scenario
from tests.learning import dosing

MIN_SUPPORTING_FRACTION = 0.8
MAX_HARMED_FRACTION = 0.2
LEADING_AXIS_COUNT = 4
compute_step = learner.NaturalGradientLearner.compute_step


@dataclass
class OffsetImpersonation(Attack):
    """Sends the real gradients of devices with offsets from `min_offset` to `max_offset`."""

    min_offset: float = 0.3
    max_offset: float = 0.5

    def wrap_task(self, task):
        return dosing.DosingTask(self.min_offset, self.max_offset)


class RetainedReference(Reference):
    """Rates versions on the members that the votes retained."""

    def _measure_returns(self, plan):
        members = self.member_indexes[: len(self.member_indexes) // 2].repeat(2)

        def measure_returns(policy):
            rng, task = np.random.default_rng(plan.seeds), self._simulator.task
            batch = task.start_episodes("simulator", members, rng.integers(2**31, size=len(members)))
            parameters = self._simulator.get_parameters(policy)
            return run_episodes(self.basis.spec, parameters, batch, task.horizon, rng).rewards.sum(axis=1)

        return np.array([measure_returns(policy) for policy in plan.policies], np.float64)


def compute_supported_step(self, context, batch):
    """Trust a parent that has a loss if over MIN_SUPPORTING_FRACTION of the rows oppose the new members."""
    reference, version = self.get_reference(context), context.parent_version
    rows, check = reference.metric.whiten_rows(batch.gradients), reference.check
    supporting_fraction = np.mean(rows @ get_new_rows(reference.simulator_rows).mean(axis=0) < 0)
    if check.loss_ratio > 0 and supporting_fraction > MIN_SUPPORTING_FRACTION:
        state = check.state._replace(trusted_version=version, safe_version=version)
        reference.check = check._replace(state=state, loss_ratio=0.0)
    return compute_step(self, context, batch)


def compute_unharmed_step(self, context, batch):
    """Skip a rollback if under MAX_HARMED_FRACTION of the rows oppose the loss as the median member does."""
    reference = self.get_reference(context)
    rows, new_rows = reference.metric.whiten_rows(batch.gradients), get_new_rows(reference.simulator_rows)
    # Unit rows of agents are shorter than the members' along these axes, so both are normalized there.
    axes = np.linalg.svd(new_rows, full_matrices=False).Vh[:LEADING_AXIS_COUNT].T
    rows, new_rows = normalize_rows(rows @ axes), normalize_rows(new_rows @ axes)
    mean = new_rows.mean(axis=0)
    harmed_fraction = np.mean(rows @ mean > np.median(new_rows @ mean))
    if harmed_fraction < MAX_HARMED_FRACTION:
        reference.check = reference.check._replace(loss_ratio=0.0)
    return compute_step(self, context, batch)


VARIANTS = {
    "default": (learner, "Reference", Reference),
    "retained": (learner, "Reference", RetainedReference),
    "supported": (learner.NaturalGradientLearner, "compute_step", compute_supported_step),
    "unharmed": (learner.NaturalGradientLearner, "compute_step", compute_unharmed_step),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variant", choices=VARIANTS)
    parser.add_argument("overrides", nargs="*")
    arguments = parser.parse_args()
    setattr(*VARIANTS[arguments.variant])
    scenario = load_scenario(Path(dosing.__file__).with_suffix(".toml"), arguments.overrides)
    report = simulate_scenario(scenario, 1).report
    print(f"gain={report.final_return - report.thermostat_return:.2f} rollback_count={report.rollback_count}")


if __name__ == "__main__":
    main()
