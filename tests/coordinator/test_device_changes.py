"""What a key rotation, a change of labels and a quarantine do to requests that preceded them."""

from msgspec.structs import replace

from fleetgrad.coordinator.commit import ClockReading, ReadClock, commit_round, resume_commit
from fleetgrad.coordinator.entries import Enrolment, Quarantine
from fleetgrad.coordinator.pending import MAX_PENDING_PER_AGENT
from fleetgrad.protocol.messages import Fetch, OutcomeCode, Reply
from tests.coordinator.harness import SLOTS, Client, Coordinator


def submit_from_all_clients(coordinator):
    submissions = [client.create_submission() for client in coordinator.clients]
    for client, submission in zip(coordinator.clients, submissions, strict=True):
        client.submit(submission)
    return submissions


def test_submissions_under_a_replaced_key_are_not_applied_and_do_not_block_the_new_key():
    coordinator = Coordinator()
    old_client, new_client = coordinator.clients[0], Client(coordinator, "device-0", key_seed="new")
    submit_from_all_clients(coordinator)
    for _ in range(MAX_PENDING_PER_AGENT):
        old_client.submit(old_client.create_submission())
    mirrored_candidates = coordinator.list_candidates()
    coordinator.commit(Enrolment([new_client.device]))
    submission = new_client.create_submission(2.0)
    assert new_client.submit(submission).code == OutcomeCode.PENDING
    coordinator.close_round(coordinator.list_candidates() + mirrored_candidates)
    assert new_client.query(submission).code == OutcomeCode.APPLIED


def test_computed_round_is_not_appended_after_a_rotation_of_one_of_its_keys():
    coordinator = Coordinator()
    submit_from_all_clients(coordinator)
    commit = commit_round(coordinator.archive, coordinator.learner, SLOTS)
    resume_commit(commit, None)
    assert isinstance(resume_commit(commit, coordinator.list_candidates()), ReadClock)
    coordinator.commit(Enrolment([Client(coordinator, "device-0", key_seed="new").device]))
    assert resume_commit(commit, ClockReading(0.0, 1.0)) is None


def test_change_of_labels_keeps_the_replay_window_and_the_pending_submissions():
    coordinator = Coordinator()
    client, submission = coordinator.clients[0], submit_from_all_clients(coordinator)[0]
    datagram = client.seal(client.encode(fetch=Fetch(0)))
    assert isinstance(client.open(coordinator.exchange(datagram, has_connection=True))[0], Reply)
    coordinator.commit(Enrolment([replace(client.device, labels={"site": "north"})]))
    replies = client.open(coordinator.exchange(datagram, has_connection=True))
    assert not any(isinstance(reply, Reply) for reply in replies)
    assert client.query(submission).code == OutcomeCode.PENDING


def test_submission_during_a_quarantine_is_not_applied_after_the_release():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    coordinator.commit(Quarantine([client.agent_index], False, 0))
    submission = submit_from_all_clients(coordinator)[0]
    coordinator.commit(Quarantine([client.agent_index], True, coordinator.state.quarantine_index))
    coordinator.close_round()
    assert client.query(submission).code == OutcomeCode.FILTERED


def test_key_that_was_read_before_a_replacement_is_not_used_after_it():
    coordinator = Coordinator()
    old_device, new_device = coordinator.clients[0].device, Client(coordinator, "device-0", "new").device
    assert coordinator.archive.find_public_keys({1, 99}) == {1: old_device.public_key}
    coordinator.commit(Enrolment([new_device]))
    assert coordinator.archive.find_public_keys({1}) == {1: new_device.public_key}
