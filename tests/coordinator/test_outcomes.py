from msgspec.structs import replace

from fleetgrad.coordinator.entries import Enrolment, Reconfiguration, Revocation
from fleetgrad.coordinator.pending import MAX_PENDING_PER_AGENT
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.protocol.messages import Fetch, Outcome, OutcomeCode, RefusalReason
from tests.coordinator.harness import OUTLIER_VALUE, Client, Coordinator, create_restore


def test_submission_is_acknowledged_only_after_commit():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    submission = client.create_submission()
    assert client.submit(submission).code == OutcomeCode.PENDING
    assert client.query(submission, gateway_index=1).code == OutcomeCode.UNKNOWN
    coordinator.close_round()
    expected = Outcome(submission.sequence, OutcomeCode.APPLIED, 1)
    assert client.query(submission) == client.submit(submission, gateway_index=1) == expected


def test_submission_held_by_two_gateways_is_one_row():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    submission = client.create_submission()
    client.submit(submission, 0)
    client.submit(submission, 1)
    assert coordinator.close_round().row_count == 1
    assert coordinator.list_candidates() == []


def test_candidate_from_lagging_gateway_is_not_applied_twice():
    coordinator = Coordinator()
    coordinator.clients[0].submit(coordinator.clients[0].create_submission())
    candidates = coordinator.list_candidates()
    assert coordinator.close_round(candidates).row_count == 1
    assert coordinator.close_round(candidates).row_count == 0


def test_one_of_two_payloads_with_the_same_key_is_applied():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    submissions = [client.create_submission(value, sequence=7) for value in (1.0, 2.0)]
    for gateway_index, submission in enumerate(submissions):
        client.submit(submission, gateway_index)
    coordinator.close_round()
    codes = sorted(client.submit(submission).code for submission in submissions)
    assert codes == [OutcomeCode.APPLIED, OutcomeCode.CONFLICT]


def test_applied_outcome_outlives_the_lag_limit():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    submission = client.create_submission()
    client.submit(submission)
    coordinator.commit_versions(8)
    assert client.submit(submission) == Outcome(submission.sequence, OutcomeCode.APPLIED, 1)


def test_lag_is_tested_at_commit_against_the_parent():
    coordinator = Coordinator(max_version_lag=3)
    coordinator.commit_versions(3)
    client = coordinator.clients[0]
    first, second = (client.create_submission(base_version=0) for _ in range(2))
    client.submit(first)
    client.submit(second)
    coordinator.close_round()
    coordinator.close_round()
    assert [client.query(first).code, client.query(second).code] == [OutcomeCode.APPLIED, OutcomeCode.STALE]


def test_raising_the_lag_limit_does_not_revive_stale_versions():
    coordinator = Coordinator(max_version_lag=1)
    coordinator.commit_versions(5)
    coordinator.commit(Reconfiguration(replace(coordinator.state.config, max_version_lag=10)))
    coordinator.commit_versions(1)
    assert coordinator.state.min_base_version == 4


def test_gradient_in_flight_at_a_rotation_is_used_only_with_the_new_block():
    coordinator = Coordinator()
    coordinator.commit_versions(9)
    both_blocks, old_block = (client.create_submission() for client in coordinator.clients[:2])
    del old_block.gradients[1]
    coordinator.commit_versions(1)
    coordinator.clients[0].submit(both_blocks)
    coordinator.clients[1].submit(old_block)
    coordinator.close_round()
    assert coordinator.clients[0].query(both_blocks).code == OutcomeCode.APPLIED
    assert coordinator.clients[1].query(old_block).code == OutcomeCode.STALE


def test_filtered_submission_stays_refused():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    submission = client.create_submission(OUTLIER_VALUE)
    client.submit(submission)
    coordinator.commit_versions(1)
    assert client.submit(submission, 1).code == OutcomeCode.FILTERED
    assert coordinator.list_candidates() == []


def test_pending_queue_of_one_agent_is_bounded():
    client = Coordinator().clients[0]
    codes = [client.submit(client.create_submission()).code for _ in range(MAX_PENDING_PER_AGENT + 1)]
    assert codes == [OutcomeCode.PENDING] * MAX_PENDING_PER_AGENT + [OutcomeCode.OVERLOADED]


def test_revocation_covers_pending_submissions_and_keeps_earlier_outcomes():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    applied, pending = client.create_submission(), client.create_submission()
    client.submit(applied)
    coordinator.close_round()
    client.submit(pending)
    candidates_before_revocation = coordinator.list_candidates()
    coordinator.commit(Revocation([client.agent_index]))
    coordinator.commit(Enrolment([client.device]))
    assert coordinator.close_round(candidates_before_revocation).row_count == 0
    assert [client.query(applied).code, client.submit(pending).code] == [
        OutcomeCode.APPLIED,
        OutcomeCode.REVOKED,
    ]
    assert client.request(fetch=Fetch(0))[0].reason == RefusalReason.REVOKED


def test_key_rotation_locks_out_the_old_key():
    coordinator = Coordinator()
    old_client, new_client = coordinator.clients[0], Client(coordinator, "device-0", key_seed="new")
    assert old_client.request()
    coordinator.commit(Enrolment([new_client.device]))
    assert old_client.request() == []
    assert new_client.submit(new_client.create_submission()).code == OutcomeCode.PENDING


def test_rollback_is_a_new_version_and_makes_earlier_gradients_stale():
    coordinator = Coordinator()
    coordinator.commit_versions(12)
    client, archive = coordinator.clients[0], coordinator.archive
    submission = client.create_submission()
    client.submit(submission)
    coordinator.commit(create_rollback(archive, 4, "test"))
    assert coordinator.state.version == 13
    assert archive.get_coefficients(13).digest == archive.get_coefficients(4).digest
    coordinator.close_round()
    assert client.query(submission).code == OutcomeCode.STALE


def test_agent_with_a_version_lost_in_a_restore_gets_a_full_update():
    coordinator = Coordinator()
    coordinator.commit_versions(2)
    coordinator.commit(create_restore(coordinator.archive, 1_800_000_000_000))
    part = coordinator.clients[0].request(fetch=Fetch(50), highest_version_seen=50)[0].part
    assert (part.base_version, part.target_version) == (0, 1_800_000_000_000)


def test_waiting_request_is_answered_at_commit():
    coordinator = Coordinator()
    client = coordinator.clients[0]
    plaintext = client.encode(submission=client.create_submission(), waits_for_outcome=True)
    datagrams = coordinator.exchange(client.seal(plaintext))
    assert datagrams == []
    coordinator.close_round()
    assert client.open(datagrams)[0].outcomes == (Outcome(1, OutcomeCode.APPLIED, 1),)


def test_request_that_awaits_confirmation_sees_a_later_key_rotation_or_revocation():
    coordinator = Coordinator()
    gateway, (rotated, revoked) = coordinator.gateways[0], coordinator.clients[:2]
    replies = {client: [] for client in (rotated, revoked)}
    for client, datagrams in replies.items():
        gateway.receive_datagram(
            client.seal(client.encode(submission=client.create_submission())), "", datagrams.extend, 0
        )
    coordinator.commit(Enrolment([Client(coordinator, "device-0", key_seed="new").device, revoked.device]))
    coordinator.commit(Revocation([revoked.agent_index]))
    gateway.answer_exchanges(gateway.take_unconfirmed(), 0)
    assert replies[rotated] == []
    assert revoked.open(replies[revoked])[0].outcomes[0].code == OutcomeCode.REVOKED


def test_submission_that_a_rollback_invalidated_neither_stops_nor_delays_the_next_one():
    coordinator = Coordinator(40, min_window_rounds=8, max_window_rounds=8)
    client = next(c for c in coordinator.clients if c.request()[0].schedule.slot_rounds[0] > 2)
    client.submit(invalidated := client.create_submission())
    coordinator.commit(create_restore(coordinator.archive, 1000))
    assert coordinator.close_round().step is None
    pending = client.query(invalidated)
    assert pending.code == OutcomeCode.PENDING
    outcome = client.submit(client.create_submission())
    assert (outcome.code, outcome.value) == (OutcomeCode.PAUSED, pending.value)
