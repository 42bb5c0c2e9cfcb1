"""A job update runs no code of its author's choice, and hides no change."""

import asyncio
import math

import msgspec
import pytest
from msgspec.structs import replace

from fleetgrad.config.environment import EnvironmentConfig, SimulatorConfig
from fleetgrad.coordinator.entries import JobUpdate, decode_entry, hash_job
from fleetgrad.coordinator.genesis import create_genesis_entry
from fleetgrad.coordinator.job import Job, list_job_changes, read_job, read_job_entry
from fleetgrad.coordinator.job_inputs import capture_job_update
from fleetgrad.errors import InputError
from fleetgrad.protocol.messages import DeviceSettings, OutcomeCode
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.server.admin.service import AdminService
from tests.coordinator.harness import Coordinator
from tests.coordinator.job_harness import TANK_JOB, Tank, create_file_job, write_tariff
from tests.coordinator.test_job import create_archive, list_audit, update_job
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
    arguments = cluster.create_backup(), "--replace-server-key"
    with pytest.raises(InputError, match="could read the new server key"):
        cluster.restore_backup(*arguments)
    cluster.answer_request(create_request(archive, job.config, job.inputs))
    cluster.restore_backup(cluster.create_backup("undone"), "--replace-server-key")
    assert read_job(cluster.archive) == job
    cluster.restore_backup(*arguments, "--trust-environment", FOREIGN_ENVIRONMENT.name)
    assert read_job(cluster.archive).config.environment == FOREIGN_ENVIRONMENT


def test_administrator_cannot_send_a_migration():
    archive = create_archive(TANK_JOB)
    request = create_request(archive, *msgspec.structs.astuple(read_job(archive)), is_migration=True)
    with pytest.raises(InputError, match="is_migration=True is reserved"):
        asyncio.run(AdminService.__new__(AdminService)._answer_request(request))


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
