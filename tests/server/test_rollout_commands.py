import os
from datetime import UTC, datetime, timedelta
from urllib.request import Request, urlopen

import pytest
from msgspec.structs import replace

from fleetgrad.config.environment import CalendarConfig, EnvironmentConfig
from fleetgrad.coordinator.entries import Device
from fleetgrad.coordinator.promotion import is_canary
from fleetgrad.deployment.local import LocalCluster
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import compute_agent_id, derive_public_key
from fleetgrad.protocol.messages import DeviceActivity, DeviceReport, Fetch
from fleetgrad.server.admin.rollout import read_device_arms, read_promotions
from fleetgrad.server.admin_client import AdminClient
from tests.server.harness import JOB, WireDevice, run_command


@pytest.mark.cluster
@pytest.mark.fault
def test_commands_replies_and_history_agree_on_each_arm(tmp_path):
    directory = tmp_path / "cluster"
    with LocalCluster(directory, JOB):
        admin = AdminClient(directory)
        devices = [WireDevice(admin, f"device-{index}") for index in range(40)]
        admin.enrol_devices(replace(d.device, labels={"site": "ab"[i % 2]}) for i, d in enumerate(devices))
        assert run_command(directory, "rollout", "show")["fraction"] == 0.05
        for arguments in (["5"], ["nan"], ["1", "--label", "site=c"]):
            with pytest.raises(InputError, match=r"not from 0 to 1|no device has the labels site=c"):
                run_command(directory, "rollout", "set", *arguments)
        run_command(directory, "rollout", "set", 0.5)
        result = run_command(directory, "rollout", "set", 1, "--label", "site=a", "--reason", "pilot")
        assert result["shares"][0]["acting_count"] == result["shares"][1]["device_count"] == 20
        assert admin.list_admin_entries(1)[0].details == "fraction=0.5; site=a: 1.0; pilot"
        replies = [d.wait_for_reply(admin.replicas[i % 3], fetch=Fetch(0)) for i, d in enumerate(devices)]
        assert all(reply.part for reply in replies)
        acting_names = {d.name for d, reply in zip(devices, replies, strict=True) if reply.may_act}
        assert acting_names == {row["name"] for row in run_command(directory, "rollout", "devices")}
        admin.revoke_devices(["device-1"])
        arms = read_device_arms(admin)
    assert acting_names == {name for name in arms if arms[name].changes[-1].may_act}
    assert [change[2:4] for change in arms["device-0"].changes] == [(0.05, ""), (0.5, ""), (1.0, "site=a")]
    assert [name for name in arms if arms[name].revocation_unix_time] == ["device-1"]


@pytest.mark.cluster
@pytest.mark.fault
def test_report_uses_the_committed_arms_and_tariff(tmp_path):
    directory, tariff_path, meter_path = (tmp_path / name for name in ("cluster", "tariff.csv", "meters.csv"))
    day = datetime.now(UTC).date() + timedelta(days=2)
    tariff_path.write_text("start,price\n00:00,0.25")
    calendar = CalendarConfig("UTC", day, day + timedelta(days=4), tariff_file=str(tariff_path))
    with LocalCluster(directory, replace(JOB, environment=EnvironmentConfig(calendar=calendar))):
        tariff_path.unlink()
        admin, names = AdminClient(directory), [f"device-{index}" for index in range(100)]
        admin.enrol_devices(WireDevice(admin, name).device for name in names)
        run_command(directory, "rollout", "set", 0.5)
        acting = {row["name"] for row in run_command(directory, "rollout", "devices")}
        rows = [f"{name},{day} {hour}:00,{2 - (name in acting)}" for name in names for hour in range(24)]
        meter_path.write_text("\n".join(["meter,start,kwh", *rows]))
        report = run_command(directory, "rollout", "report", meter_path)
    assert report["acting_count"] == len(acting)
    assert report["metrics"]["cost"]["difference"]["value"] == pytest.approx(-24 * 0.25, rel=1e-4)


@pytest.mark.cluster
@pytest.mark.fault
def test_commands_metrics_and_dashboard_count_what_devices_report(tmp_path):
    directory = tmp_path / "cluster"
    activities = ["latest_version", "latest_version", "older_version", "refusing", "overridden"]
    requests = [{"report": DeviceReport(DeviceActivity[name.upper()], (0, 6, 1))} for name in activities]
    requests += [{"settings_digest": bytes(4)}, {}]
    with LocalCluster(directory, JOB):
        admin = AdminClient(directory)
        devices = [WireDevice(admin, f"device-{index}") for index in range(8)]
        admin.enrol_devices(replace(d.device, labels={"site": "a", "serial": d.name}) for d in devices)
        admin.set_rollout(1)
        devices[3].wait_for_reply(admin.replicas[1], fetch=Fetch(0), **requests[0])
        for index, fields in enumerate(requests):
            devices[index].wait_for_reply(admin.replicas[index % 3], fetch=Fetch(0), **fields)
        result = run_command(directory, "rollout", "show")
        expected = {"latest_version": 2, "older_version": 1, "refusing": 1, "overridden": 1, "unknown": 3}
        assert result["activity_counts"] == result["labels"][-1]["activity_counts"] == expected
        assert result["release_counts"] == {"0.6.1": 5, "0.5.0": 1, "0.4.0 or earlier": 1, "unknown": 1}
        assert [label.activity_counts for label in admin.get_dashboard().rollout.labels] == [expected]
        assert run_command(directory, "agents", "show", "device-6")["release"] == "0.4.0 or earlier"

        url = f"http://127.0.0.1:{admin.replicas[2].metrics_port}/metrics"
        for headers in ({}, {"Authorization": f"Bearer {admin.get_server_key().metrics_token}"}):
            with urlopen(Request(url, headers=headers)) as response:
                text = response.read().decode()
            assert 'fleetgrad_activity_agents{activity="refusing",online="true"} 1.0' in text
            assert ('activity="refusing",label="site",online="true",value="a"} 1.0' in text) == bool(headers)

        result = run_command(directory, "rollout", "set", 0)
        assert (result["acting_count"], result["unstopped_count"]) == (1, 7)
        assert [
            row["name"][-1] for row in run_command(directory, "rollout", "devices", "--unstopped")
        ] == list("0123456")

        run_command(directory, "agents", "revoke", "device-0", "device-1")
        admin.roll_back_policy(0, reason="test")
        reply = devices[1].wait_for_reply(admin.replicas[0], fetch=Fetch(0), has_sections=True, **requests[1])
        devices[1].wait_for_reply(admin.replicas[1], stop_token=reply.stop_token)
        result = run_command(directory, "rollout", "show")
        assert (result["device_count"], result["unstopped_count"], result["rolled_back_count"]) == (6, 6, 6)
        assert "latest_version" not in result["activity_counts"]


@pytest.mark.cluster
@pytest.mark.fault
def test_report_compares_the_canary_group_with_the_stable_group(tmp_path):
    directory, meter_path = tmp_path / "cluster", tmp_path / "meters.csv"
    day = datetime.now(UTC).date() + timedelta(days=2)
    report_arguments = ["rollout", "report", meter_path, "--time-zone", "UTC", "--canary"]
    with LocalCluster(directory, JOB):
        admin, names = AdminClient(directory), [f"device-{index}" for index in range(200)]
        admin.enrol_devices(Device(name, derive_public_key(os.urandom(32))) for name in names)
        run_command(directory, "rollout", "set", 0.7)
        run_command(directory, "rollout", "promote", 0)
        with pytest.raises(InputError, match="--canary needs a period"):
            run_command(directory, *report_arguments)
        run_command(directory, "rollout", "canary", 0.4)
        acting = {row["name"] for row in run_command(directory, "rollout", "devices")}
        _, policy = read_promotions(admin)[-1]
        canaries = {name for name in acting if is_canary(policy, compute_agent_id(name))}
        energies = {name: 9 if name not in acting else 2 - (name in canaries) for name in names}
        rows = [f"{name},{day} {hour}:00,{energies[name]}" for name in names for hour in range(24)]
        meter_path.write_text("\n".join(["meter,start,kwh", *rows]))
        report = run_command(directory, *report_arguments)
    assert (report["acting_count"], report["control_count"]) == (len(canaries), len(acting - canaries))
    assert report["metrics"]["energy_kwh"]["difference"]["value"] == pytest.approx(-24, rel=1e-4)
