"""stop-18 and stop-19: `--wait` while the pages of one of three replicas do not arrive."""

import asyncio
from types import SimpleNamespace

import pytest

from fleetgrad.errors import FleetgradError
from fleetgrad.server.devices import service
from fleetgrad.server.devices.summary import summarize_rollout
from fleetgrad.server.gateway.peer_api import STATUS_PATH, GatewayStatus
from tests.server.devices.harness import Replica
from tests.server.devices.test_stop_wait import Fleet, pass_rounds

ONLINE_INDEXES, UNREAD_INDEXES = range(4), range(4, 24)


class UnreadFleet(Fleet):
    """A real `DeviceService` counts. `UNREAD_INDEXES` poll a third replica, whose admin port is blocked."""

    def __init__(self, directory, monkeypatch):
        self.service = None
        super().__init__(directory, monkeypatch)
        self.coordinator.gateways.append(self.coordinator.gateways[0])
        self.unread = Replica(directory, self.coordinator, 2)
        for replica in (self.serving, self.counting):
            replica.table.save_checkpoint()
            replica.open_table()
        self.pass_time(60)
        self.counting.synchronize_table([self.serving, self.unread])
        self.unread.is_reachable, self.refusal_reason = False, ""
        monkeypatch.setattr(service, "fetch_document", self.fetch_document)
        monkeypatch.setattr(service, "open_replica_archive", lambda *_, **__: self.coordinator.archive)
        monkeypatch.setattr(service, "ArchiveReader", lambda *_, **__: None)
        self.peers = [
            SimpleNamespace(name=r.name, admin_port=0, gateway_ports=[1], format_url=f"{r.index}:{{}}".format)
            for r in (self.serving, self.unread)
        ]
        self.start_service()

    def start_service(self):
        async def run_query(query):
            return query(self.coordinator.archive)

        async def use_table(_):
            return self.counting.table

        async def fetch_report(_):
            return None

        config = SimpleNamespace(name=self.counting.name, archive_path=None)
        reader = SimpleNamespace(run_query=run_query)
        self.service = service.DeviceService(config, None, reader, None, fetch_report)
        self.service._use_table, self.service._copy_page = use_table, self.copy_page
        self.service._table, self.service._list_peers = self.counting.table, lambda: self.peers
        self.runs_passes = True

    async def copy_page(self, peer):
        replica = self.serving if peer.name == self.serving.name else self.unread
        self.counting.synchronize_table([replica])
        return self.counting.cursors[peer.name] if replica.is_reachable else None

    async def fetch_document(self, session, url, schema, timeout_seconds):
        """A `refusal_reason` of None is a worker that does not answer."""
        assert url == f"2:1{STATUS_PATH}"
        return None if self.refusal_reason is None else GatewayStatus(self.refusal_reason, 0, 0, 0, {})

    def summarize_rollout(self, selection=None):
        async def run_query():
            for peer in self.peers if self.runs_passes else ():
                await self.service._copy_pages(peer)
            return await self.service.run_query(
                lambda archive, view: summarize_rollout(archive, view, selection), False
            )

        summary = super().summarize_rollout(selection)
        return asyncio.run(run_query()) if self.service else summary

    def run_fleet(self, unread_indexes):
        pass_rounds(self, ONLINE_INDEXES)
        for index in unread_indexes:
            self.coordinator.now -= 30
            assert self.fetch_policy(index, gateway_index=2).may_act

    def stop_fleet(self):
        entry_index = self.set_share(0.0)
        self.poll_devices(ONLINE_INDEXES)
        return entry_index


@pytest.fixture
def fleet(tmp_path, monkeypatch):
    return UnreadFleet(tmp_path, monkeypatch)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_devices_of_a_serving_replica_are_awaited(fleet, is_restarted):
    fleet.run_fleet(UNREAD_INDEXES)
    entry_index = fleet.stop_fleet()
    if is_restarted:
        fleet.start_service()
        fleet.runs_passes = False
    with pytest.raises(FleetgradError, match=r"20 of them may be online.*records of replica-2 are missing"):
        fleet.wait_for_stop(entry_index, {})
    fleet.unread.is_reachable = fleet.runs_passes = True
    with pytest.raises(FleetgradError, match="4 of 24 online devices"):
        fleet.wait_for_stop(entry_index, {})


@pytest.mark.parametrize("refusal_reason", [None, "no_quorum", "catching_up"])
def test_replica_that_does_not_serve_fails_no_wait(fleet, refusal_reason):
    fleet.refusal_reason = refusal_reason
    fleet.run_fleet([])
    assert fleet.wait_for_stop(fleet.stop_fleet(), {}).offline_unstopped_count == 20


def test_records_that_reach_the_command_suffice(fleet):
    fleet.unread.is_reachable = True
    fleet.run_fleet([])
    entry_index = fleet.stop_fleet()
    fleet.unread.is_reachable = False
    fleet.run_fleet([])
    assert fleet.wait_for_stop(entry_index, {}).offline_unstopped_count == 20


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="stop-19: the only reports are lost")
@pytest.mark.parametrize("loses_disk", [False, True])
def test_devices_of_a_replica_that_served_unread_are_awaited(fleet, loses_disk):
    fleet.run_fleet(UNREAD_INDEXES)
    if loses_disk:
        fleet.unread.replace_disk({}, is_rejoin=True)
        fleet.unread.is_reachable = True
    else:
        fleet.refusal_reason = None
    entry_index = fleet.stop_fleet()
    with pytest.raises(FleetgradError):
        fleet.wait_for_stop(entry_index, {})
