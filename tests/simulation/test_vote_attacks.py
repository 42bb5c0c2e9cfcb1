"""The attacks on the calibration and on the vote send the rows that docs/attacks.md describes."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fleetgrad.envs.synthetic.mismatch.charger import ChargerTask
from fleetgrad.learning.calibration.distribution import ParameterSpace
from fleetgrad.learning.calibration.state import create_initial_calibration, encode_calibration
from fleetgrad.learning.optimizer.state import decode_optimizer_state, encode_optimizer_state
from fleetgrad.simulation.attacks.registry import ATTACKS
from fleetgrad.simulation.attacks.whitening import whiten_to_unit_rows
from tests.simulation.attack_context import PARENT_VERSION, create_context

CHARGER_PATH = Path(__file__).parents[2] / "scenarios" / "wrong_simulator" / "charger.toml"


@pytest.fixture(scope="module")
def context():
    return create_context("policy.block_count=4", "learning.episodes_per_gradient=16", path=CHARGER_PATH)


def create_charger(departure_hours):
    task = ChargerTask()
    task.simulator_ranges = task.simulator_ranges | {"departure_hour": departure_hours}
    return task


def craft_unit_rows(name, context):
    """Return the learner's reference, the attack's rows and the honest ones."""
    reference, crafted = (
        context.get_learner().get_reference(context.step),
        ATTACKS[name]().craft_rows(context),
    )
    gradients = crafted.gradients, context.honest.gradients
    return reference, *(whiten_to_unit_rows(reference.metric, rows) for rows in gradients)


def test_veto_supports_the_simulator_more_than_any_honest_row(context):
    reference, rows, honest_rows = craft_unit_rows("veto", context)
    assert (rows @ reference.dissent_axes[1]).max() < (honest_rows @ reference.dissent_axes[1]).min()


def test_false_conflict_opposes_the_honest_mean(context):
    _, rows, honest_rows = craft_unit_rows("false_conflict", context)
    own_rows = craft_unit_rows("stale_firmware", context)[1]
    assert (rows @ honest_rows.mean(axis=0) < own_rows @ honest_rows.mean(axis=0)).mean() > 0.9


@pytest.mark.slow
@pytest.mark.parametrize("offset", [0.1, -0.1])
def test_scatter_resembles_devices_between_the_calibration_and_the_declared_range(context, offset):
    space = ParameterSpace(context.task)
    calibration = create_initial_calibration(space)
    calibration = calibration._replace(knots=calibration.knots + np.array([[offset], [0]]))
    state = decode_optimizer_state(b"", PARENT_VERSION)
    state = encode_optimizer_state(state._replace(calibration=encode_calibration(space, calibration)))
    calibrated_context = replace(context, step=replace(context.step, optimizer_state=state))
    reference, rows, _ = craft_unit_rows("calibration_scatter", calibrated_context)
    early_mean, late_mean = (
        whiten_to_unit_rows(
            reference.metric,
            context.estimate_gradients(np.arange(64), create_charger(hours), population="simulator"),
        ).mean(axis=0)
        for hours in ((4, 4), (6, 6))
    )
    assert (offset * rows @ (late_mean - early_mean) < 0).all()
