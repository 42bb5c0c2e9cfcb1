import contextlib
import html
import http.client
import os
import re
import shutil
import subprocess
import threading
from pathlib import Path

import pytest
from msgspec.structs import replace

from fleetgrad.server.admin import documents
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin.dashboard.proxy import DashboardProxy

ROOT = Path(__file__).parents[2]
MARKUP = '<b id="injected">&amp;</b>'
STATUS = documents.ClusterStatus(
    has_quorum=True,
    version=1234,
    round_index=1300,
    head_index=1310,
    pause_reason=f"operator: {MARKUP}",
    leader="replica-0",
    commit_age_seconds=12.0,
    enrolled_count=20_000,
    revoked_count=0,
    active_count=3000,
    replicas=[
        documents.ReplicaStatus("replica-0", "serving", "", 0, 120),
        documents.ReplicaStatus("replica-1", "waiting", MARKUP, None, 0),
    ],
)
DASHBOARD = documents.Dashboard(
    status=STATUS,
    round_wall_seconds=30.0,
    round_overdue_seconds=0.0,
    time_scale=1.0,
    version_lag_limit=60,
    thermostat_return=-4.0,
    returns=[documents.ReturnPoint(0, 0.0, -6.0), documents.ReturnPoint(1234, 9000.0, -3.25)],
    rounds=[
        documents.RoundSummary(1298, 8970.0, 1234, "", {"applied": 300, "filtered": 100}, 3, 40, 90),
        documents.RoundSummary(1299, 9000.0, None, MARKUP, {}, None, None, 90),
    ],
    labels=[documents.LabelSummary("site", MARKUP, 50, {"applied": 9, "stale": 1})],
    traffic=[documents.WorkerTraffic("replica-0/0", 10, 20, {"served": 3, "refused_no_quorum": 1})],
)

requires_chromium = pytest.mark.skipif(not shutil.which("chromium"), reason="chromium is not on PATH")


@contextlib.contextmanager
def run_proxy(get_dashboard):
    with DashboardProxy(get_dashboard) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,), daemon=True).start()
        yield proxy
        proxy.shutdown()


def render_page(get_dashboard, profile_directory):
    """Return the page's DOM after a few polls."""
    options = (
        "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
        "--disable-component-update --disable-sync --virtual-time-budget=5000 --dump-dom"
    )
    command = ["chromium", *options.split(), f"--user-data-dir={profile_directory}"]
    command += ["--no-sandbox"] * (os.geteuid() == 0)
    with run_proxy(get_dashboard) as proxy:
        return subprocess.run([*command, proxy.url], capture_output=True, text=True, check=True).stdout


@requires_chromium
def test_page_draws_every_panel_and_keeps_markup_as_text(tmp_path):
    page = render_page(lambda: DASHBOARD, tmp_path)
    for expected_text in ("Paused", "1,234", "+0.75", "75.0%", "10.0%", "refused: no quorum", "limit 60"):
        assert f">{expected_text}<" in page
    assert (page.count("<svg"), page.count("<table")) == (4, 4)
    assert MARKUP[:8] not in page
    assert page.count(html.escape(MARKUP, quote=False)) == 4
    assert not re.search("NaN|undefined|Infinity|https?://", page)


@requires_chromium
def test_page_of_a_new_cluster_has_placeholders(tmp_path):
    status = replace(STATUS, has_quorum=False, active_count=0)
    dashboard = replace(
        DASHBOARD, status=status, thermostat_return=None, returns=[], rounds=[], labels=[], traffic=[]
    )
    page = render_page(lambda: dashboard, tmp_path)
    assert ">No quorum<" in page
    assert page.count('class="empty"') == 6
    assert not re.search("NaN|undefined|Infinity", page)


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
            (prefix, 200),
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
