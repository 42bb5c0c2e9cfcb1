"""A selection is complete or its command fails, whatever the pages' sizes and the labels' letter case."""

import asyncio
import os
import random

import pytest

from fleetgrad.coordinator.entries import Device, Enrolment
from fleetgrad.coordinator.rollout import find_share
from fleetgrad.errors import FleetgradError, InputError
from fleetgrad.server import admin_client
from fleetgrad.server.admin import api
from fleetgrad.server.admin.client.transport import AdminTransport, UnknownRequestError
from fleetgrad.server.admin.queries import log_queries, selection
from fleetgrad.server.admin.queries.device_requests import answer_device_request
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.server.devices.table import DeviceTable
from fleetgrad.storage.archive import DamagedArchiveError
from tests.server.operator_harness import ArchiveCluster


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    return ArchiveCluster(tmp_path, monkeypatch)


def enrol_devices(cluster, site_by_name):
    cluster.append_body(Enrolment([Device(n, os.urandom(32), {"site": s}) for n, s in site_by_name.items()]))


def list_fractions(cluster, *sites):
    return [find_share(cluster.archive.state.rollout, {"site": site}).fraction for site in sites]


class RacingTable:
    """A table that is unavailable at random. After each search, devices that it found lose their label."""

    def __init__(self, cluster, seed):
        self._table = DeviceTable(cluster.root / "table", "", "replica-0", {"replica-0": 0})
        self._cluster, self._rng, self.relabelled_names = cluster, random.Random(seed), set()
        cluster.intercept = self._intercept

    def _intercept(self, request, answer):
        if isinstance(request, api.DeviceQuery):
            with self._cluster._archive_lock:  # a revocation selects its next page in a thread
                return asyncio.run(answer_device_request(self._cluster, self, request))
        return answer(request)

    async def search_labels(self, search, reads_revocations=False):
        if self.relabelled_names and self._rng.random() < 0.3:
            raise api.UnavailableError("the device table is catching up with the log")
        self._table.follow_log(self._cluster.archive)
        result = search(self._table.permissions)
        indexes = getattr(result, "candidates", result).agent_indexes
        if names := [f"d{index}" for index in indexes[: self._rng.choice([1, 100])]]:
            enrol_devices(self._cluster, dict.fromkeys(names, "other"))
            self.relabelled_names.update(names)
        return result

    async def run_query(self, query, waits_for_peers):
        raise api.UnavailableError("the device table is catching up with the log")


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("command", ["revoke", "quarantine", "list", "exclude", "list_as_0_8"])
def test_every_device_that_keeps_its_label_is_selected(cluster, monkeypatch, command, seed):
    for name in ("MAX_TABLE_ROW_COUNT", "MAX_SCANNED_ROW_COUNT", "MAX_VERIFIED_ROW_COUNT"):
        monkeypatch.setattr(selection, name, 17)
    monkeypatch.setattr(admin_client, "_FIRST_STOP_PAGE_SIZE", 3)
    choices = ["north", "south"] + ["North", "NORTH"] * (command not in ("list_as_0_8", "revoke"))
    sites = {f"d{i}": site for i, site in enumerate(random.Random(seed).choices(choices, k=150), 1)}
    enrol_devices(cluster, sites)
    table, client = RacingTable(cluster, seed), AdminClient(cluster.operators[0])
    if command == "list":
        names = {device.name for device in client.iterate_devices({"site": "north"}, page_size=4)}
    elif command == "list_as_0_8":
        page = table._intercept(api.ListDevices({"site": "north"}, False, 0, 12), None)
        names, sites = {device.name for device in page}, dict(list(sites.items())[: page[-1].agent_index])
        assert len(page) == 12
    elif command == "exclude":
        cluster.run_command("rollout", "set", 0, "--label", "site=north")
        names = {name for name, site in sites.items() if list_fractions(cluster, site) == [0]}
    else:
        cluster.run_command("agents", command, "--label", "site=north")
        indexes = cluster.archive.find_revoked(range(1, 151)) | cluster.archive.list_quarantined()
        names = {f"d{index}" for index in indexes}
    expected = {name for name, site in sites.items() if site != "south"}
    assert table.relabelled_names and expected - table.relabelled_names <= names <= expected


def test_revocation_takes_the_exact_spelling_from_every_page(cluster, monkeypatch):
    for name in ("MAX_TABLE_ROW_COUNT", "MAX_SCANNED_ROW_COUNT", "MAX_VERIFIED_ROW_COUNT"):
        monkeypatch.setattr(selection, name, 17)
    monkeypatch.setattr(admin_client, "_FIRST_STOP_PAGE_SIZE", 3)
    sites = dict(enumerate(random.Random(0).choices(["north", "North", "NORTH", "south"], k=150), 1))
    enrol_devices(cluster, {f"d{index}": site for index, site in sites.items()})
    with pytest.raises(InputError, match="'site=NORTH', 'site=North'"):
        cluster.run_command("agents", "revoke", "--label", "site=north")
    assert cluster.archive.find_revoked(range(1, 151)) == {i for i, site in sites.items() if site == "north"}


def test_mass_revocation_begins_before_its_search_ends(cluster, monkeypatch):
    monkeypatch.setattr(admin_client, "_FIRST_STOP_PAGE_SIZE", 2)
    enrol_devices(cluster, dict.fromkeys("abcde", "north"))
    requests = []
    cluster.intercept = lambda request, answer: requests.append(type(request)) or answer(request)
    assert cluster.run_command("agents", "revoke", "--label", "site=north")["revoked_count"] == 5
    assert requests[:4] == [api.SelectIndexes, api.GetHeadIndex, api.RevokeIndexes, api.SelectIndexes]


def test_revocation_bounds_the_rewritten_pages_and_counts_each_device_once(cluster, monkeypatch):
    monkeypatch.setattr(selection, "MAX_REVOKED_BLOCK_COUNT", 2)
    enrol_devices(cluster, {f"d{i}": "south" if i % 20 else "north" for i in range(1, 301)})
    cluster.run_command("agents", "revoke", "d40", "d41")
    head_index = cluster.archive.head_index
    report = cluster.run_command("agents", "revoke", "--label", "site=north")
    assert report == {"revoked_count": 14, "already_revoked_count": 1}
    entries = cluster.archive.iterate_entries(head_index + 1, cluster.archive.head_index)
    assert {len({index // 32 for index in entry.body.agent_indexes}) for entry in entries} == {2}
    assert cluster.archive.find_revoked(range(1, 301)) == {41, *range(20, 301, 20)}
    with pytest.raises(InputError, match="agent_index=301 is not enrolled"):
        cluster.answer_request(api.RevokeIndexes(api.WriteId(bytes(16), head_index), [1, 301], "", False))


def test_revocation_fails_if_a_damaged_row_may_have_the_label(cluster):
    enrol_devices(cluster, dict.fromkeys("abc", "north"))
    cluster.archive.connection.execute(
        """UPDATE agents SET labels_json = '{"site":"oorth"}' WHERE name = 'b'"""
    )
    with pytest.raises(DamagedArchiveError):
        cluster.run_command("agents", "revoke", "--label", "site=north")
    assert cluster.archive.find_revoked([1, 2, 3]) == {1, 3}


def test_short_page_does_not_end_the_audit_or_the_versions(cluster, monkeypatch):
    for name in "abcd":
        enrol_devices(cluster, {name: "north"})
        cluster.commit_version()
    client = AdminClient(cluster.operators[0])
    expected_entries, expected_versions = client.list_admin_entries(99), client.list_versions(99)
    monkeypatch.setattr(log_queries, "_MAX_READ_BYTES", 1)
    assert len(cluster.answer_request(api.ListAdminEntries(None, 99))) == 1
    assert len(cluster.answer_request(api.ListVersions(None, 99))) == 1
    assert [entry.details for entry in expected_entries[:4]] == list("dcba") and len(expected_versions) == 5
    for count in (1, 3, 99):
        assert client.list_admin_entries(count) == expected_entries[:count]
        assert client.list_versions(count) == expected_versions[:count]


def test_share_of_a_label_applies_to_each_spelling_and_no_new_spelling_escapes(cluster):
    cluster.run_command("agents", "enrol", cluster.write_devices({"a": "north", "b": "North", "c": "south"}))
    cluster.run_command("rollout", "set", 1)
    cluster.run_command("rollout", "set", 0, "--label", "site=nORTH")
    assert list_fractions(cluster, "north", "North", "south") == [0, 0, 1]
    path = cluster.write_devices({"d": "NORTH"})
    with pytest.raises(InputError, match="'d' has the labels site=NORTH, and would escape the share 0 of"):
        cluster.run_command("agents", "enrol", path)
    cluster.run_command("agents", "enrol", cluster.write_devices({"e": "North", "f": "South"}))
    cluster.run_command("rollout", "set", 1, "--label", "site=north")
    assert list_fractions(cluster, "north", "North", "nORTH") == [1, 1, 1]
    cluster.run_command("agents", "enrol", path)


@pytest.mark.parametrize(("label_fraction", "fleet_fraction"), [(0, 0), (0.5, 0.05)])
def test_new_spelling_is_refused_while_the_fleet_has_a_lower_share(cluster, label_fraction, fleet_fraction):
    enrol_devices(cluster, {"a": "north"})
    cluster.run_command("rollout", "set", label_fraction, "--label", "site=north")
    cluster.run_command("rollout", "set", fleet_fraction, "--keep-labels")
    with pytest.raises(InputError, match="'b' has the labels site=North, and would escape the share"):
        cluster.run_command("agents", "enrol", cluster.write_devices({"b": "North"}))


def test_spelling_that_no_device_has_leaves_no_ramp(cluster):
    enrol_devices(cluster, {"a": "North"})
    cluster.run_command("rollout", "set", 0, "--label", "site=north", "--ramp-seconds", 600)
    assert [ramp.labels for ramp in cluster.archive.state.rollout.ramps] == [{"site": "North"}]
    assert list_fractions(cluster, "north", "North") == [0, 0]


def test_mistyped_label_fails_after_a_stop_and_before_any_other_change(cluster):
    enrol_devices(cluster, {"a": "north"})
    head_index = cluster.archive.head_index
    with pytest.raises(InputError, match=r"no device has the labels site=nroth$"):
        cluster.run_command("rollout", "set", 1, "--label", "site=nroth")
    assert cluster.archive.head_index == head_index
    with pytest.raises(InputError, match="site=nroth; the share is committed, but stops no device"):
        cluster.run_command("rollout", "set", 0, "--label", "site=nroth")
    assert list_fractions(cluster, "nroth") == [0]
    cluster.run_command("rollout", "set", 1, "--label", "site=nroth")
    cluster.run_command("rollout", "set", 1)
    assert cluster.archive.state.rollout.label_shares == ()


@pytest.mark.parametrize("error_type", [api.UnavailableError, UnknownRequestError])
def test_stop_is_committed_although_its_label_cannot_be_checked(cluster, error_type):
    def refuse_request(request, answer):
        raise error_type("no replica served")

    enrol_devices(cluster, {"a": "north"})
    with cluster.intercept_once(api.ListLabelSpellings, refuse_request):
        if error_type is UnknownRequestError:
            cluster.run_command("rollout", "set", 0, "--label", "site=north")
        else:
            with pytest.raises(FleetgradError, match="site=north is committed, but devices with another"):
                cluster.run_command("rollout", "set", 0, "--label", "site=north")
    assert list_fractions(cluster, "north") == [0]


def test_page_of_entries_is_requested_again_while_its_download_runs(cluster):
    def refuse_request(request, answer):
        raise api.UnavailableError(f"no replica served ReadEntries (a: {api.READ_TIMEOUT_MESSAGE}=14.0)")

    with cluster.intercept_once(api.ReadEntries, refuse_request):
        assert AdminClient(cluster.operators[0]).read_entries() == cluster.archive.read_entries(1, 99)


def test_admin_client_sets_the_share_of_every_spelling(cluster):
    """user-10 (0.8.0)."""
    enrol_devices(cluster, {"a": "north", "b": "North", "c": "south"})
    client = AdminClient(cluster.directory)
    client.set_rollout(1.0)
    for fraction in (0.0, 0.5):
        assert client.set_rollout(fraction, {"site": "north"}).head_index == cluster.archive.head_index
        assert list_fractions(cluster, "north", "North", "south") == [fraction, fraction, 1]
    client.set_rollout(0.25, {"site": "west"})  # before any device has it, as release 0.8.0 allowed
    assert list_fractions(cluster, "west") == [0.25]


def test_entries_share_a_command_id_only_within_one_command(cluster, monkeypatch):
    """second-3 and stop-5 (0.8.0)."""
    monkeypatch.setattr(admin_client, "_FIRST_STOP_PAGE_SIZE", 2)
    monkeypatch.setattr(api, "MAX_WRITE_BYTES", 300)
    client, names = AdminClient(cluster.directory), [f"{index:050}" for index in range(24)]
    path = cluster.write_devices(dict(zip(names, ["north", "South", "south"] * 8, strict=True)))
    command_ids = []
    for run_command in (
        lambda: cluster.run_command("agents", "enrol", path),
        lambda: cluster.run_command("rollout", "set", 0, "--label", "site=south"),
        lambda: client.set_rollout(0.0, {"site": "south"}),
        lambda: cluster.run_command("agents", "revoke", "--label", "site=north"),
        lambda: client.revoke_devices(names),
    ):
        first_index = cluster.archive.head_index + 1
        run_command()
        entries = list(cluster.archive.iterate_entries(first_index, cluster.archive.head_index))
        assert len({entry.commit_id for entry in entries}) == len(entries) > 1
        command_ids += {entry.command_id for entry in entries}
    assert len(command_ids) == len(set(command_ids)) == 5


@pytest.mark.parametrize("knows_indexes", [True, False])
def test_revocation_by_file_checks_every_name_and_begins_with_a_small_entry(
    cluster, monkeypatch, knows_indexes
):
    """full-1 (0.8.0). Release 0.8.0 lacks `LookUpIndexes`."""
    monkeypatch.setattr(admin_client, "_FIRST_STOP_PAGE_SIZE", 2)
    enrol_devices(cluster, {f"d{index}": "north" for index in range(1, 9)})
    cluster.run_command("agents", "revoke", "d5")
    path, head_index = cluster.root / "names.csv", cluster.archive.head_index

    def intercept_request(request, answer):
        if isinstance(request, api.LookUpIndexes) and not knows_indexes:
            raise UnknownRequestError("unknown")
        return answer(request)

    cluster.intercept = intercept_request
    path.write_text("name\nd7\nd2\nd5\nd1\nd4\nd7\nd9\n")
    with pytest.raises(InputError, match="'d9' is not enrolled; nothing was changed"):
        cluster.run_command("agents", "revoke", "--file", path)
    path.write_text("name\nd7\nd2\nd5\nd1\nd4\nd7\n")
    counts = cluster.run_command("agents", "revoke", "--file", path)
    assert counts == {"revoked_count": 4, "already_revoked_count": 1}
    entries = cluster.archive.iterate_entries(head_index + 1, cluster.archive.head_index)
    assert [entry.body.agent_indexes for entry in entries] == [[1, 2], [4, 7]]


@pytest.mark.parametrize(
    "arguments",
    [
        ["revoke", "a"],
        ["quarantine", "a"],
        ["revoke", "--label", "site=north"],
    ],
)
def test_stop_of_devices_does_not_retry_a_request_that_release_0_8_0_lacks(cluster, monkeypatch, arguments):
    """stop-14: while a replica is stopped, the transport retries for all of `timeout_seconds`."""
    enrol_devices(cluster, {"a": "north"})
    send_request, head_index, timeouts = AdminTransport.send_request, cluster.archive.head_index, set()

    def refuse_new_request(transport, request, schema, timeout_seconds=None):
        if isinstance(request, api.LookUpIndexes | api.LookUpDevices | api.SelectIndexes):
            timeouts.add(timeout_seconds)
            raise UnknownRequestError("unknown")
        return send_request(request, schema)

    monkeypatch.setattr(AdminTransport, "send_request", refuse_new_request)
    cluster.run_command("agents", *arguments)
    assert (timeouts, cluster.archive.head_index) == ({0}, head_index + 1)


@pytest.mark.parametrize("old_page_numbers", [range(100), range(1), range(1, 100), range(0, 100, 2)])
def test_revocation_by_label_is_complete_on_replicas_of_release_0_8_0(cluster, monkeypatch, old_page_numbers):
    """stop-14: only such replicas run during the requests for `old_page_numbers`."""
    monkeypatch.setattr(admin_client, "_FIRST_STOP_PAGE_SIZE", 2)
    monkeypatch.setattr(api, "MAX_REVOCATION_PAGE_SIZE", 2)
    sites = ["north", "south", "North", *["south"] * 6, *["north"] * 7]
    enrol_devices(cluster, {f"d{index}": site for index, site in enumerate(sites)})
    cluster.run_command("agents", "revoke", "d10")
    page_numbers = iter(range(100))

    def intercept_request(request, answer):
        if isinstance(request, api.SelectIndexes) and next(page_numbers) in old_page_numbers:
            raise UnknownRequestError("unknown")
        assert not (isinstance(request, api.RevokeIndexes) and len(old_page_numbers) == 100)
        if isinstance(request, api.ListDevices):
            assert not request.labels  # that release searches for labels in a table that may be incomplete
            return answer(request)[:3]
        return answer(request)

    cluster.intercept = intercept_request
    client = AdminClient(cluster.directory, confirms_writes=False)
    assert client.revoke_labelled_devices({"Site": "north"}) == (7, 1, {"site=North"})
    revoked_names = [device.name for device in client.iterate_devices({}, revoked_only=True)]
    assert revoked_names == [f"d{index}" for index, site in enumerate(sites) if site == "north"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stop-14: the search for spellings is retried")
def test_stop_by_label_does_not_retry_a_request_that_release_0_8_0_lacks(cluster, monkeypatch):
    enrol_devices(cluster, {"a": "north"})
    send_request, timeouts = AdminTransport.send_request, set()

    def refuse_new_request(transport, request, schema, timeout_seconds=None):
        if isinstance(request, api.ListLabelSpellings):
            timeouts.add(timeout_seconds)
            raise UnknownRequestError("unknown")
        return send_request(request, schema)

    monkeypatch.setattr(AdminTransport, "send_request", refuse_new_request)
    cluster.run_command("rollout", "set", 0, "--label", "site=north")
    assert timeouts == {0}
