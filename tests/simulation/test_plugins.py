import random
import sys
from dataclasses import dataclass

import numpy as np
import pytest

from fleetgrad.config.scenario import FleetConfig, create_scenario
from fleetgrad.errors import InputError
from fleetgrad.learning.interface import GradientBatch, StepContext
from fleetgrad.simulation.attacks.interface import Attack, CraftedRows
from fleetgrad.simulation.availability import create_availability_model
from fleetgrad.simulation.gradients import GradientJob, Trainer
from fleetgrad.simulation.links import create_link_model


@dataclass
class FixedSessions:
    online_fraction: float
    sessions: list

    def iterate_sessions(self, member_index, rng):
        return self.sessions


@dataclass
class FixedDelays:
    delays: object

    def create_link(self, member_index, rng):
        return lambda now: self.delays


class ArrayResult(Attack):
    def craft_rows(self, context):
        return context.own_gradients


class NegativeVersion(Attack):
    def craft_rows(self, context):
        return CraftedRows(context.own_gradients, np.array([-1]))


@pytest.fixture(autouse=True)
def register_module(monkeypatch):
    monkeypatch.setitem(sys.modules, "test_models", sys.modules[__name__])


def list_sessions(sessions):
    config = FleetConfig(
        availability_model="test_models:FixedSessions", availability_options={"sessions": sessions}
    )
    return list(create_availability_model(config).iterate_sessions(0, random.Random(0)))


def test_time_before_the_run_is_dropped_from_sessions():
    assert list_sessions([(-90, -60), (-30, 30), (30, 90)]) == [(0, 30), (30, 90)]


@pytest.mark.parametrize("sessions", [[(0, 200), (100, 300)], [(100, 50)], [(0, float("nan"))]])
def test_sessions_out_of_order_are_refused(sessions):
    with pytest.raises(InputError, match="availability_model='test_models:FixedSessions'"):
        list_sessions(sessions)


@pytest.mark.parametrize("delays", [1.0, [2.0, -1.0], [float("nan")]])
def test_invalid_delays_are_refused(delays):
    config = FleetConfig(link_model="test_models:FixedDelays", link_options={"delays": delays})
    with pytest.raises(InputError, match="link_model='test_models:FixedDelays'"):
        create_link_model(config).create_link(0, random.Random(0))(0.0)


@pytest.mark.parametrize(
    ("attack_name", "expected_message"),
    [("ArrayResult", "ndarray; expected CraftedRows"), ("NegativeVersion", r"base_versions=\[-1\]")],
)
def test_invalid_crafted_rows_are_refused(attack_name, expected_message):
    trainer = Trainer(
        create_scenario({"fleet.attack": f"test_models:{attack_name}", "policy.hidden_sizes": [8]})
    )
    rows = np.ones((2, trainer.basis.spec.block_size), np.float32)
    honest = GradientBatch(rows, np.zeros(2, int), np.arange(2), 0)
    job, step = GradientJob(0, 0, (0,), {0: rows[0]}), StepContext(0, 0, trainer, b"")
    with pytest.raises(InputError, match=f"{attack_name}.craft_rows returned {expected_message}"):
        trainer.craft_gradients([job], step, honest, None, 30.0, np.random.default_rng(0))
