"""The log of a promotion, and what replies say about it."""

import pytest
from msgspec.structs import replace

from fleetgrad.coordinator.entries import (
    ChainError,
    FormatUpgrade,
    RestoreKind,
    Resumption,
    Rollout,
    StablePolicy,
)
from fleetgrad.coordinator.promotion import create_promotion, create_resumption, is_canary
from fleetgrad.coordinator.restore import create_restore_entries
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.slots import SlotAssigner
from fleetgrad.protocol.messages import MAX_DATAGRAM_SIZE, NO_SETTINGS_DIGEST, DeviceSettings, Fetch, Query
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.writes import plan_write
from fleetgrad.simulation.virtual import commit_local_round
from tests.coordinator.harness import SERVER_PRIVATE_KEY, Coordinator


@pytest.fixture
def coordinator():
    coordinator = Coordinator()
    coordinator.commit(FormatUpgrade(2))
    coordinator.commit_versions(40)
    return coordinator


@pytest.mark.parametrize("successor", ["round", "restore", "promotion"])
def test_candidate_continues_although_its_resumption_was_interrupted(coordinator, successor):
    archive, digest = coordinator.archive, coordinator.state.policy_digest
    coordinator.commit(create_promotion(archive, 3, None, ""))
    assert coordinator.state.policy_digest == archive.get_coefficients(3).digest != digest
    if successor == "round":
        commit_local_round(archive, coordinator.learner, SlotAssigner(SERVER_PRIVATE_KEY), [], 0.0)
        assert isinstance(next(archive.iterate_admin_entries()).body, Resumption)
    elif successor == "restore":
        archive.append_entries(create_restore_entries(archive, RestoreKind.COPY, 0.0))
    else:
        coordinator.commit(create_promotion(archive, None, 0.5, ""))
        coordinator.commit(create_resumption(archive))
    assert (coordinator.state.policy_digest, coordinator.state.stable_policy.source_version) == (digest, 3)


def test_promotion_of_the_newest_version_needs_no_resumption_and_makes_no_gradient_stale(coordinator):
    min_base_version = coordinator.state.min_base_version
    coordinator.commit(create_promotion(coordinator.archive, 40, None, ""))
    assert create_resumption(coordinator.archive) is None
    assert coordinator.state.min_base_version <= min_base_version + 1


def test_log_that_release_0_7_0_may_read_refuses_a_promotion(coordinator):
    coordinator.archive.entries.state = replace(coordinator.state, log_format=1)
    with pytest.raises(ChainError, match="needs log_format=2"):
        coordinator.commit(create_promotion(coordinator.archive, 3, None, ""))


def test_larger_canary_share_only_adds_devices():
    small, large = (
        {agent_id for agent_id in range(5000) if is_canary(StablePolicy(1, 0, fraction, b"key"), agent_id)}
        for fraction in (0.1, 0.5)
    )
    assert small < large and (len(small), len(large)) == pytest.approx((500, 2500), abs=100)


def test_largest_reply_keeps_the_stable_version_and_the_lease(coordinator):
    coordinator.commit(Rollout(bytes(16), 1.0))
    coordinator.commit(create_rollback(coordinator.archive, 39, ""))
    coordinator.commit(create_promotion(coordinator.archive, 39, None, ""))
    state = coordinator.state
    settings, config = DeviceSettings(1, (1,) * 5), replace(state.config, lease_hours=2)
    coordinator.archive.entries.state = replace(state, device_settings=settings, config=config)
    client = coordinator.clients[0]
    fields = {"submission": client.create_submission(), "queries": (Query(9, bytes(8)),) * 4}
    plaintext = client.encode(fetch=Fetch(0), has_sections=True, settings_digest=NO_SETTINGS_DIGEST, **fields)
    [datagram] = coordinator.exchange(client.seal(plaintext), has_connection=True)
    [reply] = client.open([datagram])
    assert (len(datagram), reply.stable_version, reply.lease_seconds) == (
        MAX_DATAGRAM_SIZE,
        state.version,
        7200,
    )


@pytest.mark.parametrize(
    ("promoted_versions", "rollback_version", "expected_version"),
    [((4, 10), 41, 4), ((4, 41), 15, 4), ((4, 42), 15, 15), ((4, 42), 42, 40)],
)
def test_rollback_compares_the_age_of_weights_and_not_of_their_copies(
    coordinator, promoted_versions, rollback_version, expected_version
):
    """The first promotion commits version 4 as 41, and version 40 as 42."""
    archive = coordinator.archive
    for version in promoted_versions:
        coordinator.commit(create_promotion(archive, version, None, ""))
        if resumption := create_resumption(archive):
            coordinator.commit(resumption)
    request = api.RollBackPolicy(api.WriteId(bytes(range(16)), archive.head_index), rollback_version, "")
    archive.append_entries([plan_write(archive, request).entry])
    policy = archive.state.stable_policy
    assert policy.source_version == expected_version
    assert (
        archive.get_coefficients(policy.version).digest == archive.get_coefficients(expected_version).digest
    )


@pytest.mark.parametrize("canary_fraction", [0.0, 1.0])
@pytest.mark.parametrize(
    ("fields", "has_submission", "can_hold_policy"),
    [
        ({"fetch": Fetch(0)}, False, False),
        ({"fetch": Fetch(0)}, True, False),
        ({"fetch": Fetch(0), "has_sections": True}, False, False),
        ({"is_poll": True, "has_sections": True}, False, False),
        ({"is_poll": True, "has_sections": True, "held_version": 0}, False, True),
        ({"fetch": Fetch(0), "has_sections": True, "held_version": 0}, False, True),
        ({"fetch": Fetch(0), "has_sections": True}, True, True),  # the submission has displaced the section
        ({"has_sections": True}, True, True),  # its reply grants no lease, and must not be a stop
    ],
)
def test_stable_group_gets_a_lease_only_if_it_can_hold_a_policy(
    coordinator, canary_fraction, fields, has_submission, can_hold_policy
):
    client = coordinator.clients[0]
    coordinator.commit(create_promotion(coordinator.archive, 40, canary_fraction, ""))
    reply = client.request(**fields, submission=client.create_submission() if has_submission else None)[0]
    assert reply.may_act == (can_hold_policy or canary_fraction == 1)
