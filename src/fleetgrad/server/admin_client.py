"""The administrator's synchronous client. It fails over between replicas."""

import contextlib
import datetime
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.config.migration import migrate_job
from fleetgrad.config.replica import load_administrator_config
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator import job as jobs
from fleetgrad.coordinator.entries import COMMIT_ID_SIZE, Device, Enrolment, Entry, Rollout, decode_entry
from fleetgrad.errors import InputError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import decode_update
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.api import UnavailableError
from fleetgrad.server.admin.changes.devices import (
    check_concurrent_enrolments,
    index_devices,
    is_simulated_name,
)
from fleetgrad.server.admin.changes.releases import MIN_RELEASES, check_releases, is_release_before
from fleetgrad.server.admin.client.job_upload import upload_job
from fleetgrad.server.admin.client.receipts import (
    RECEIPTS_DIRECTORY,
    Receipt,
    defer_write_errors,
    write_receipt,
)
from fleetgrad.server.admin.client.transport import AdminTransport
from fleetgrad.server.admin.documents import DeviceRecord, WriteResult

__all__ = ["AdminClient", "ClusterJob", "CommittedPolicy", "UnavailableError"]

_MAX_CONCURRENT_WRITE_COUNT = 32

Item = TypeVar("Item")
Document = TypeVar("Document")


class ClusterJob(NamedTuple):
    config: JobConfig
    spec: PolicySpec


class CommittedPolicy(NamedTuple):
    version: int
    coefficients: Coefficients


def _split_into_requests(items: Iterable[Item]) -> Iterator[list[Item]]:
    batch: list[Item] = []
    byte_count = 0
    for item in items:
        item_bytes = len(msgspec.msgpack.encode(item))
        if batch and byte_count + item_bytes > api.MAX_WRITE_BYTES:
            yield batch
            batch, byte_count = [], 0
        batch.append(item)
        byte_count += item_bytes
    if batch:
        yield batch


def _create_receipt(result: WriteResult, **fields: Any) -> Receipt:
    return Receipt(result.version, result.head_index, result.unix_time or time.time(), **fields)


class AdminClient:
    """Every read reflects all earlier commits, and every write takes effect at most once.

    Methods raise `InputError` for an invalid request, and `UnavailableError` if no replica serves it within
    `timeout_seconds`. An instance holds no connection, and may be shared between threads.

    A write fails instead of undoing an entry after its `read_index`, which is the result of `get_read_index`
    from before the reads on which it depends. The default is the head at the time of the call.
    """

    def __init__(
        self, directory: Path | str, timeout_seconds: float = 30.0, replica_name: str | None = None
    ) -> None:
        """`directory` is the cluster directory, its `administrator` directory, or `administrator.toml`.

        With `replica_name`, the client uses only that replica.
        """
        config = load_administrator_config(Path(directory))
        self.credentials_path = config.credentials_path
        self.receipts_directory = config.credentials_path.with_name(RECEIPTS_DIRECTORY)
        self.replicas = [replica for replica in config.replicas if replica_name in (None, replica.name)]
        if not self.replicas:
            raise InputError(f"replica_name={replica_name!r} is not a replica of {directory}")
        transport = AdminTransport(config, self.replicas, timeout_seconds)
        self.send_request = transport.send_request
        self.iterate_archive_file = transport.iterate_archive_file

    def list_agent_addresses(self) -> tuple[ReplicaAddress, ...]:
        """Return the replicas' addresses as an agent's `Identity` holds them."""
        return tuple(ReplicaAddress(r.host, r.agent_udp_port, r.agent_http_port) for r in self.replicas)

    def get_read_index(self) -> int:
        """Return the head as of the time of the call, also if no replica answered until later.

        Only clocks can show that an entry was committed during such a delay, to a resolution of 1 s.
        """
        start_unix_time, index = time.time(), self.get_head_index()
        end_unix_time = int(time.time())
        if start_unix_time <= end_unix_time:
            for entry in self.list_admin_entries(_MAX_CONCURRENT_WRITE_COUNT, index):
                if (
                    start_unix_time
                    <= datetime.datetime.fromisoformat(entry.time).timestamp()
                    <= end_unix_time
                ):
                    index = entry.index - 1
        return index

    def _create_write_id(self, after_index: int | None = None) -> api.WriteId:
        return api.WriteId(os.urandom(COMMIT_ID_SIZE), after_index or self.get_read_index())

    def _open_receipt_writer(self) -> contextlib.AbstractContextManager[Callable[[Receipt], None]]:
        public_key = self.get_server_key().public_key
        return defer_write_errors(partial(write_receipt, self.receipts_directory, public_key))

    def _read_entry(self, index: int) -> Entry:
        return decode_entry(next(self.iterate_entry_pages(index, index))[0])

    def _observe_cluster(
        self, request_type: type[api.GetStatus | api.GetDashboard], schema: type[Document]
    ) -> Document:
        with contextlib.suppress(UnavailableError):
            return self.send_request(request_type(), schema, timeout_seconds=0)
        return self.send_request(request_type(requires_quorum=False), schema, timeout_seconds=0)

    def get_status(self, requires_quorum: bool = True) -> documents.ClusterStatus:
        """Unless `requires_quorum`, try each replica once, and then accept a status without a quorum."""
        if requires_quorum:
            return self.send_request(api.GetStatus(), documents.ClusterStatus)
        return self._observe_cluster(api.GetStatus, documents.ClusterStatus)

    def get_dashboard(self) -> documents.Dashboard:
        return self._observe_cluster(api.GetDashboard, documents.Dashboard)

    def get_head_index(self) -> int:
        return self.send_request(api.GetHeadIndex(), int)

    def get_job(self) -> ClusterJob:
        """Return the job, with its current coordinator settings, and its policy specification."""
        table, spec = self.send_request(api.GetJob(), tuple[dict[str, Any], PolicySpec])
        return ClusterJob(migrate_job(table), spec)  # during a rolling upgrade, an earlier release can answer

    def read_job(self, job_index: int | None = None) -> jobs.Job:
        """Return the job at `ClusterStatus.job_index`, by default the current one, with its inputs."""
        return jobs.read_job_entry(
            self._read_entry, self.get_status().job_index if job_index is None else job_index
        )

    def read_version_job(self, version: int) -> jobs.Job:
        """Return the job under which `version` was committed."""
        max_index, job_index = self.get_version(version).entry_index, self.get_status().job_index
        return self.read_job(
            next(self.iterate_job_entries(max_index)).index if job_index > max_index else job_index
        )

    def iterate_job_entries(self, max_index: int | None = None) -> Iterator[documents.AdminEntry]:
        """Yield the entries up to `max_index` that created or updated the job, newest first."""
        while max_index != 0 and (entries := self.list_admin_entries(api.MAX_PAGE_SIZE, max_index)):
            yield from (entry for entry in entries if entry.action in ("create", "update"))
            max_index = entries[-1].index - 1

    def update_job(self, job: jobs.Job, parent_job_index: int, reason: str = "") -> WriteResult:
        """Replace the job at `parent_job_index` with the result of `capture_job_update`."""
        status = self.get_status()  # a replica with an earlier release may serve the writes
        check_releases(api.UpdateJob, {replica.name: replica.release for replica in status.replicas})
        commit_write = partial(self.send_request, schema=WriteResult)
        return upload_job(commit_write, job, status.head_index, parent_job_index, reason)

    def get_rollout(self) -> Rollout:
        return self.send_request(api.GetRollout(), Rollout)

    def set_rollout(
        self,
        fraction: float,
        labels: Mapping[str, str] = {},
        keeps_label_shares: bool = False,
        reason: str = "",
        *,
        read_index: int | None = None,
    ) -> WriteResult:
        """Set the share of the devices with all of `labels` that acts on the policy."""
        if not 0 <= fraction <= 1:
            raise InputError(f"fraction={fraction} is not from 0 to 1; 5% is 0.05")
        write_id = self._create_write_id(read_index)
        if fraction and any(not share.fraction for share in self.get_rollout().label_shares):
            # The replica computes the shares, and release 0.5.0 drops the exceptions to an exclusion.
            check_releases(api.SetRollout, {r.name: r.release for r in self.get_status().replicas}, "0.6.0")
        with self._open_receipt_writer() as save_receipt:
            request = api.SetRollout(write_id, fraction, dict(labels), keeps_label_shares, reason)
            result = self.send_request(request, WriteResult)
            rollout = result.rollout or self._read_entry(result.head_index).body
            save_receipt(_create_receipt(result, rollout=rollout, rollout_labels=dict(labels)))
        return result

    def read_rollout_entries(self) -> list[Entry]:
        """Return the genesis entry and every enrolment, revocation and rollout, oldest first."""
        entries: list[Entry] = []
        max_index = self.get_head_index()
        while max_index > 0:
            entries += map(decode_entry, self.send_request(api.ReadRolloutEntries(max_index), list[bytes]))
            max_index = entries[-1].index - 1
        return entries[::-1]

    def get_server_key(self, includes_private_key: bool = False) -> documents.ServerKey:
        return self.send_request(api.GetServerKey(includes_private_key), documents.ServerKey)

    def get_coefficients(self, version: int | None = None) -> CommittedPolicy:
        """Return `version`, or the latest version."""
        policy = self.send_request(api.GetPolicy(version), documents.PolicyDocument)
        blocks = decode_update(policy.update, policy.block_size, policy.block_count)
        return CommittedPolicy(policy.version, Coefficients(policy.block_size).add_deltas(blocks))

    def iterate_entry_pages(
        self, first_index: int = 1, last_index: int | None = None
    ) -> Iterator[list[bytes]]:
        """Yield the encoded entries up to `last_index`, by default the head at the time of the call."""
        last_index = self.get_head_index() if last_index is None else last_index
        while first_index <= last_index:
            request = api.ReadEntries(first_index, min(last_index - first_index + 1, api.MAX_PAGE_SIZE))
            page = self.send_request(request, list[bytes])
            if not page:
                raise InputError(f"the log has no entry at index={first_index}")
            first_index += len(page)
            yield page

    def read_entries(self, first_index: int = 1) -> list[bytes]:
        """Return the encoded entries from `first_index` to the head. See `entries.decode_entry`."""
        return [entry for page in self.iterate_entry_pages(first_index) for entry in page]

    def list_versions(self, max_count: int, max_version: int | None = None) -> list[documents.VersionSummary]:
        """Return the newest versions up to `max_version`, newest first."""
        return self.send_request(api.ListVersions(max_version, max_count), list[documents.VersionSummary])

    def get_version(self, version: int | None = None) -> documents.VersionDetails:
        return self.send_request(api.GetVersion(version), documents.VersionDetails)

    def list_admin_entries(self, max_count: int, max_index: int | None = None) -> list[documents.AdminEntry]:
        """Return the newest entries up to `max_index` that are not rounds, newest first."""
        return self.send_request(api.ListAdminEntries(max_index, max_count), list[documents.AdminEntry])

    def find_devices(self, names: Iterable[str]) -> dict[str, DeviceRecord]:
        """Return those of `names` that are enrolled."""
        return {
            record.name: record
            for batch in _split_into_requests(names)
            for record in self.send_request(api.FindDevices(batch), list[DeviceRecord])
        }

    def get_device(self, name: str) -> DeviceRecord:
        for record in self.find_devices([name]).values():
            return record
        raise InputError(f"name={name!r} is not enrolled")

    def iterate_devices(
        self,
        labels: Mapping[str, str],
        revoked_only: bool = False,
        page_size: int = api.MAX_PAGE_SIZE,
        quarantined_only: bool = False,
    ) -> Iterator[DeviceRecord]:
        """Yield the devices that have all of `labels`, in order of enrolment."""
        agent_index = 0
        while True:
            request = api.ListDevices(dict(labels), revoked_only, agent_index, page_size, quarantined_only)
            page = self.send_request(request, list[DeviceRecord])
            yield from page
            if len(page) < page_size:
                return
            agent_index = page[-1].agent_index

    def list_outcomes(self, name: str, max_count: int) -> list[documents.OutcomeRecord]:
        """Return the device's decided submissions, highest sequence first."""
        return self.send_request(api.ListOutcomes(name, max_count), list[documents.OutcomeRecord])

    def list_suspects(self, max_count: int, hours: float = api.SUSPECT_HISTORY_HOURS) -> documents.Suspects:
        """Rank the devices by their last `hours` of fleet time, and list the faulty and the silent ones."""
        return self.send_request(api.ListSuspects(max_count, hours), documents.Suspects)

    def enrol_devices(
        self,
        devices: Iterable[Device],
        *,
        read_index: int | None = None,
        allows_mixed_fleet: bool = False,
        reuses_keys: bool = False,
    ) -> int:
        """Add devices or replace their keys and labels. Return how many were new or different.

        All of `devices` are validated before the first write. After an interruption, repeat the call.
        `api.EnrolDevices` describes the switches.
        """
        changed_count, read_index = 0, read_index or self.get_read_index()
        unsent_devices = {device.name: device for device in index_devices(devices).values()}
        batches = list(_split_into_requests(unsent_devices.values()))
        switches = allows_mixed_fleet, reuses_keys
        if len(batches) > 1:
            self._check_enrolment(batches, self._create_write_id(read_index), switches)
        with self._open_receipt_writer() as save_receipt:
            for batch in batches:
                request = api.EnrolDevices(self._create_write_id(read_index), batch, *switches)
                result = self.send_request(request, WriteResult)
                if real_devices := [device for device in batch if not is_simulated_name(device.name)]:
                    save_receipt(
                        _create_receipt(result, enrolled_devices=real_devices, reuses_keys=reuses_keys)
                    )
                for device in batch:
                    del unsent_devices[device.name]
                changed_count += result.device_count
                if unsent_devices:
                    read_index = self._advance_read_index(read_index, result, unsent_devices)
        return changed_count

    def _advance_read_index(
        self, read_index: int, result: WriteResult, unsent_devices: dict[str, Device]
    ) -> int:
        """Spare later batches a scan of the earlier ones. A replica must still see others' writes."""
        pages = self.iterate_entry_pages(read_index + 1, result.head_index - 1)
        entries = list(map(decode_entry, chain.from_iterable(pages)))
        check_concurrent_enrolments(entries, unsent_devices)
        return next(
            (e.index - 1 for e in entries if isinstance(e.body, Enrolment | Rollout)), result.head_index
        )

    def _check_enrolment(
        self, batches: list[list[Device]], write_id: api.WriteId, switches: tuple[bool, bool]
    ) -> None:
        min_release = MIN_RELEASES[api.CheckEnrolment]
        if any(is_release_before(r.release, min_release) for r in self.get_status().replicas):
            return
        devices_by_kind = {is_simulated_name(device.name): device for device in chain.from_iterable(batches)}
        mixed_batches = [list(devices_by_kind.values())] if len(devices_by_kind) > 1 else []
        for batch in batches[1:] + mixed_batches:
            self.send_request(api.CheckEnrolment(write_id, batch, *switches), WriteResult)

    def revoke_devices(self, names: Iterable[str], reason: str = "") -> int:
        """Revoke devices permanently, with their pending submissions. Return how many are newly revoked."""
        revoked_count = 0
        with self._open_receipt_writer() as save_receipt:
            for batch in _split_into_requests(names):
                request = api.RevokeDevices(self._create_write_id(), batch, reason)
                result = self.send_request(request, WriteResult)
                save_receipt(_create_receipt(result, revoked_names=batch, reason=reason))
                revoked_count += result.device_count
        return revoked_count

    def set_quarantine(
        self, names: Iterable[str], is_release: bool, reason: str = "", *, read_index: int | None = None
    ) -> None:
        """Keep the devices' submissions out of every later version, or with `is_release` admit them again."""
        read_index = read_index or self.get_read_index()
        with self._open_receipt_writer() as save_receipt:
            for batch in _split_into_requests(names):
                request = api.SetQuarantine(self._create_write_id(read_index), batch, is_release, reason)
                result = self.send_request(request, WriteResult)
                save_receipt(
                    _create_receipt(result, reason=reason, quarantine_names=batch, is_release=is_release)
                )

    def pause_training(self, reason: str) -> WriteResult:
        if not reason.strip():
            raise InputError(f"reason={reason!r} is empty")
        return self.send_request(api.SetPause(self._create_write_id(), reason), WriteResult)

    def resume_training(self) -> WriteResult:
        return self.send_request(api.SetPause(self._create_write_id(), ""), WriteResult)

    def roll_back_policy(self, source_version: int, reason: str = "") -> WriteResult:
        """Commit the weights of `source_version` as a new version. All earlier gradients become stale."""
        request = api.RollBackPolicy(self._create_write_id(), source_version, reason)
        with self._open_receipt_writer() as save_receipt:
            result = self.send_request(request, WriteResult)
            save_receipt(_create_receipt(result, rollback_source_version=source_version))
        return result

    def configure_training(self, settings: Mapping[str, Any]) -> WriteResult:
        """Change fields of `CoordinatorConfig`."""
        return self.send_request(api.ConfigureTraining(self._create_write_id(), dict(settings)), WriteResult)
