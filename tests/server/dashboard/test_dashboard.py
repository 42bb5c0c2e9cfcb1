"""The dashboard in Chromium, on constructed documents and on a real cluster."""

import contextlib
import http.client
import io
import json
import re
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from matplotlib.image import imread
from msgspec.structs import replace
from playwright.sync_api import expect

from fleetgrad.deployment.local import LocalCluster
from fleetgrad.server.admin import documents
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin_client import AdminClient
from tests.server.dashboard.harness import (
    DASHBOARD,
    HEALTHY,
    MARKUP,
    ROLLBACK,
    STATUS,
    create_rollout,
    create_suspects,
    run_proxy,
)
from tests.server.harness import JOB

ROOT = Path(__file__).parents[3]


def test_page_shows_every_problem_and_keeps_markup_as_text(viewer, page):
    viewer.show_dashboard(replace(DASHBOARD, events=[replace(ROLLBACK, version=1200)]))
    viewer.expect_states("Attack or fault", "Paused", "Degraded", "Devices unknown")
    for expected_text in ("1,234", "+0.75", "75.0%", "10.0%", "refused: no quorum", "limit 60"):
        assert f">{expected_text}<" in page.content()
    for selector in ("#notice", "#replicas", "#outcome-chart", "#labels", "#events", "#return-chart .marker"):
        assert MARKUP in page.text_content(selector)
    assert [page.locator(selector).count() for selector in ("svg", "table", "#injected")] == [4, 5, 0]


def test_page_names_the_ranges_that_are_off_and_the_margin(viewer, page):
    covered = replace(HEALTHY.rounds[0], range_error=0.2)
    uncovered = replace(covered, version=1235, range_error=2.0, off_ranges=["mass", MARKUP])
    viewer.show_dashboard(replace(HEALTHY, rounds=[covered, uncovered]))
    assert f"these ranges: mass, {MARKUP}. The lower margin applies." in page.text_content("#notice")
    expect(page.locator("#versions td:last-child")).to_have_text(["ranges off", "covered"])


def test_page_of_a_new_cluster_without_a_quorum_has_placeholders_and_nothing_green(viewer, page):
    status = replace(HEALTHY.status, has_quorum=False, active_count=0)
    dashboard = replace(HEALTHY, status=status, thermostat_return=None, rollout=None)
    viewer.show_dashboard(replace(dashboard, returns=[], rounds=[], labels=[], traffic=[]))
    viewer.expect_states("No quorum")
    assert (page.locator(".empty").count(), page.locator(".badge.green").count()) == (10, 0)


@pytest.mark.parametrize(
    ("changes", "expected_label"),
    [
        ({"round_overdue_seconds": 6.0}, "Stalled"),
        ({"rounds": [replace(HEALTHY.rounds[0], coalition_fraction=0.1)] * 10}, "Attack or fault"),
        ({"rounds": [replace(HEALTHY.rounds[0], coalition_fraction=0.2)]}, "Training"),
        ({"status": replace(HEALTHY.status, enrolled_count=0, active_count=0)}, "No devices"),
        ({"rollout": create_rollout(0.0, off=5)}, "Not deployed"),
        ({"rollout": create_rollout(1.0, latest_version=5, refusing=5, overridden=900)}, "Training"),
        ({"rounds": [replace(HEALTHY.rounds[0], range_error=1.1, off_ranges=["mass"])]}, "Not covered"),
        ({"rounds": [replace(HEALTHY.rounds[0], range_error=0.9)] * 60}, "Training"),
        ({"thermostat_return": -3.0}, "Below thermostat"),
        ({"events": [replace(ROLLBACK, is_automatic=True)]}, "Automatic rollback"),
        ({"events": [replace(ROLLBACK, is_automatic=True, unix_time=5000.0)]}, "Training"),
        (
            {"rounds": [replace(HEALTHY.rounds[0], outcome_counts={"applied": 4, "stale": 1})]},
            "Late gradients",
        ),
        (
            {"status": replace(HEALTHY.status, replicas=[replace(STATUS.replicas[0], detail="exits")])},
            "Degraded",
        ),
    ],
)
def test_each_problem_replaces_the_green_state(viewer, changes, expected_label):
    viewer.show_dashboard(replace(HEALTHY, **changes))
    viewer.expect_states(expected_label)


def test_notice_without_a_quorum_names_the_unreachable_replicas(viewer, page):
    replicas = [replace(STATUS.replicas[0], name=f"replica-{index}", state="unreachable") for index in (1, 2)]
    viewer.show_dashboard(
        replace(HEALTHY, status=replace(HEALTHY.status, has_quorum=False, replicas=replicas))
    )
    expect(page.locator("#notice")).to_contain_text("replica-1 (unreachable), replica-2 (unreachable)")


def test_silent_devices_have_their_own_heading(viewer, page):
    expect(page.locator("section.card", has_text="cellar").locator("h2")).to_have_text(
        "Faulty and silent devices"
    )


def test_page_shows_what_devices_act_on(viewer, page):
    rollout = create_rollout(1.0, latest_version=1, older_version=200, refusing=400, overridden=4)
    viewer.show_dashboard(replace(HEALTHY, rollout=rollout))
    viewer.expect_states("Policy refused")
    assert f"600 of 1,601 in the fleet, 600 of 601 with site={MARKUP}." in page.inner_text("#notice")
    assert viewer.read_figure("Acting") == ["1,201", "1,605 may act"]
    cells = page.locator("#activities tr:last-child td").all_inner_texts()
    assert cells == [f"site {MARKUP}", "605", "1", "200", "0", "400", "4", "0", "0", "0"]
    viewer.show_dashboard(replace(HEALTHY, rollout=create_rollout(0.0, latest_version=7)))
    viewer.expect_states("Not stopped", "Not deployed")
    assert "outside the rollout: 7." in page.inner_text("#notice")


def test_late_gradients_are_expected_only_after_a_recent_rollback(viewer, page):
    rounds = [replace(HEALTHY.rounds[0], outcome_counts={"applied": 1, "stale": 1})]
    for unix_time, is_expected in ((8900.0, True), (5000.0, False)):
        viewer.show_dashboard(
            replace(HEALTHY, rounds=rounds, events=[replace(ROLLBACK, unix_time=unix_time)])
        )
        viewer.expect_states("Late gradients")
        assert ("expected for a while after the rollback" in page.inner_text("#notice")) == is_expected


def test_alarm_compares_suspects_with_active_devices_and_omits_quarantined_ones(viewer, page):
    viewer.suspects = create_suspects("attic", "barn", suspect_count=69)
    viewer.suspects.agents[0] = replace(viewer.suspects.agents[0], is_quarantined=True)
    for _ in range(9):
        viewer.show_dashboard(HEALTHY)
    expect(page.locator("#suspects")).to_contain_text("barn")
    viewer.show_dashboard(HEALTHY)
    viewer.expect_states("Attack or fault")
    assert "Suspects: barn and 68 more." in page.inner_text("#notice")
    assert "attic" not in page.content()


def test_devices_that_lack_a_rollback_are_a_problem_but_no_refusal(viewer, page):
    rollout = create_rollout(1.0, older_version=8)
    rollout.rolled_back_count, rollout.labels[0].online_activity_counts = 8, {}
    rollout.online_activity_counts = {"latest_version": 12}
    viewer.show_dashboard(replace(HEALTHY, rollout=rollout))
    viewer.expect_states("Rollback pending")
    assert "rolled-back version: 8." in page.inner_text("#notice")


@pytest.mark.parametrize(
    ("pause_reason", "pending_count", "expected_labels"),
    [
        ("operator: test", 0, ["Paused"]),
        ("too_few_agents: test", 300, ["Paused"]),
        ("too_few_agents: test", 3, ["Paused", "Late gradients"]),
    ],
)
def test_pause_alone_makes_no_late_gradients(viewer, pause_reason, pending_count, expected_labels):
    summary = replace(DASHBOARD.rounds[1], pause_reason=pause_reason, outcome_counts={"stale": 1})
    replicas = [replace(STATUS.replicas[0], pending_agent_count=pending_count)]
    status = replace(STATUS, pause_reason=pause_reason, replicas=replicas)
    viewer.show_dashboard(replace(HEALTHY, status=status, rounds=[summary] * 18))
    viewer.expect_states(*expected_labels)


def test_failed_request_for_suspects_keeps_their_alarm(viewer, page):
    def list_suspects():
        raise UnavailableError("no replica answers")

    viewer.suspects = create_suspects("barn", suspect_count=600)
    for _ in range(8):
        viewer.show_dashboard(HEALTHY)
    viewer.expect_states("Attack or fault")
    viewer.proxy._queries["suspects"] = list_suspects
    for _ in range(8):
        viewer.show_dashboard(HEALTHY)
    viewer.expect_states("Attack or fault", "Suspects unknown")


def test_faults_have_their_reason_and_are_apart_from_underperformance(viewer, page):
    viewer.suspects = replace(
        create_suspects(),
        sensor_fault_count=1,
        sensor_faults=[documents.SensorFault("attic", "invalid_sensor", "")],
        underperforming_count=6,
        underperforming=[documents.SensorFault("barn", "underperforming", "")],
    )
    page.clock.run_for(15_000)
    expect(page.locator("#device-faults")).to_contain_text(
        "Sensor faults: attic (invalid sensor)Underperforming under the policy: barn and 5 more"
    )


def test_quarantine_does_not_change_the_filtered_count_of_a_version(viewer, page):
    counts = {"applied": 390, "filtered": 2, "quarantined": 8}
    viewer.show_dashboard(replace(HEALTHY, rounds=[replace(HEALTHY.rounds[0], outcome_counts=counts)]))
    assert page.locator("#versions td").all_inner_texts()[2:5] == ["390", "10", "0"]


def test_timeout_is_not_blamed_on_the_proxy_alone(viewer, page):
    viewer.may_respond.clear()
    page.clock.run_for(23_000)
    expect(page.locator("#notice")).to_contain_text("Either the replicas or")


def test_loss_bound_names_the_version_that_was_checked(viewer):
    viewer.show_dashboard(replace(HEALTHY, rounds=[replace(HEALTHY.rounds[0], loss_bound=0.012)]))
    assert viewer.read_figure("Loss bound") == ["1.2%", "version 1,233"]


def test_old_token_is_not_reported_as_an_outage(viewer, page):
    viewer.proxy._prefix = "/new-token"
    page.clock.run_for(2000)
    viewer.expect_states("Expired link")


def test_page_turns_stale_within_ten_seconds_of_a_hanging_request(viewer, page):
    viewer.may_respond.clear()
    page.clock.run_for(9000)
    viewer.expect_states("Stale")
    assert page.title().startswith("Stale")
    page.clock.run_for(3000)
    previous_text = page.inner_text("#updated")
    viewer.may_respond.set()
    expect(page.locator("#updated")).not_to_have_text(previous_text)
    assert page.inner_text("#updated").endswith(":42")  # the time of the request, not of its late response
    viewer.show_dashboard(HEALTHY)
    viewer.expect_states("Training")


def test_unreachable_cluster_is_reported_without_exception_text(viewer, page):
    viewer.dashboard = None
    page.clock.run_for(2000)
    viewer.expect_states("Unreachable")
    assert page.inner_text("#notice").startswith("No replica answers.")


def test_gain_names_its_version_and_is_withheld_if_that_is_outdated(viewer, page):
    newer = replace(HEALTHY, status=replace(HEALTHY.status, version=1235))
    viewer.show_dashboard(newer)
    assert viewer.read_figure("Gain") == ["+0.75", "version 1,234"]
    for dashboard in (replace(newer, unix_time=9600.0), replace(newer, events=[ROLLBACK])):
        viewer.show_dashboard(dashboard)
        assert viewer.read_figure("Gain") == ["\N{EN DASH}", "version 1,235 is not evaluated yet"]
    assert page.locator("#versions td").first.inner_text() == f"1,235\nrollback: {ROLLBACK.details}"


def test_traffic_per_agent_does_not_rise_when_the_fleet_stops(viewer):
    traffic = [replace(HEALTHY.traffic[0], bytes_received=50_010)]
    for active_count, expected_text in ((3000, "30 KB"), (30, "30 KB"), (0, "\N{EN DASH}")):
        status = replace(HEALTHY.status, active_count=active_count)
        viewer.show_dashboard(replace(HEALTHY, status=status, traffic=traffic))
        assert viewer.read_figure("Traffic")[0] == expected_text


def test_labels_are_ranked_by_evidence_of_filtering(viewer, page):
    labels = [
        documents.LabelSummary("site", "late", 500, {"applied": 100, "stale": 900}),
        documents.LabelSummary("site", "small", 119, {"applied": 20, "filtered": 13}),
        documents.LabelSummary("site", "large", 2000, {"applied": 650, "filtered": 350}),
    ]
    viewer.show_dashboard(replace(DASHBOARD, labels=labels))
    assert page.locator("#labels td:first-child").all_inner_texts() == [
        "site large",
        "site small",
        "site late",
    ]
    assert page.locator("#labels .badge").all_inner_texts() == ["30.6%"]


def test_many_suspects_are_announced_and_a_selected_name_survives_updates(viewer, page):
    for names in (("attic", "barn", MARKUP), (MARKUP, "barn", "attic"), ("attic", MARKUP, "barn")):
        viewer.suspects = create_suspects(*names, suspect_count=600)
        for _ in range(8):
            viewer.show_dashboard(replace(HEALTHY, status=replace(HEALTHY.status, commit_age_seconds=1.0)))
        expect(page.locator("#suspects td").first).to_contain_text(names[0])
        viewer.show_dashboard(HEALTHY)
        viewer.expect_states("Attack or fault")
        assert f"Suspects: {', '.join(names)} and 597 more." in page.inner_text("#notice")
        if names[:2] == ("attic", "barn"):
            page.locator("#suspects td > div", has_text="barn").dblclick(position={"x": 8, "y": 8})
        assert page.evaluate("getSelection().toString()").strip() == "barn"


def measure_contrast(screenshot):
    """Return the WCAG contrast between the most common color and the one that differs most from it."""
    pixels = imread(io.BytesIO(screenshot))[..., :3].reshape(-1, 3)
    linear_pixels = np.where(pixels <= 0.04045, pixels / 12.92, ((pixels + 0.055) / 1.055) ** 2.4)
    luminances, counts = np.unique(linear_pixels @ [0.2126, 0.7152, 0.0722] + 0.05, return_counts=True)
    background = luminances[counts.argmax()]
    return max(luminances[-1] / background, background / luminances[0])


@pytest.mark.parametrize("color_scheme", ["light", "dark"])
def test_page_is_legible_on_a_phone(viewer, page, color_scheme):
    page.emulate_media(color_scheme=color_scheme)
    page.set_viewport_size({"width": 390, "height": 800})
    viewer.show_dashboard(replace(DASHBOARD, events=[ROLLBACK], rollout=create_rollout(1.0, refusing=12_345)))
    assert page.evaluate("document.documentElement.scrollWidth") == 390
    script = "panels => panels.filter(panel => panel.scrollWidth > panel.clientWidth).map(panel => panel.id)"
    assert page.locator(".card > div").evaluate_all(script) == []
    assert min(measure_contrast(badge.screenshot()) for badge in page.locator(".badge").all()) >= 4.5


@pytest.mark.cluster
@pytest.mark.fault
def test_page_follows_a_real_cluster_through_a_rollback_and_an_outage(page, tmp_path):
    with LocalCluster(tmp_path / "cluster", JOB) as cluster:
        command = [
            sys.executable,
            "-m",
            "fleetgrad",
            "dashboard",
            "--json",
            "--directory",
            tmp_path / "cluster",
        ]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process, contextlib.ExitStack() as stack:
            stack.callback(process.kill)
            page.goto(json.loads(process.stdout.readline())["url"])
            AdminClient(cluster.layout.directory).roll_back_policy(0, reason="complaints")
            expect(page.locator("#versions")).to_contain_text("complaints")
            expect(page.locator("#suspects")).to_contain_text("No device has significant evidence")
            cluster.kill_replicas("replica-0")
            expect(page.locator("#state")).to_contain_text("PausedDegraded")
            expect(page.locator("#replicas td").first).to_have_text("replica-0does not answer")
            process.send_signal(signal.SIGSTOP)
            cluster.kill_replicas("replica-1")
            expect(page.locator("#state")).to_have_text("Stale")
            process.send_signal(signal.SIGCONT)
            expect(page.locator("#state")).to_contain_text("No quorum")
            cluster.kill_replicas("replica-2")
            expect(page.locator("#state")).to_have_text("Unreachable")


def test_proxy_serves_nothing_without_its_token_and_reports_an_unreachable_cluster():
    def get_dashboard():
        raise UnavailableError("no replica answers")

    with run_proxy(get_dashboard) as proxy:
        prefix = "/" + proxy.url.split("/", 3)[3]
        for path, expected_status in (
            ("/", 403),
            ("/data", 403),
            (f"{prefix[:-2]}!/data", 403),
            (f"{prefix}proxy.py", 404),
            (f"{prefix}data", 503),
            (prefix[:-1], 302),
            (f"{prefix}?from=mail", 200),
        ):
            with contextlib.closing(http.client.HTTPConnection(*proxy.server_address)) as connection:
                connection.request("GET", path)
                assert connection.getresponse().status == expected_status, path


def test_every_alert_has_a_runbook_entry_and_a_rule_test():
    rules = (ROOT / "deploy/alerts/rules.yml").read_text()
    names = re.findall(r"alert: (\w+)", rules)
    assert re.findall(r"runbook\.md#(\w+)", rules) == [name.lower() for name in names]
    assert re.findall(r"^## (Fleetgrad\w+)", (ROOT / "docs/runbook.md").read_text(), re.MULTILINE) == names
    assert set(re.findall(r'alertname="(\w+)"', (ROOT / "deploy/alerts/tests.yml").read_text())) == set(names)


def test_page_shows_the_progress_of_a_stop_until_it_is_complete(viewer, page):
    stop = documents.StopProgress(1311, HEALTHY.unix_time - 90, 1200, 300, 40, 500)
    ramps = [documents.RampProgress({"site": MARKUP}, 0.0, 600, 0.75)]
    viewer.show_dashboard(replace(HEALTHY, rollout=replace(create_rollout(0.0), stop=stop, ramps=ramps)))
    assert page.locator("#stop p").all_inner_texts() == [
        "1,200 of 2,000 online devices have stopped, 90 s after the command. The ramp has yet to reach 500. "
        "Offline devices that may still act: 40.",
        f"The ramp of site={MARKUP} to 0.0% over 10 min is at 75.0%.",
    ]
    assert float(page.get_attribute("#stop progress", "value")) == 1200 / 2040
    rollout = replace(create_rollout(0.0), stop=documents.StopProgress(1311, 0.0, 2040))
    viewer.show_dashboard(replace(HEALTHY, rollout=rollout))
    assert page.inner_text("#stop-title") == "Stop complete"
    assert page.locator("#stop progress").count() == 0


def test_page_shows_which_policy_the_devices_run(viewer, page):
    policy = documents.StablePolicySummary(
        1300, 900, 0.1, stable_count=1800, canary_count=200, unsupported_count=7
    )
    viewer.show_dashboard(replace(HEALTHY, rollout=replace(create_rollout(1.0), stable_policy=policy)))
    assert page.inner_text("#stable-policy") == (
        "Stable: the weights of version 900, on 1,800 devices. Canary of 10.0%: the newest version, on 200. "
        "On their fallback, because their firmware cannot hold a policy: 7."
    )
