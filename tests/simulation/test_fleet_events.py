"""Daily cycles, network and replica outages, and links by group."""

import random
from itertools import takewhile
from pathlib import Path

import numpy as np
import pytest

from fleetgrad.config.scenario import load_scenario
from fleetgrad.envs.factory import create_task
from fleetgrad.errors import InputError
from fleetgrad.simulation.availability import create_availability_model
from fleetgrad.simulation.links import create_fleet_links
from fleetgrad.simulation.runner import simulate_scenario


def count_online(hours, *overrides):
    fleet = load_scenario(None, ["fleet.enrolled_count=8000", *overrides]).fleet
    model, times = create_availability_model(fleet), 3600 * np.array(hours)
    counts = np.full(len(hours), fleet.adversary_count)
    for index in range(fleet.adversary_count, fleet.enrolled_count):
        sessions = model.iterate_sessions(index, random.Random(index))
        for start, end in takewhile(lambda session: session[0] <= times[-1], sessions):
            counts += (start <= times) & (times < end)
    return counts.tolist()


def test_daily_cycle_varies_fourfold_around_online_count():
    counts = count_online([0, 6, 12, 18, 30], "fleet.availability_model=daily")
    assert counts == pytest.approx([3000, 4800, 3000, 1200, 4800], rel=0.06)


@pytest.mark.parametrize("option", ["peak_to_trough_ratio=0.5", "peak_to_trough_ratio=20", "peak_hour=nan"])
def test_impossible_daily_cycle_is_refused(option):
    with pytest.raises(InputError, match=option):
        count_online([0], "fleet.availability_model=daily", f"fleet.availability_options.{option}")


def test_network_outage_removes_its_fraction_over_its_ramp():
    outages = "fleet.network_outages=[{start_hours=1, duration_hours=3, fraction=0.5, ramp_hours=2}]"
    assert count_online([1, 2, 3, 4], outages) == pytest.approx([3000, 2400, 1800, 3000], rel=0.05)
    assert count_online([2], "fleet.network_outages=[{start_hours=1}]") == [600]


def test_links_follow_the_building_type():
    scenario = load_scenario(None, ["fleet.link_options_by_group.apartment.min_delay_seconds=500"])
    task = create_task(scenario.environment)
    links = create_fleet_links(scenario.fleet, task)
    delays = np.array([max(links.create_link(i, random.Random(i))(0), default=600) for i in range(200)])
    is_apartment = np.array(task.get_member_labels("fleet", np.arange(200))) == "apartment"
    assert delays[is_apartment].min() >= 500 > 10 * np.median(delays[~is_apartment])
    scenario = load_scenario(None, ["fleet.link_options_by_group.flat.jitter=0"])
    with pytest.raises(InputError, match="'flat' is not one of: apartment"):
        create_fleet_links(scenario.fleet, task)


@pytest.mark.parametrize(("replica_indexes", "paused_rounds"), [([1], set()), ([0, 1, 2], {18, 19})])
@pytest.mark.slow
def test_only_the_loss_of_a_majority_of_replicas_pauses_rounds(replica_indexes, paused_rounds):
    overrides = [
        "hours=0.25",
        "environment.name=fleetgrad.envs.synthetic.valve:ValveTask",
        "policy={hidden_sizes=[8], block_count=2}",
        "learning={algorithm='unfiltered', episodes_per_gradient=2}",
        "evaluation.episode_count=10",
        "fleet={enrolled_count=400, online_count=400, attack='none', link_options={max_delay_seconds=2}}",
        "coordinator.min_window_rounds=4",
        f"replica_outages=[{{start_hours=0.1505, duration_seconds=60, replica_indexes={replica_indexes}}}]",
    ]
    progress = []
    report = simulate_scenario(load_scenario(None, overrides), 1, progress.append).report
    assert {index for index, point in enumerate(progress) if point.pause_reason} == paused_rounds
    assert report.committed_round_fraction == pytest.approx(1 - len(paused_rounds) / 30)
    assert report.rounds_over_adversary_bound == 0


@pytest.mark.slow
def test_small_honest_fleet_rarely_pauses():
    overrides = ["hours=1", "fleet.attack=none", "fleet.online_count=400", "fleet.enrolled_count=2666"]
    overrides += ["policy={hidden_sizes=[4], block_count=1}", "learning.algorithm=unfiltered"]
    scenario = load_scenario(
        Path(__file__).parents[2] / "scenarios" / "valve.toml", [*overrides, "evaluation.episode_count=8"]
    )
    assert sum(simulate_scenario(scenario, 1).report.paused_rounds.values()) <= 12  # of 120 rounds
