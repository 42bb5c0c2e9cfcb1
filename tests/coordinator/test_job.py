import shutil
from contextlib import nullcontext
from datetime import date
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from fleetgrad import __version__
from fleetgrad.config.environment import RewardConfig, SimulatorConfig
from fleetgrad.config.learning import PolicyConfig
from fleetgrad.config.scenario import load_scenario
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.job import Job, read_job
from fleetgrad.coordinator.job_inputs import (
    EnvironmentMismatchError,
    capture_job_update,
    check_added_events,
    load_job,
)
from fleetgrad.coordinator.pauses import create_automatic_pause, create_planned_entry, get_pause_reason
from fleetgrad.coordinator.state import create_entry
from fleetgrad.envs.buildings.calendar import Calendar
from fleetgrad.envs.factory import create_task
from fleetgrad.envs.probe import find_probe_difference, run_probe
from fleetgrad.errors import InputError
from fleetgrad.learning.factory import create_basis
from fleetgrad.learning.interface import StepResult
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.release_record import check_releases
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.server.admin.client.job_upload import upload_job
from fleetgrad.server.admin.queries.log_queries import answer_log_query
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.archive_schema import IN_MEMORY
from fleetgrad.storage.commit_log import MAX_ENTRY_BYTES
from tests.coordinator.job_harness import TANK_JOB, create_file_job, write_tariff
from tests.server.harness import JOB

EXAMPLES = Path(__file__).parents[2] / "examples"
INDEXES = np.arange(4)


def create_archive(job):
    archive = Archive(IN_MEMORY)
    archive.append_entries([create_genesis_entry(job)])
    return archive


def load_committed_job(archive):
    return load_job(read_job(archive), archive.state.spec)


def update_job(archive, config, parent_job_index=None):
    def commit_write(request):
        plan = plan_write(archive, request)
        if plan.entry is not None:
            assert len(plan.entry) <= MAX_ENTRY_BYTES
            archive.append_entries([plan.entry])
        return plan.result

    job = Job(*capture_job_update(config, read_job(archive), archive.state.spec)[:2])
    upload_job(commit_write, job, archive.head_index, parent_job_index or archive.state.job_index, "test")


def list_audit(archive):
    return answer_log_query(archive, api.ListAdminEntries(None, 100))


def test_job_loads_after_every_input_file_is_deleted(tmp_path):
    directory = shutil.copytree(EXAMPLES / "own_calendar", tmp_path / "inputs")
    environment = load_scenario(directory / "scenario.toml").environment
    job = replace(create_file_job(directory / "weights"), environment=environment)
    archive, task = create_archive(job), create_task(environment)
    basis = create_basis(job.policy, task)
    shutil.rmtree(directory)
    loaded = load_committed_job(archive)
    np.testing.assert_array_equal(loaded.basis.initial_parameters, basis.initial_parameters)
    np.testing.assert_array_equal(run_probe(loaded.task), run_probe(task))
    assert set(loaded.inputs.digests) == {
        "weather",
        "tariff",
        "events",
        "initial_weights",
        "observation_scaling",
    }


def test_edited_tariff_applies_only_after_one_audited_update_of_any_size(tmp_path):
    directory = tmp_path / "inputs"
    job = create_file_job(directory, date(2036, 7, 1), PolicyConfig())
    archive = create_archive(job)

    def get_peak_price():
        return load_committed_job(archive).task.create_problem("fleet", INDEXES, INDEXES).days.prices.max()

    write_tariff(directory, 0.9)
    (directory / "weights.safetensors").write_text("overwritten by an export")
    assert get_peak_price() == 0.4
    update_job(archive, job)
    assert get_peak_price() == 0.9
    assert archive.head_index > 3
    assert [entry.action for entry in list_audit(archive)] == ["update", "create"]
    assert list_audit(archive)[0].details.startswith("tariff: ")
    assert (archive.state.version, archive.state.min_base_version, archive.find_rollback_version()) == (
        1,
        1,
        0,
    )
    assert not archive.state.requires_device_settings


def test_repeated_upload_reuses_the_parts_of_a_failed_one(tmp_path):
    job = create_file_job(tmp_path / "inputs", date(2036, 7, 1))
    archive = create_archive(job)
    write_tariff(tmp_path / "inputs", 0.9)
    for _ in range(3):
        with pytest.raises(InputError, match="changed concurrently"):
            update_job(archive, job, parent_job_index=9)
        assert archive.head_index == 2
    for expected_index in (3, 4):
        update_job(archive, job)
        assert archive.state.job_index == expected_index
    assert load_committed_job(archive).task.create_problem("fleet", INDEXES, INDEXES).days.prices.max() == 0.9


def test_audit_lists_only_the_settings_that_were_configured():
    archive = create_archive(JOB)
    request = api.ConfigureTraining(api.WriteId(bytes(16), 1), {"max_version_lag": "40"})
    archive.append_entries([plan_write(archive, request).entry])
    assert list_audit(archive)[0].details == "max_version_lag=40"


def test_update_may_keep_but_not_add_an_event_after_the_last_day(tmp_path, caplog):
    config, jobs = create_file_job(tmp_path / "inputs"), []
    first_job = read_job(create_archive(config))
    for day in (12, 13):
        with (tmp_path / "inputs" / "events.csv").open("a") as file:
            file.write(f"2026-07-{day} 16:00,2026-07-{day} 19:00\n")
        jobs.append(read_job(create_archive(config)))
    check_added_events(jobs[0], current=jobs[1])
    with pytest.raises(InputError, match="1 events, from start=2026-07-13 16:00, are after last_day"):
        check_added_events(jobs[1], current=jobs[0])
    with pytest.raises(InputError, match="2 events, from start=2026-07-12 16:00"):
        check_added_events(jobs[1], current=first_job)
    check_added_events(jobs[1], current=Job(config, None))
    assert "2 events, from start=2026-07-12 16:00" in caplog.text


def test_cold_weather_is_refused_only_if_it_is_new_to_a_policy_that_only_cools(monkeypatch):
    job = load_scenario(EXAMPLES / "own_calendar" / "scenario.toml").job
    archives = [create_archive(job), create_archive(replace(job, environment=JOB.environment))]
    monkeypatch.setattr(Calendar, "needs_heating", True)
    update_job(archives[0], job)
    with pytest.raises(InputError, match="only cools"):
        update_job(archives[1], job)


@pytest.mark.parametrize(
    ("release", "is_refused"), [("0.5.3", True), ("0.7.0", True), ("0.10.0", False), ("", False)]
)
def test_job_update_is_refused_while_a_replica_would_misread_it(release, is_refused):
    with pytest.raises(InputError, match=f"b runs release {release}") if is_refused else nullcontext():
        check_releases({"a": __version__, "b": release})


def test_reward_and_exploration_change_the_device_settings_but_not_the_fingerprint():
    archive = create_archive(JOB)
    spec = archive.state.spec
    environment = replace(JOB.environment, reward=RewardConfig(event_charge=2.0))
    update_job(archive, replace(JOB, environment=environment, policy=replace(JOB.policy, action_std=0.25)))
    state = archive.state
    assert (state.spec, state.requires_device_settings) == (spec, True)
    assert (state.device_settings.action_std, state.device_settings.reward_weights[1]) == (0.25, 2.0)
    assert load_committed_job(archive).basis.spec.action_std == 0.25
    update_job(archive, JOB)
    assert (archive.state.version, archive.state.requires_device_settings) == (2, False)


def test_update_keeps_the_optimizer_state_and_the_pause_of_an_automatic_rollback():
    archive = create_archive(JOB)
    result = StepResult(np.ones(0), np.ones(0), b"best", "fell", rollback_version=0, requires_operator=True)
    for create_body in (partial(create_automatic_pause, result=result), create_planned_entry):
        archive.append_entries([create_entry(archive.state, create_body(archive), 0.0)])
    update_job(archive, replace(JOB, policy=replace(JOB.policy, action_std=0.25)))
    assert (archive.state.version, archive.state.optimizer_state) == (2, b"best")
    assert (
        get_pause_reason(archive.state) == "automatic_rollback: until `fleetgrad training resume`, after fell"
    )


def test_new_default_exploration_of_a_task_does_not_change_the_job(monkeypatch):
    archive = create_archive(JOB)
    monkeypatch.setattr(type(load_committed_job(archive).task), "action_std", 0.9)
    update_job(archive, JOB)
    assert not archive.state.requires_device_settings
    assert load_committed_job(archive).basis.spec == archive.state.spec


def test_change_of_the_learner_alone_keeps_the_gradients():
    archive = create_archive(JOB)
    update_job(archive, replace(JOB, environment=replace(JOB.environment, simulator=SimulatorConfig(0.5))))
    assert read_job(archive).config.environment.simulator.mismatch == 0.5
    assert archive.state.version == archive.state.min_base_version == 0
    with pytest.raises(InputError, match="changed concurrently"):
        update_job(archive, JOB, parent_job_index=1)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"policy": replace(JOB.policy, seed=1)}, "cannot change policy.seed: 0 -> 1"),
        ({"learning": replace(JOB.learning, discount=0.5)}, "cannot change learning.discount"),
        ({"environment": replace(TANK_JOB.environment, observation_scale=(2.0,))}, "observation_scale"),
        ({"environment": JOB.environment}, "observation_size"),
    ],
)
def test_update_refuses_what_devices_are_provisioned_with(changes, message):
    archive = create_archive(TANK_JOB)
    with pytest.raises(InputError, match=message):
        update_job(archive, replace(TANK_JOB, **changes))
    assert archive.head_index == 1


@pytest.mark.parametrize(
    ("name", "value", "message"),
    [
        ("RETENTION", "0.901", "at step=0"),
        ("MAX_ACTION", "1.1", "at step=0"),
        ("FINAL_REWARD", "0.1", "reward at step=199"),
    ],
)
def test_edited_environment_is_refused_until_an_update_commits_it(monkeypatch, name, value, message):
    archive = create_archive(TANK_JOB)
    monkeypatch.setenv(f"TANK_{name}", value)
    with pytest.raises(EnvironmentMismatchError, match=message):
        load_committed_job(archive)
    update_job(archive, TANK_JOB)
    load_committed_job(archive)
    assert (list_audit(archive)[0].details, archive.state.min_base_version) == ("environment code; test", 1)


@pytest.mark.parametrize(("name", "value"), [("MAX_LEVEL", "20"), ("RETENTION", "0.9000002")])
def test_edited_bounds_and_rounding_errors_leave_the_job_as_committed(monkeypatch, name, value):
    archive = create_archive(TANK_JOB)
    monkeypatch.setenv(f"TANK_{name}", value)
    assert load_committed_job(archive).task.observation_schema["observation_0"][1:] == (5.0, 0.625)


@pytest.mark.parametrize(("max_level", "expected"), [("2e5", (1e5, 1e5)), ("2e6", (0, 1)), ("inf", (0, 1))])
def test_job_of_an_earlier_release_keeps_the_scaling_that_it_trained_with(monkeypatch, max_level, expected):
    spec = create_archive(TANK_JOB).state.spec
    monkeypatch.setenv("TANK_MAX_ACTION", "1e5")
    monkeypatch.setenv("TANK_MAX_LEVEL", max_level)
    assert load_job(Job(TANK_JOB, None), spec).inputs.observation_schema["observation_0"][1:] == expected


def test_unseeded_environment_is_accepted_with_a_warning(monkeypatch, caplog):
    monkeypatch.setenv("TANK_NOISE", "0.001")
    assert load_committed_job(create_archive(TANK_JOB)).inputs.probe == b""
    assert "not reproducible" in caplog.text


def test_rounding_error_that_chaotic_dynamics_amplify_is_no_difference():
    def run_logistic_map(value, rate):
        values = [value := rate * value * (1 - value) for _ in range(200)]
        return np.float32(values).reshape(1, -1, 1, 1)

    expected, rounded = run_logistic_map(0.3, 3.9), run_logistic_map(0.3 + 1e-15, 3.9)
    assert np.abs(rounded - expected).max() > 0.1
    assert find_probe_difference(expected, rounded) == ""
    assert "step=0" in find_probe_difference(expected, run_logistic_map(0.3, 3.901))


@pytest.mark.parametrize("penalty", [1e3, 1e9])
def test_large_penalty_hides_no_change_of_the_other_rewards(penalty):
    expected = np.random.default_rng(0).uniform(-0.01, 0, (3, 32, 32, 3)).astype(np.float32)
    expected[:, -1, :, 1] = -penalty
    assert not find_probe_difference(expected, expected * np.float32(1 + 1e-5))
    actual = expected.copy()
    actual[:, :-1, :, 1] *= 1.01
    assert "the reward at step=0" in find_probe_difference(expected, actual)


def test_rounding_in_the_tail_of_a_gaussian_reward_is_no_difference():
    errors = np.random.default_rng(0).normal(0, 3, (3, 96, 21, 3))
    expected, actual = (np.exp(-(((errors + shift) / 0.5) ** 2)).astype(np.float32) for shift in (0, 3e-5))
    assert not find_probe_difference(expected, actual, has_error_growth=False)
