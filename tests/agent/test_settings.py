"""How a device learns of a new reward or exploration, and of its arm in a staged rollout."""

import pytest

from fleetgrad.agent.policy_sync import PolicySync
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.diagnosis import decode_diagnosis
from fleetgrad.coordinator.entries import Device, Enrolment, JobUpdate, Step
from fleetgrad.coordinator.job import create_device_settings
from fleetgrad.coordinator.rollout import change_rollout, create_rollout
from fleetgrad.protocol import messages
from fleetgrad.protocol.codec import decode_reply, decode_request, encode_reply, encode_request
from fleetgrad.protocol.envelope import REPLY_OVERHEAD, derive_public_key
from fleetgrad.protocol.messages import DeviceFault, DeviceSettings, OutcomeCode
from tests.agent.harness import HOUR, SMALL_SPEC, Controller, World

PROVISIONED, CHANGED = DeviceSettings(0.125, (1.0,)), DeviceSettings(0.25, (2.0,))


def update_job(world, settings):
    state = world.archive.state
    step = Step(state.version + 1, b"", state.policy_digest)
    world.commit_entry(JobUpdate(b"{}", [], b"", b"", settings, settings != PROVISIONED, step, [], "", False))
    return world.version


class RecordingController(Controller):
    def __init__(self, *arguments, **options):
        self.policies = []
        super().__init__(*arguments, **options)

    def record_policy(self, name, policy, now):
        self.policies.append(policy)


@pytest.mark.parametrize("delay_seconds", [0.5, 300])
@pytest.mark.parametrize("has_earlier_contact", [True, False])
def test_each_version_is_installed_with_its_own_settings(delay_seconds, has_earlier_contact):
    world = World(SMALL_SPEC)
    update_job(world, PROVISIONED)
    device = RecordingController(world, delay_seconds=delay_seconds, jitter=0.9)
    if has_earlier_contact:
        world.run_for(HOUR)
    version = update_job(world, CHANGED)
    world.run_for(HOUR)
    assert all((policy.settings == CHANGED) == (policy.version >= version) for policy in device.policies)
    assert any(code == OutcomeCode.APPLIED and v > version for _, code, v in device.read_decisions())
    device.start_agent()
    assert device.agent.policy.settings == CHANGED


def test_firmware_without_settings_follows_the_policy_and_trains_only_the_provisioned_job(monkeypatch):
    monkeypatch.setattr(PolicySync, "record_settings", lambda *_: None)
    world = World(SMALL_SPEC)
    version = update_job(world, CHANGED)
    device = Controller(world)
    world.run_for(HOUR / 2)
    assert device.agent.policy.version > version
    assert set(device.count_outcomes()) == {OutcomeCode.STALE}
    diagnoses = filter(None, (decode_diagnosis(body.diagnosis) for body in world.archive.iterate_rounds(0)))
    rules = {rule for diagnosis in diagnoses for rule in diagnosis.rules}
    assert "outdated_settings" in rules and "inactive_block" not in rules
    update_job(world, PROVISIONED)
    world.run_until(device.count_applied, HOUR)


def test_fault_is_sent_only_once_every_replica_decodes_it():
    world = World(SMALL_SPEC)
    device = Controller(world)
    device.has_gradients = False
    device.agent.report_fault(DeviceFault.INVALID_SENSOR)
    world.run_for(HOUR / 2)
    assert {request.settings_digest for _, request in device.requests} == {None}
    update_job(world, PROVISIONED)
    world.run_for(HOUR / 2)
    request = device.requests[-1][1]
    assert decode_request(encode_request(request)).fault == DeviceFault.INVALID_SENSOR
    request.fault = 200
    assert decode_request(encode_request(request)).fault == DeviceFault.OTHER


def test_device_of_the_control_group_trains_and_learns_of_its_arm_across_restarts():
    world = World(SMALL_SPEC)
    world.commit_entry(change_rollout(create_rollout(0.0), 1.0, {"site": "pilot"}, False, ""))
    device = RecordingController(world)
    world.run_until(device.count_applied, HOUR)
    assert {policy.may_act for policy in device.policies} == {False}
    device.start_agent()
    assert not device.agent.policy.may_act
    public_key = derive_public_key(device.identity.private_key)
    world.commit_entry(Enrolment([Device("device", public_key, {"site": "pilot"})]))
    world.run_until(lambda: device.agent.policy.may_act, HOUR)
    world.commit_entry(change_rollout(world.archive.state.rollout, 0.0, {}, False, ""))
    world.run_until(lambda: not device.agent.policy.may_act, HOUR)


def test_largest_reply_with_settings_fits_a_datagram():
    schedule = messages.Schedule(0, 1, 1, 1, 1, 1, tuple(range(messages.SCHEDULED_SLOT_COUNT)))
    outcomes = (messages.Outcome(1, OutcomeCode.STALE),) * (messages.MAX_QUERIES_PER_REQUEST + 1)
    part = messages.UpdatePart(0, 1, bytes(16), 1, 0, bytes(messages.PART_SIZE))
    settings = create_device_settings(JobConfig(), 0.15)
    reply = messages.Reply(bytes(8), schedule, outcomes=outcomes, part=part, settings=settings)
    assert len(encode_reply(reply)) + REPLY_OVERHEAD <= messages.MAX_DATAGRAM_SIZE
    assert decode_reply(encode_reply(reply)) == reply


def test_first_version_of_the_first_job_is_installed_with_its_settings():
    world = World(SMALL_SPEC)
    update_job(world, PROVISIONED)
    device = RecordingController(world)
    world.run_until(lambda: device.policies, 60)
    assert device.policies[0].settings == PROVISIONED
