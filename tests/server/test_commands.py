"""The operator commands against one real cluster. Each test uses its own device names."""

import base64
import http.client
import json
import os
import re
import socket
import ssl
import stat
import time
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from fleetgrad.agent.identity import read_identity
from fleetgrad.coordinator.entries import Device
from fleetgrad.deployment.backup import ARCHIVE_FILE, VERIFICATION_FILE
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.protocol.envelope import derive_public_key
from fleetgrad.protocol.messages import DeviceFault, DeviceSettings, Fetch, OutcomeCode
from fleetgrad.server.admin.api import GetServerKey
from fleetgrad.server.admin.documents import ServerKey
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.tls import load_server_private_key
from fleetgrad.storage.archive import DamagedArchiveError
from tests.cluster.harness import wait_until
from tests.server.harness import JOB, WireDevice, enrol_wire_device, fetch_public_page, run_command

pytestmark = pytest.mark.cluster

ROOT = Path(__file__).parents[2]
KEYS = [bytes([index]) * 32 for index in range(2, 6)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("commands") / "cluster", JOB) as running_cluster:
        yield running_cluster


@pytest.fixture
def admin(cluster):
    return AdminClient(cluster.layout.directory)


@pytest.fixture
def run(cluster):
    return lambda *arguments: run_command(cluster.layout.directory, *arguments)


def write_csv(tmp_path, text):
    path = tmp_path / "devices.csv"
    path.write_text(text, newline="")
    return path


def commit_version(admin, device):
    outcome = device.wait_for_outcome(device.create_submission(admin.get_status().version))
    assert outcome.code == OutcomeCode.APPLIED
    return outcome.value


def test_enrolment_is_idempotent_across_file_dialects_and_updates_labels(run, tmp_path):
    clean = f"name,public_key,site\nenrol-a,{KEYS[0].hex()},Köln\nenrol-b,{KEYS[1].hex()},\n"
    assert run("agents", "enrol", write_csv(tmp_path, clean))["added_count"] == 2
    exported = (
        f"\ufeffDevices 2027\r\n\r\nSite;Name;Public Key\r\nKöln; enrol-a ;{KEYS[0].hex().upper()}\r\n"
        f";enrol-b;{base64.b64encode(KEYS[1]).decode()}\r\n;;\r\n"
    )
    assert run("agents", "enrol", write_csv(tmp_path, exported))["unchanged_count"] == 2
    assert run("agents", "enrol", write_csv(tmp_path, "name,site\nenrol-b,Bonn\n"))["updated_count"] == 1
    [device] = run("agents", "list", "--label", "site=Bonn")
    assert (device["name"], device["public_key"]) == ("enrol-b", KEYS[1].hex())

    rotated = write_csv(tmp_path, f"name,public_key\nenrol-a,{KEYS[2].hex()}\n")
    with pytest.raises(InputError, match=r"line 2.*--replace-keys"):
        run("agents", "enrol", rotated)
    assert run("agents", "enrol", rotated, "--replace-keys")["updated_count"] == 1
    assert run("agents", "show", "enrol-a")["public_key"] == KEYS[2].hex()


@pytest.mark.parametrize(
    ("row", "expected_message"),
    [
        (f"b,{'00' * 32}", "usable X25519"),
        ("b,1.5E+63", "usable X25519"),
        (f"b,{KEYS[0].hex()}", "also the key of 'invalid-a'"),
        (f"invalid-a,{KEYS[1].hex()}", "line 2 has another key"),
        (f",{KEYS[1].hex()}", "printable characters"),
        (f"b\x1b[2J,{KEYS[1].hex()}", "printable characters"),
        ("b,", "--output-directory"),
    ],
)
def test_invalid_row_is_named_and_nothing_is_enrolled(run, admin, tmp_path, row, expected_message):
    path = write_csv(tmp_path, f"name,public_key\ninvalid-a,{KEYS[0].hex()}\n{row}\n")
    with pytest.raises(InputError, match=rf"devices\.csv, line 3, .*{expected_message}"):
        run("agents", "enrol", path)
    assert admin.find_devices(["invalid-a"]) == {}


def test_enrolment_keeps_the_labels_for_which_the_file_has_no_column(run, admin, tmp_path):
    admin.enrol_devices(
        [Device("labelled", os.urandom(32), {"site": "Mainz", "firmware": "2.1", "zone": "4"})]
    )
    run("agents", "enrol", write_csv(tmp_path, "name,firmware,zone\nlabelled,2.2,\n"))
    rotated = write_csv(tmp_path, f"name,public_key\nlabelled,{os.urandom(32).hex()}\n")
    run("agents", "enrol", rotated, "--replace-keys")
    assert admin.get_device("labelled").labels == {"site": "Mainz", "firmware": "2.2"}


@pytest.mark.parametrize("name", ["Total", "TOTAL:", "Grand Total", "Bonn subtotal", "Total (2)", "Sum"])
def test_total_row_is_not_provisioned_as_a_device(run, admin, tmp_path, name):
    path = write_csv(tmp_path, f"name,floors\ntotal-1,3\nTotal Fitness,4\n{name},7\n")
    with pytest.raises(InputError, match=r"line 4, .*total row"):
        run("agents", "enrol", path, "--output-directory", tmp_path / "keys")
    assert not (tmp_path / "keys").exists()
    assert admin.find_devices(["total-1", name]) == {}


@pytest.mark.parametrize("header", ["PublicKey", "pubkey", "Public key (hex)"])
def test_misnamed_key_column_is_not_stored_as_a_label(run, tmp_path, header):
    path = write_csv(tmp_path, f"name,{header}\nmisnamed,{os.urandom(32).hex()}\n")
    with pytest.raises(InputError, match="rename it to public_key"):
        run("agents", "enrol", path, "--output-directory", tmp_path / "keys")


def test_private_key_column_is_refused_without_quoting_it(run, tmp_path):
    with pytest.raises(InputError, match="column 'private_key' would be stored as a label") as error:
        run("agents", "enrol", write_csv(tmp_path, f"name,Private Key\na,{KEYS[0].hex()}\n"))
    assert KEYS[0].hex() not in str(error.value)


def test_generated_key_works_until_it_is_rotated_and_is_never_logged(run, admin, cluster, tmp_path):
    name, replica = "../generated", admin.replicas[0]
    arguments = (
        "agents",
        "enrol",
        write_csv(tmp_path, f"name\n{name}\n"),
        "--output-directory",
        tmp_path / "a",
    )
    assert run(*arguments)["provisioned_count"] == 1
    [path] = (tmp_path / "a").iterdir()
    identity = read_identity(path)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert (run(*arguments)["unchanged_count"], read_identity(path)) == (1, identity)
    old_device = WireDevice(admin, name, identity.private_key)
    old_device.wait_for_reply(replica, fetch=Fetch(0))

    with pytest.raises(InputError, match="exists"):
        run("agents", "rotate-key", name, "--output-directory", tmp_path / "a")
    run("agents", "rotate-key", name, "--output-directory", tmp_path / "b")
    new_key = read_identity(tmp_path / "b" / path.name).private_key
    WireDevice(admin, name, new_key).wait_for_reply(replica, fetch=Fetch(0))
    assert old_device.send_request(replica, fetch=Fetch(0)) is None

    admin.send_as_replica(GetServerKey(includes_private_key=True), ServerKey)
    logs = "".join(log.read_text() for log in cluster.layout.directory.glob("*/replica.log"))
    assert "exported the server key" in logs
    for key in (identity.private_key, new_key, load_server_private_key(cluster.configs[replica.name])):
        assert not any(text in logs for text in (key.hex(), base64.b64encode(key).decode(), repr(key)[2:12]))


def test_enrolment_above_the_entry_limit_and_revocation_by_label(run, admin):
    devices = [
        Device(f"bulk-{i}", os.urandom(32), {"batch": str(i % 2), "x": "x" * 50}) for i in range(12_000)
    ]
    assert (admin.enrol_devices(devices), admin.enrol_devices(devices)) == (12_000, 0)
    with pytest.raises(InputError, match="'bulk-x' is not enrolled"):
        run("agents", "revoke", "bulk-0", "bulk-x")
    assert run("agents", "revoke", "bulk-1")["revoked_count"] == 1
    result = run("agents", "revoke", "--label", "batch=1", "--reason", "recall")
    assert result == {"revoked_count": 5999, "already_revoked_count": 1}
    listed = run("agents", "list", "--label", f"x={'x' * 50}", "--limit", 20_000)
    assert [device["is_revoked"] for device in listed] == [False, True] * 6000
    assert [entry["details"] for entry in run("training", "audit")[:2]] == [
        "bulk-2001, bulk-2003, bulk-2005 and 4997 more; recall",
        "bulk-3, bulk-5, bulk-7 and 996 more; recall",
    ]


def test_submission_can_be_traced_from_its_version_and_its_device(run, admin):
    version = commit_version(admin, enrol_wire_device(admin, "traced"))
    [submission] = run("versions", "show", version)["submissions"]
    assert (submission["name"], submission["sequence"], submission["outcome"]) == ("traced", 1, "applied")
    assert [outcome["version"] for outcome in run("agents", "outcomes", "traced")] == [version]
    assert run("agents", "show", "traced")["recent_outcomes"] == {"applied": 1}
    versions = run("versions", "list", "--limit", 1000)
    assert [summary["version"] for summary in versions] == list(range(version, -1, -1))
    report = run("versions", "verify")
    assert (report["is_valid"], report["log"]["version"], len(report["replicas"])) == (True, version, 3)
    with pytest.raises(InputError, match=f"version={version + 1} does not exist"):
        run("versions", "show", version + 1)


def test_pause_holds_submissions_and_rollback_makes_them_stale(run, admin):
    device = enrol_wire_device(admin, "rolled-back")
    good_version, bad_version = commit_version(admin, device), commit_version(admin, device)
    good_digest = admin.get_coefficients(good_version).coefficients.digest
    assert admin.get_coefficients().coefficients.digest != good_digest

    for invalid_reason in (" ", "\x1b[2J", "x" * 1001):
        with pytest.raises(InputError, match="reason"):
            run("training", "pause", "--reason", invalid_reason)
    run("training", "pause", "--reason", "audit")
    submission = device.create_submission(bad_version)
    device.wait_for_reply(admin.replicas[0], submission=submission)
    paused_status = admin.get_status()
    wait_until(lambda: admin.get_status().round_index > paused_status.round_index + 1)
    assert (paused_status.pause_reason, admin.get_status().version) == ("operator: audit", bad_version)
    assert device.query_outcome(admin.replicas[0], submission).code == OutcomeCode.PAUSED

    assert run("training", "rollback", good_version)["version"] == bad_version + 1
    run("training", "resume")
    part = device.wait_for_reply(admin.replicas[1], fetch=Fetch(bad_version)).part
    assert (part.target_version, part.policy_digest) == (bad_version + 1, good_digest)
    assert device.wait_for_outcome(submission).code == OutcomeCode.STALE
    assert commit_version(admin, device) == bad_version + 2
    actions = [entry["action"] for entry in run("training", "audit", "--limit", 4)]
    assert actions == ["resume", "rollback", "pause", "enrol"]


def test_simulated_fleet_is_refused_by_a_cluster_with_a_real_device(run, admin):
    enrol_wire_device(admin, "simulated-by-name")
    enrolled_count = admin.get_status().enrolled_count
    arguments = ("fleet", ROOT / "scenarios/small.toml")
    with pytest.raises(InputError, match=r"has the real device name=.*--allow-real-devices"):
        run(*arguments)
    with pytest.raises(InputError, match="the scenario's policy is"):  # the next check
        run(*arguments, "--allow-real-devices")
    assert admin.get_status().enrolled_count == enrolled_count


def test_backup_reports_damage_to_its_old_entries_within_a_day(run, admin, tmp_path, monkeypatch):
    enrol_wire_device(admin, "backed-up")
    admin.resume_training()  # so that the enrolment is not the backup's last entry
    run("backup", "create", tmp_path)
    os.utime(tmp_path / VERIFICATION_FILE, (0, 0))
    run("backup", "create", tmp_path)
    archive_path = tmp_path / ARCHIVE_FILE
    archive_path.write_bytes(archive_path.read_bytes().replace(b"backed-up", b"backed-UP"))
    with pytest.raises(DamagedArchiveError, match="back up to a new directory"):
        run("backup", "create", tmp_path)
    monkeypatch.setattr("fleetgrad.deployment.backup.is_large_archive", lambda _: True)
    assert run("backup", "create", tmp_path)["verification_age_seconds"] > 0
    os.utime(tmp_path / VERIFICATION_FILE, (0, 0))
    for _ in range(2):
        with pytest.raises(DamagedArchiveError, match="back up to a new directory"):
            run("backup", "create", tmp_path)


def test_configuration_is_validated_and_committed(run):
    assert run("training", "configure", "max_version_lag=900")["max_version_lag"] == 900
    for setting, expected_message in (
        ("max_lag=3", "unknown field `max_lag`"),
        ("round_seconds=nan", "round_seconds"),
        ("min_window_rounds=100", "exceeds max_window_rounds"),
        ("time_scale=2", "fixed"),
        ("max_version_lag", "key=value"),
    ):
        with pytest.raises(InputError, match=expected_message):
            run("training", "configure", setting)
    assert run("training", "configure")["max_version_lag"] == 900


def test_admin_and_internal_ports_require_a_certificate(admin):
    replica = admin.replicas[0]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    for port in (replica.admin_port, replica.gateway_ports[0]):
        connection = http.client.HTTPSConnection(replica.host, port, context=context, timeout=60)
        with pytest.raises((ssl.SSLError, ConnectionResetError, BrokenPipeError)):
            connection.request("GET", "/v1/status")
            connection.getresponse()
    assert fetch_public_page(replica, "/v1/admin")[0] == 404


def test_metrics_cover_the_alert_rules_and_the_manual_and_name_no_device(admin):
    replica = admin.replicas[0]
    version = commit_version(admin, enrol_wire_device(admin, "measured"))
    assert fetch_public_page(replica, "/healthz") == (200, "alive\n")
    wait_until(lambda: fetch_public_page(replica, "/readyz") == (200, "serving\n"))

    def fetch_current_metrics():
        text = fetch_public_page(replica, "/metrics")[1]
        expected_lines = (
            "\nfleetgrad_evaluated_return -",
            f"\nfleetgrad_version {version}.0\n",
            "has_quorum 1.0",
        )
        return all(line in text for line in expected_lines) and text

    text = wait_until(fetch_current_metrics)
    assert "measured" not in text
    families = list(text_string_to_metric_families(text))
    names = {family.name + "_total" * (family.type == "counter") for family in families}
    assert set(re.findall(r"fleetgrad_\w+", (ROOT / "deploy/alerts/rules.yml").read_text())) <= names
    assert set(re.findall(r"fleetgrad_\w+", (ROOT / "docs/monitoring.md").read_text())) == names


def test_rollout_change_is_logged_without_its_key(run, cluster):
    def list_records():
        paths = cluster.layout.directory.glob("*/replica.log")
        lines = [line for path in paths for line in path.read_text().splitlines()]
        return [json.loads(line) for line in lines if '"SetRollout"' in line]

    run("rollout", "set", 1)
    assert all("rollout" not in record for record in wait_until(list_records))


@pytest.mark.slow
def test_backup_age_counts_only_successful_backups(run, admin, tmp_path):
    def get_backup_age():
        pages = [fetch_public_page(replica, "/metrics")[1] for replica in admin.replicas]
        return min(float(re.search(r"^fleetgrad_backup_age_seconds (.+)", page, re.M)[1]) for page in pages)

    start_time = time.monotonic()
    run("backup", "create", tmp_path / "backup")
    wait_until(lambda: get_backup_age() < time.monotonic() - start_time)
    (tmp_path / "backup" / "archive.sqlite").write_bytes(b"damaged" * 1000)
    wait_until(lambda: get_backup_age() > 2)
    age_seconds = get_backup_age()
    with pytest.raises(FleetgradError):
        run("backup", "create", tmp_path / "backup")
    wait_until(lambda: get_backup_age() != age_seconds)
    assert get_backup_age() > age_seconds


def test_metrics_show_labels_only_with_the_token(run, admin):
    admin.enrol_devices(
        Device(f"labelled-{index}", derive_public_key(os.urandom(32)), {"customer": "private-name"})
        for index in range(5)
    )
    replica, token = admin.replicas[0], run("cluster", "metrics-token")["metrics_token"]
    wait_until(lambda: "private-name" in fetch_public_page(replica, "/metrics", token)[1])
    status, text = fetch_public_page(replica, "/metrics")
    assert (status, "\nfleetgrad_version " in text, "private-name" in text) == (200, True, False)
    for wrong_token in (token[:-1], "é"):
        assert fetch_public_page(replica, "/metrics", wrong_token)[0] == 401


def test_malformed_request_to_the_metrics_port_is_not_logged(admin, cluster):
    replica = admin.replicas[0]
    with socket.create_connection((replica.host, replica.metrics_port), 30) as connection:
        connection.sendall(b"GET /healthz HTTP/1.1\r\nContent-Length: malformed\r\n\r\n")
        assert b" 400 " in connection.recv(1024)
    assert not any(
        "Content-Length" in log.read_text() for log in cluster.layout.directory.glob("*/replica.log")
    )


def test_quarantine_and_release_are_reversible_and_shown(run, admin):
    device = enrol_wire_device(admin, "quarantined")
    commit_version(admin, device)
    assert run("agents", "quarantine", "quarantined")["quarantined_count"] == 1
    device.wait_for_outcome(device.create_submission(admin.get_status().version))
    assert run("agents", "outcomes", "quarantined")[0]["rule"] == "quarantine"
    assert [device["name"] for device in run("agents", "list", "--quarantined")] == ["quarantined"]
    agents = run("agents", "suspects", "--limit", 100)["agents"]
    assert [agent["name"] for agent in agents if agent["is_quarantined"]] == ["quarantined"]
    assert run("agents", "release", "quarantined")["released_count"] == 1
    commit_version(admin, device)


def test_sensor_fault_is_listed_until_any_replica_hears_of_its_repair(run, admin):
    device, digest = enrol_wire_device(admin, "faulty"), DeviceSettings(0.1).digest
    device.wait_for_reply(
        admin.replicas[1], fetch=Fetch(0), settings_digest=digest, fault=DeviceFault.STUCK_SENSOR
    )
    [fault] = run("agents", "suspects")["sensor_faults"]
    assert (fault["name"], fault["reason"]) == ("faulty", "stuck_sensor")
    device.wait_for_reply(admin.replicas[2], fetch=Fetch(0), settings_digest=digest)
    assert run("agents", "suspects")["sensor_faults"] == []
