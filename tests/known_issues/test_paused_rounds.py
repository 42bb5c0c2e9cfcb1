import pytest

from experiments.fleet_cycles import CASES, SMALL_TASK
from fleetgrad.config.scenario import load_scenario
from fleetgrad.simulation.runner import simulate_scenario
from tests.agent.harness import SMALL_SPEC, Controller, World
from tests.agent.test_outage import list_submission_times, run_until_before_slot
from tests.coordinator.test_cohorts import create_fleet
from tests.learning.test_confirmed_steps import ICE_STORE_PATH
from tests.simulation.test_slow_fleet import list_commit_flags


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="margin-4: a carrier's outage pauses rounds")
def test_carrier_outage_pauses_at_most_one_round():
    outage = "fleet.network_outages=[{start_hours=0.5, fraction=0.4}]"
    scenario = load_scenario(None, [*SMALL_TASK, *CASES["honest_carrier_outage"], outage, "hours=0.7"])
    progress = []
    simulate_scenario(scenario, 1, progress.append)
    assert sum(bool(point.pause_reason) for point in progress[60:]) <= 1


LATE_REPEAT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="recorded-31: slow links repeat a lost submission too late"
)


@pytest.mark.parametrize("delay_seconds", [2, pytest.param(40, marks=LATE_REPEAT)])
def test_overdue_round_gets_a_lost_submission_after_a_restart_11_seconds_before_the_next_round(delay_seconds):
    world = World(SMALL_SPEC, min_window_rounds=24)
    controller = Controller(world, delay_seconds=delay_seconds, jitter=0)
    run_until_before_slot(world, controller, 41)
    world.dead_replicas = {0, 1, 2}
    world.run_for(60)
    for index in world.dead_replicas:
        world.restart_gateway(index)
    restart_time, world.dead_replicas = world.now, set()
    world.run_for(11)
    send_times = list_submission_times(controller, restart_time - delay_seconds)
    assert any(send_time + delay_seconds <= world.now for send_time in send_times)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="listed-11: it resembles a fleet that is cut off"
)
def test_sampled_fleet_that_falls_to_a_third_commits_most_rounds():
    fleet = create_fleet(36_000, min_active_agents=12_000)
    if fleet.run_rounds(48) < 24:
        pytest.fail("most of the 48 rounds before the fall paused")
    fleet.honest_count //= 3
    fleet.is_online[fleet.usual_hostile_count // 3 : fleet.hostile_count] = False
    assert fleet.run_rounds(24) > 12


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bound-3: an outage also costs later slots")
def test_fleet_on_600_second_links_commits_most_rounds_after_an_outage():
    outage = "replica_outages=[{start_hours=1, duration_seconds=600}]"
    assert sum(list_commit_flags("hours=1.55", outage)[145:185]) >= 32


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="learner-13: slower devices may still arrive")
def test_new_slow_fleet_far_below_min_active_agents_commits_most_rounds_of_its_first_hour():
    overrides = ["seed=8131", "hours=1", "fleet.online_count=45", "fleet.enrolled_count=400"]
    overrides += ["coordinator.min_active_agents=120", "coordinator.min_accepted_count=8"]
    overrides += [
        "environment.name=tests.learning.missing_effects:KilnTask",
        "environment.options.is_oracle=true",
    ]
    overrides.append("fleet.link_options={min_delay_seconds=150, max_delay_seconds=250}")
    assert simulate_scenario(load_scenario(ICE_STORE_PATH, overrides), 1).report.committed_versions > 75
