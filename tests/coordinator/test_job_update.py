"""A job update runs no code of its author's choice, and hides no change."""

import math

import gymnasium
import msgspec
import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from fleetgrad.cli import policy
from fleetgrad.config.environment import EnvironmentConfig, SimulatorConfig
from fleetgrad.coordinator.entries import JobUpdate, decode_entry, hash_job
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.job import Job, list_job_changes, read_job, read_job_entry
from fleetgrad.coordinator.job_inputs import capture_job_update
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import DeviceSettings, OutcomeCode
from fleetgrad.server.admin import api
from fleetgrad.server.admin.access import Caller, find_required_access
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.server.archiver.verification import verify_archive
from tests.coordinator.harness import Coordinator
from tests.coordinator.job_harness import TANK_JOB, Tank, create_file_job, read_constant, write_tariff
from tests.coordinator.test_job import create_archive, list_audit, load_committed_job, update_job
from tests.deployment.restore.harness import lose_repository
from tests.server.operator_harness import ArchiveCluster

FOREIGN_ENVIRONMENT = EnvironmentConfig(name="shutil:copyfile", options={"src": "key", "dst": "copy"})


def create_tank(**options):
    return Tank()


OPTION_JOB = replace(TANK_JOB, environment=replace(TANK_JOB.environment, name=f"{__name__}:create_tank"))


def create_request(archive, config, inputs, is_migration=False):
    encoded = msgspec.json.encode(config), [], msgspec.msgpack.encode(inputs)
    write_id = api.WriteId(bytes(16), archive.head_index)
    return api.UpdateJob(write_id, archive.state.job_index, *encoded, "", is_migration)


@pytest.mark.parametrize("is_masked", [False, True])
def test_update_cannot_name_other_code(is_masked):
    archive = create_archive(TANK_JOB)
    job = read_job(archive)
    masks = {"environment.name": job.config.environment.name} if is_masked else {}
    inputs = replace(job.inputs, digests=job.inputs.digests | masks)
    request = create_request(archive, replace(job.config, environment=FOREIGN_ENVIRONMENT), inputs)
    with pytest.raises(InputError, match=r"cannot change environment\.name"):
        plan_write(archive, request)


def test_stored_foreign_environment_is_audited_and_gets_no_new_server_key(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    archive, job = cluster.archive, read_job(cluster.archive)
    request = create_request(archive, replace(job.config, environment=FOREIGN_ENVIRONMENT), job.inputs)
    content = request.job_json, [], request.last_part, hash_job(request.job_json, request.last_part)
    cluster.append_body(JobUpdate(*content, archive.state.device_settings, False, None, ["name"], "", True))
    assert list_audit(archive)[0].action == "update"
    lose_repository(cluster)  # it would supply the later update
    arguments = cluster.create_backup(), "--fork", "--replace-server-key"
    with pytest.raises(InputError, match="could read the new server key"):
        cluster.restore_backup(*arguments)
    cluster.answer_request(create_request(archive, job.config, job.inputs))
    cluster.restore_backup(cluster.create_backup("undone"), "--fork", "--replace-server-key")
    assert read_job(cluster.archive) == job
    cluster.restore_backup(*arguments, "--trust-environment", FOREIGN_ENVIRONMENT.name)
    assert read_job(cluster.archive).config.environment == FOREIGN_ENVIRONMENT


def test_administrator_cannot_send_a_migration():
    archive = create_archive(TANK_JOB)
    request = create_request(archive, *msgspec.structs.astuple(read_job(archive)), is_migration=True)
    with pytest.raises(InputError, match="is_migration=True is reserved"):
        Caller("administrator", b"", b"").check_access((), *find_required_access(request, archive.state))


def test_inputs_must_agree_with_what_the_audit_lists(tmp_path):
    archive = create_archive(create_file_job(tmp_path / "inputs"))
    job = read_job(archive)
    write_tariff(tmp_path / "inputs", 0.9)
    calendar = capture_job_update(job.config, job, archive.state.spec).inputs.calendar
    for changes, name in [
        ({"calendar": calendar}, "digests"),
        ({"action_std": 2.0}, "action_std"),
        ({"initial_parameters": job.inputs.initial_parameters[::-1]}, "initial_parameters"),
        ({"observation_schema": {}}, "observation_schema"),
    ]:
        with pytest.raises(InputError, match=f"inputs.{name} contradicts"):
            plan_write(archive, create_request(archive, job.config, replace(job.inputs, **changes)))


def test_changed_code_is_found_beside_a_change_of_the_simulator(monkeypatch):
    archive = create_archive(OPTION_JOB)
    for high, expected_version in ((1, 0), (2, 1)):
        environment = replace(OPTION_JOB.environment, simulator=SimulatorConfig(ranges={"mass": (0, high)}))
        update_job(archive, replace(OPTION_JOB, environment=environment))
        assert archive.state.min_base_version == expected_version
        monkeypatch.setenv("TANK_RETENTION", "0.5")
    assert "environment code" in list_audit(archive)[0].details


def test_probe_that_a_migration_removed_is_no_change_of_code(tmp_path):
    job = read_job(create_archive(create_file_job(tmp_path / "inputs")))
    assert list_job_changes(Job(job.config, replace(job.inputs, probe=b"")), job) == []


@pytest.mark.parametrize(
    "changes",
    [
        {"learning": replace(OPTION_JOB.learning, step_decay_versions=math.inf)},
        {"environment": replace(OPTION_JOB.environment, options={"limits": [0, math.inf]})},
    ],
)
def test_infinite_setting_is_refused(changes):
    with pytest.raises(InputError, match="is not finite"):
        create_archive(replace(OPTION_JOB, **changes))


def test_infinite_setting_of_an_earlier_release_opens():
    entry = decode_entry(create_genesis_entry(TANK_JOB))
    job = read_job_entry(lambda _: entry, 1).config
    job = replace(job, learning=replace(job.learning, step_decay_versions=math.inf))
    entry = replace(entry, body=replace(entry.body, job_json=msgspec.json.encode(job)))
    assert 1 + 10**9 / read_job_entry(lambda _: entry, 1).config.learning.step_decay_versions == 1


def test_outdated_settings_are_refused_after_an_update_back_to_the_provisioned_ones():
    coordinator, settings = Coordinator(), DeviceSettings(0.25, ())
    coordinator.commit(JobUpdate(b"{}", [], b"", b"", settings, False, None, [], "", False))
    digests = [DeviceSettings(1.5, ()).digest, settings.digest, bytes(4), None]
    pairs = [(client, client.create_submission()) for client in coordinator.clients[:4]]
    for (client, submission), digest in zip(pairs, digests, strict=True):
        client.request(submission=submission, settings_digest=digest)
    coordinator.close_round()
    codes = [client.query(submission).code for client, submission in pairs]
    assert codes == [OutcomeCode.STALE] + [OutcomeCode.APPLIED] * 3


class Room(Tank):
    """The sun rises smoothly after step 30, so a change of its gain makes no jump."""

    def __init__(self, is_discrete=False, observation_key=None, delay_steps=0, lag_steps=1):
        super().__init__()
        self.delay_steps, self.lag_steps = delay_steps, lag_steps
        self.retention = 0.9 if lag_steps == 1 else 0.98
        self.solar_gain, self.observation_key = read_constant("SOLAR_GAIN", 1), observation_key
        if is_discrete:
            self.action_space = gymnasium.spaces.Discrete(2)
        if observation_key:
            self.observation_space = gymnasium.spaces.Dict({observation_key: self.observation_space})

    def wrap_observation(self, observation, *values):
        return {self.observation_key: observation} if self.observation_key else observation, *values

    def reset(self, *, seed=None, options=None):
        self.actions, self.power = [0] * self.delay_steps, 0.0
        return self.wrap_observation(*super().reset(seed=seed))

    def step(self, action):
        self.level += self.solar_gain * 1e-5 * max(self.step_count - 30, 0) ** 2
        self.actions.append(action)
        self.power += (self.actions.pop(0) - self.power) / self.lag_steps
        return self.wrap_observation(*super().step(np.ravel(self.power)))


def create_room_job(**options):
    return replace(TANK_JOB, environment=EnvironmentConfig(f"{__name__}:Room", options=options, horizon=200))


@pytest.mark.parametrize("options", [{}, {"delay_steps": 3}, {"lag_steps": 10}])
@pytest.mark.parametrize("is_discrete", [False, True])
def test_smooth_change_of_a_stable_environment_is_detected(monkeypatch, is_discrete, options):
    archive = create_archive(job := create_room_job(is_discrete=is_discrete, **options))
    monkeypatch.setenv("TANK_SOLAR_GAIN", "4")
    with pytest.raises(InputError, match="environment mismatch"):
        load_committed_job(archive)
    update_job(archive, job)
    assert list_audit(archive)[0].details == "environment code; test"


def test_update_refuses_other_observation_keys():
    archive = create_archive(create_room_job(observation_key="price"))
    with pytest.raises(InputError, match="cannot change observation_keys"):
        update_job(archive, create_room_job(observation_key="tariff"))


def test_update_refuses_another_file_of_initial_weights(tmp_path):
    archive = create_archive(job := create_file_job(tmp_path / "inputs"))
    other_job = create_file_job(tmp_path / "copy")
    update_job(archive, other_job)
    tensors = safetensors.numpy.load_file(job.policy.initial_weights)
    safetensors.numpy.save_file(
        {name: 2 * values for name, values in tensors.items()}, job.policy.initial_weights
    )
    with pytest.raises(InputError, match=r"initial_weights=.* has digest"):
        update_job(archive, job)


def test_export_states_the_job_of_its_version(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    job = read_job(cluster.archive).config
    update_job(cluster.archive, replace(job, policy=replace(job.policy, action_std=0.4)))
    update_job(cluster.archive, job)
    actual = [policy._fetch_policy(cluster.operators[0], version).spec.action_std for version in range(3)]
    assert actual == [cluster.archive.state.spec.action_std, 0.4, cluster.archive.state.spec.action_std]


def test_nan_exploration_is_refused_and_a_stored_one_is_no_damage(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    job = read_job(cluster.archive)
    with pytest.raises(InputError, match=r"inputs\.action_std"):
        cluster.answer_request(
            create_request(cluster.archive, job.config, replace(job.inputs, action_std=math.nan))
        )
    cluster.append_body(
        JobUpdate(b"{}", [], b"", b"", DeviceSettings(math.nan, ()), True, None, [], "", False)
    )
    verify_archive(cluster.create_backup() / "archive.sqlite")


def test_observation_keys_are_compared_for_a_job_that_stored_none():
    archive = create_archive(create_room_job(observation_key="price"))
    job = read_job(archive)
    job = Job(job.config, replace(job.inputs, observation_keys=None))
    with pytest.raises(InputError, match="cannot change observation_keys"):
        capture_job_update(create_room_job(observation_key="tariff"), job, archive.state.spec)


def test_upload_without_is_exact_keeps_the_committed_value():
    environment = replace(TANK_JOB.environment, simulator=SimulatorConfig(is_exact=False))
    archive = create_archive(replace(TANK_JOB, environment=environment))
    job = read_job(archive)
    request = create_request(archive, replace(job.config, environment=TANK_JOB.environment), job.inputs)
    archive.append_entries([plan_write(archive, request).entry])
    assert read_job(archive).config.environment.simulator.is_exact is False
