"""The page names the real fault, and its client follows the cluster's replicas."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from fleetgrad.config.replica import Membership, ReplicaPhase, ReplicaRecord
from fleetgrad.deployment.addresses import assign_addresses
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.errors import InputError
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.client.transport import AdminTransport, UntrustedClusterError
from fleetgrad.server.admin.dashboard.source import DashboardSource
from fleetgrad.server.admin_client import AdminClient
from tests.cluster.harness import wait_until
from tests.server.dashboard.harness import HEALTHY, MARKUP, STATUS, create_rollout
from tests.server.harness import JOB


@pytest.mark.parametrize(
    ("error_type", "expected_label"),
    [
        (api.AccessDeniedError, "Access denied"),
        (UntrustedClusterError, "Access denied"),
        (InputError, "Refused"),
    ],
)
def test_refusal_is_shown_with_its_cause_and_not_as_an_outage(viewer, page, error_type, expected_label):
    def get_dashboard():
        raise error_type(f"the certificate of operator={MARKUP} is revoked")

    viewer.proxy._queries["data"] = get_dashboard
    page.clock.run_for(2000)
    viewer.expect_states(expected_label)
    assert f"the certificate of operator={MARKUP} is revoked" in page.inner_text("#notice")


@pytest.mark.parametrize(
    "changes",
    [
        {"repository": documents.RepositoryStatus("s3://bucket", "fenced", 0, 1.0, MARKUP)},
        {"pause_reason": f"fenced: {MARKUP}"},
    ],
)
def test_fenced_cluster_is_permanent_and_has_no_learner(viewer, page, changes):
    status = replace(HEALTHY.status, **changes)
    viewer.show_dashboard(replace(HEALTHY, status=status, rollout=create_rollout(0.0)))
    viewer.expect_states("Fenced")
    assert f"{MARKUP}. This is permanent" in page.inner_text("#notice")
    assert "active learner" not in page.inner_text("#replicas")
    assert page.locator(".badge.green").count() == 0


def test_notice_names_the_problem_of_a_replica_that_serves(viewer, page):
    replicas = [replace(STATUS.replicas[0], detail="slow disk")]
    viewer.show_dashboard(replace(HEALTHY, status=replace(HEALTHY.status, replicas=replicas)))
    assert page.inner_text("#notice") == "Not fully serving: replica-0 (slow disk)."


def test_missing_counts_are_not_shown_as_a_healthy_fleet(viewer):
    viewer.show_dashboard(replace(HEALTHY, rollout=None))
    viewer.expect_states("Devices unknown")


def test_gain_is_that_of_the_promoted_version(viewer, page):
    rollout = replace(create_rollout(1.0), stable_policy=documents.StablePolicySummary(41, 2, 0.3))
    viewer.show_dashboard(replace(HEALTHY, rollout=rollout))
    assert viewer.read_figure("Gain") == [
        "\N{EN DASH}",
        "stable version 2 is not evaluated yet; newest +0.75",
    ]
    returns = [documents.ReturnPoint(41, 100.0, -4.5), HEALTHY.returns[-1]]
    viewer.show_dashboard(replace(HEALTHY, rollout=rollout, returns=returns))
    assert viewer.read_figure("Gain") == ["\N{MINUS SIGN}0.50", "stable version 2; newest +0.75"]
    expect(page.locator("#notice")).to_have_text(
        "The stable policy, version 2, is worse than the thermostat."
    )


def test_election_between_two_requests_is_no_loss_of_the_quorum():
    election = replace(HEALTHY, status=replace(HEALTHY.status, has_quorum=False))
    outage = replace(HEALTHY, status=replace(STATUS, has_quorum=False, replicas=STATUS.replicas[1:]))
    for responses in ([election, HEALTHY], [election, election], [outage]):
        source = DashboardSource(SimpleNamespace(get_dashboard=iter(responses).__next__))
        assert source.get_dashboard() is responses[-1]


def test_client_learns_of_a_replica_without_a_page_and_keeps_it_without_a_quorum(tmp_path, monkeypatch):
    addresses = assign_addresses(["127.0.0.1"] * 5, 20_000, 1)
    create_cluster(tmp_path / "cluster", JOB, addresses[:3])
    records = (ReplicaRecord(addresses[0], ReplicaPhase.REMOVED), *map(ReplicaRecord, addresses[1:]))
    has_quorum, refused_requests = True, []

    def send_request(transport, request, schema, timeout_seconds=None):
        if has_quorum:
            return Membership(2, records)
        if isinstance(request, api.GetDashboard) and addresses[3] in transport._replicas:
            return HEALTHY
        refused_requests.append(request)
        raise api.UnavailableError("no replica answers")

    monkeypatch.setattr(AdminTransport, "send_request", send_request)
    source = DashboardSource(client := AdminClient(tmp_path / "cluster"))
    with source.follow_membership():
        wait_until(lambda: client.replicas == list(addresses[1:]))
        has_quorum = False
        wait_until(lambda: refused_requests)
        assert source.get_dashboard() is HEALTHY


@pytest.mark.parametrize("width", [390, 700, 1120, 1280, 1600])
def test_cards_fill_their_rows_and_contain_their_text(viewer, page, width):
    page.set_viewport_size({"width": width, "height": 800})
    for version in (999_999, 999_999_999, 2**42):
        viewer.show_dashboard(replace(HEALTHY, status=replace(HEALTHY.status, version=version)))
        sizes = page.locator("#figures strong").evaluate_all(
            "values => values.map(value => [value.scrollWidth - value.clientWidth, value.clientHeight])"
        )
        assert sizes == [[0, 38]] * 8
    boxes = page.locator(".card:visible").evaluate_all("cards => cards.map(c => c.getBoundingClientRect())")
    row_ends = {box["top"]: round(box["right"]) for box in boxes}
    assert len(set(row_ends.values())) == 1
