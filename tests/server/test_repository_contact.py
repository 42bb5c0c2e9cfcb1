import time
from types import SimpleNamespace

import pytest

from fleetgrad.coordinator.entries import MAX_ISOLATION_SECONDS
from fleetgrad.server import repository_contact
from fleetgrad.server.repository_contact import RepositoryContact, get_boot_time


def create_state(link_age_seconds=10 * MAX_ISOLATION_SECONDS, time_scale=1.0, fence_reason=""):
    link = SimpleNamespace(unix_time=time.time() - link_age_seconds)
    return SimpleNamespace(
        repository=link, config=SimpleNamespace(time_scale=time_scale), fence_reason=fence_reason
    )


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("time_scale", [1, 100])
def test_leases_end_24_fleet_hours_after_the_last_contact(tmp_path, monkeypatch, is_rebooted, time_scale):
    path, state = tmp_path / "contact", create_state(time_scale=time_scale)
    reader = RepositoryContact(path)
    for age_hours, expected in ((25, False), (23, True)):
        RepositoryContact(path).save_contact(get_boot_time() - age_hours * 3600 / time_scale)
        with monkeypatch.context() as patch:
            if is_rebooted:
                patch.setattr(repository_contact, "_read_boot_id", lambda: "another boot")
            assert reader.may_grant_leases(state) == expected


def test_wall_clock_step_does_not_extend_the_leases(tmp_path, monkeypatch):
    contact, state = RepositoryContact(tmp_path / "contact"), create_state()
    contact.save_contact(get_boot_time() - 2 * MAX_ISOLATION_SECONDS)
    stepped_time = time.time() - 2 * MAX_ISOLATION_SECONDS
    monkeypatch.setattr(time, "time", lambda: stepped_time)
    assert not contact.may_grant_leases(state)


def test_without_a_readable_contact_only_a_recent_link_permits_leases(tmp_path):
    (path := tmp_path / "contact").write_bytes(b"\0" * 10)
    contact = RepositoryContact(path)
    assert not contact.may_grant_leases(create_state())
    assert contact.may_grant_leases(create_state(link_age_seconds=60))
    assert not contact.may_grant_leases(create_state(link_age_seconds=60, fence_reason="takeover"))
