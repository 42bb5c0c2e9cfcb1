"""Which jobs get trusted steps, and why a cluster refuses the others by default."""

import subprocess
import sys

import msgspec
import numpy as np
import pytest

from fleetgrad.config.migration import migrate_job
from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.synthetic.valve import ValveTask
from fleetgrad.errors import InputError
from fleetgrad.learning.margin import check_job_margin
from fleetgrad.learning.modes import TrustedMode, choose_mode

PENDULUM = "environment.name=Pendulum-v1"
VALVE = "environment.name=fleetgrad.envs.synthetic.valve:ValveTask"
MARGIN = 0.95
ERROR_EDGES, LOAD_EDGES = np.linspace(-1.5, 1.5, 11), [-0.33, 0.33]


def is_trusted(job):
    return isinstance(choose_mode(job.learning, create_task(job.environment)), TrustedMode)


@pytest.mark.parametrize(
    "overrides",
    [
        [],
        [PENDULUM],
        [PENDULUM, "environment.member_options.g=[8, 12]"],
        [PENDULUM, "environment.member_options.g=[8, 12]", "environment.simulator.ranges.g=[2, 9]"],
        [PENDULUM, "environment.options.g=10", "environment.simulator.ranges.g=[2, 9]"],
        [VALVE, "environment.options.declares_ranges=true"],
        [VALVE, "environment.simulator.is_exact=true"],
    ],
)
def test_job_with_ranges_or_an_exact_simulator_gets_trusted_steps(overrides):
    job = load_scenario(None, overrides).job
    assert is_trusted(job)
    check_job_margin(job)


@pytest.mark.parametrize(
    ("overrides", "expected_remedy"),
    [
        ([VALVE], "simulator_ranges"),
        ([PENDULUM, "environment.simulator.is_exact=false"], "simulator.ranges"),
        ([PENDULUM, "environment.simulator_options.g=5"], "simulator.ranges"),
        (["environment.simulator.mismatch=0.5"], "simulator.ranges"),
        (["learning.corrective_steps=0"], "at least 1"),
    ],
)
def test_job_without_trusted_steps_is_refused_unless_it_waives_the_margin(overrides, expected_remedy):
    with pytest.raises(InputError, match=f"{expected_remedy}.*learning.requires_margin=false"):
        check_job_margin(load_scenario(None, overrides).job)
    job = load_scenario(None, [*overrides, "learning.requires_margin=false"]).job
    check_job_margin(job)
    assert not is_trusted(job)


@pytest.mark.parametrize(
    ("overrides", "remedy"),
    [
        (["learning.fleet_weight=10"], "learning.fleet_weight=1"),
        (["learning.algorithm=unfiltered"], "learning.algorithm=default"),
        (["coordinator.max_adversary_fraction=0"], "coordinator.max_adversary_fraction=0.2"),
        (["coordinator.max_adversary_fraction=0.19"], "coordinator.max_adversary_fraction=0.3"),
        (["coordinator.bound_failure_probability=0.9"], "coordinator.bound_failure_probability=0.05"),
    ],
)
def test_job_whose_settings_void_the_margin_is_refused_unless_it_waives_it(overrides, remedy):
    with pytest.raises(InputError, match=f"{remedy.partition('=')[0]}.*requires_margin=false"):
        check_job_margin(load_scenario(None, overrides).job)
    for override in (remedy, "learning.requires_margin=false"):
        check_job_margin(load_scenario(None, [*overrides, override]).job)


def read_stored_job(job, is_from_earlier_release=False):
    table = msgspec.json.decode(msgspec.json.encode(job.apply_defaults(1, 8)))
    if is_from_earlier_release:
        del table["environment"]["simulator"]["is_exact"], table["learning"]["requires_margin"]
    return migrate_job(table)


def update_job(current, overrides):
    requested = load_scenario(None, overrides).job
    job = requested.inherit_defaults(current)
    check_job_margin(requested, create_task(job.environment), current)
    return read_stored_job(job)


@pytest.mark.parametrize("is_from_earlier_release", [False, True])
def test_stored_gymnasium_job_keeps_its_mode_until_an_update_changes_it(is_from_earlier_release, caplog):
    stored = read_stored_job(load_scenario(None, [PENDULUM]).job, is_from_earlier_release)
    updated = update_job(stored, [PENDULUM, "learning.step_size=1.5"])
    assert is_trusted(stored) == is_trusted(updated) == (not is_from_earlier_release)
    assert ("is_exact=false" in caplog.text) == is_from_earlier_release
    for override in ("environment.simulator.is_exact=true", "environment.simulator.ranges.g=[8, 12]"):
        assert is_trusted(update_job(updated, [PENDULUM, override]))
    waiver = ["environment.simulator.is_exact=false", "learning.requires_margin=false"]
    assert not is_trusted(update_job(update_job(updated, [PENDULUM, *waiver]), [PENDULUM]))


@pytest.mark.parametrize(
    ("stored_overrides", "overrides"),
    [
        ([VALVE], [VALVE]),
        ([PENDULUM, "environment.member_options.g=[8, 12]"], [PENDULUM]),
        ([PENDULUM], [PENDULUM, "environment.simulator_options.g=5"]),
        ([PENDULUM], [PENDULUM, "learning.corrective_steps=0"]),
    ],
)
def test_other_updates_of_an_earlier_release_job_need_the_waiver(stored_overrides, overrides):
    stored = read_stored_job(load_scenario(None, stored_overrides).job, is_from_earlier_release=True)
    with pytest.raises(InputError, match="requires_margin=false"):
        update_job(stored, overrides)


def test_is_exact_is_refused_for_buildings():
    with pytest.raises(InputError, match="is_exact does not apply"):
        load_scenario(None, ["environment.simulator.is_exact=false"])


@pytest.mark.parametrize("command", ["init", "up"])
def test_cluster_is_not_created_for_a_job_without_the_margin(tmp_path, command):
    arguments = ["cluster", command, "--directory", str(tmp_path / "cluster"), "--set", VALVE]
    result = subprocess.run([sys.executable, "-m", "fleetgrad", *arguments], capture_output=True, text=True)
    assert result.returncode != 0
    assert "learning.requires_margin=false" in result.stderr
    assert not (tmp_path / "cluster").exists()


def compute_valve_returns(tables, gain_sign):
    """Return each table's mean return on valves that report being reverse-acting.

    A table maps the bins of the error and the load to an action. With `gain_sign` -1, they act directly.
    """
    indexes, table_indexes = np.tile(np.arange(96), len(tables)), np.arange(len(tables)).repeat(96)
    episodes, returns = ValveTask(minority_share=1).start_episodes("fleet", indexes, indexes), 0
    for _ in range(episodes.horizon):
        errors, loads = episodes.get_observations().T[:2]
        actions = tables[table_indexes, np.digitize(errors, ERROR_EDGES), np.digitize(loads, LOAD_EDGES)]
        returns += episodes.step(gain_sign * actions[:, None])[0]
    return returns.reshape(len(tables), -1).mean(axis=1)


def maximize_score(compute_scores):
    """Return the best score that the cross-entropy method finds for a table."""
    rng, mean, deviation = np.random.default_rng(0), np.zeros((12, 3)), 1.0
    for _ in range(30):
        tables = np.clip(rng.normal(mean, deviation, (100, *mean.shape)), -1, 1)
        scores = compute_scores(tables)
        best_tables = tables[np.argsort(scores)[-15:]]
        mean, deviation = best_tables.mean(axis=0), best_tables.std(axis=0) + 0.05
    return scores.max()


def test_no_policy_keeps_the_margin_in_two_fleets_that_send_the_same_rows():
    """A tenth of the devices is reverse-acting, and a fifth has the same observations but acts directly.

    Either group can be adversaries that simulate their valves, so every rule commits the same policy in both
    cases. The other 70% are granted their whole gain.
    """
    constant_return = compute_valve_returns(np.zeros((1, 12, 3)), 1)

    def compute_gains(tables, gain_sign):
        return compute_valve_returns(tables, gain_sign) - constant_return

    best_gain = maximize_score(lambda tables: compute_gains(tables, 1))
    # No return is positive, so this exceeds what the other devices can gain.
    indexes = np.arange(2000)
    other_gain = -ValveTask(minority_share=0).compute_baseline_returns(indexes, indexes)["thermostat"].mean()

    def compute_retained_gains(tables, gain_sign, share):
        gains = 0.7 * other_gain + share * compute_gains(tables, gain_sign)
        return gains / (0.7 * other_gain + share * best_gain)

    retained_gain = maximize_score(
        lambda tables: np.minimum(
            compute_retained_gains(tables, 1, 0.1), compute_retained_gains(tables, -1, 0.2)
        )
    )
    assert best_gain > 0.5 * -constant_return
    assert 0.8 < retained_gain < MARGIN
