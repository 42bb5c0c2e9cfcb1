"""The administrator's synchronous client. It fails over between replicas."""

import contextlib
import copy
import datetime
import logging
import math
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial, wraps
from itertools import compress
from pathlib import Path
from typing import Any, Concatenate, NamedTuple, ParamSpec, TypeVar, cast

import numpy as np

from fleetgrad.agent.identity import ReplicaAddress
from fleetgrad.config.migration import migrate_job
from fleetgrad.config.replica import (
    AdministratorConfig,
    ClusterLayout,
    Membership,
    ReplicaEndpoints,
    load_administrator_config,
    load_replica_config,
)
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator import job as jobs
from fleetgrad.coordinator.entries import (
    COMMAND_ID_SIZE,
    Device,
    Entry,
    RepositoryLink,
    Rollout,
    create_commit_id,
    decode_entry,
)
from fleetgrad.errors import InputError, UnconfirmedChangeError
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import decode_update
from fleetgrad.server.admin import api, documents
from fleetgrad.server.admin.api import AccessDeniedError, UnavailableError
from fleetgrad.server.admin.changes.barriers import Subject, create_barrier_data
from fleetgrad.server.admin.changes.release_record import check_releases
from fleetgrad.server.admin.client.device_spool import DeviceSpool
from fleetgrad.server.admin.client.enrolment import (
    SendRequest,
    check_enrolment,
    commit_enrolment,
    split_into_requests,
)
from fleetgrad.server.admin.client.job_upload import upload_job
from fleetgrad.server.admin.client.label_shares import set_label_share
from fleetgrad.server.admin.client.pipeline import map_concurrently
from fleetgrad.server.admin.client.selection import (
    LabelRevocation,
    create_index_page,
    iterate_complete_pages,
    revoke_pages,
)
from fleetgrad.server.admin.client.transport import AdminTransport, UnknownRequestError
from fleetgrad.server.admin.documents import DeviceRecord, WriteResult
from fleetgrad.storage.entry_store import GENESIS_INDEX

__all__ = ["AccessDeniedError", "AdminClient", "ClusterJob", "CommittedPolicy", "UnavailableError"]

_DOWNLOAD_TIMEOUT_SECONDS = 120.0
_FIRST_STOP_PAGE_SIZE = 1000
"""A small first page lets a mass revocation begin early."""
_LOOKUP_DEPTH = 2
"""A replica has four threads for lookups, and a stop needs one."""
_OPTIONAL_LINK = cast(type[RepositoryLink | None], RepositoryLink | None)

Parameters = ParamSpec("Parameters")
Document = TypeVar("Document")

logger = logging.getLogger(__name__)


class ClusterJob(NamedTuple):
    config: JobConfig
    spec: PolicySpec


class CommittedPolicy(NamedTuple):
    version: int
    coefficients: Coefficients


def _confirm_write(
    write: Callable[Concatenate["AdminClient", Parameters], Document],
) -> Callable[Concatenate["AdminClient", Parameters], Document]:
    @wraps(write)
    def write_and_confirm(
        client: "AdminClient", /, *arguments: Parameters.args, **options: Parameters.kwargs
    ) -> Document:
        result = write(client.start_command(), *arguments, **options)
        if client.confirms_writes:
            client.confirm_log()
        return result

    return write_and_confirm


class AdminClient:
    """Every read reflects all earlier commits, and every write takes effect at most once.

    Methods raise `InputError` for an invalid request, its subclass `AccessDeniedError` for a forbidden one,
    and `UnavailableError` if no replica serves it within `timeout_seconds`. An instance holds no connection,
    and may be shared between threads.

    A write fails instead of undoing an entry after its `read_index`, which is the result of `get_read_index`
    from before the reads on which it depends. The default is the head at the time of the call.
    """

    def __init__(
        self,
        directory: Path | str,
        timeout_seconds: float = 30.0,
        replica_name: str | None = None,
        *,
        confirms_writes: bool = True,
    ) -> None:
        """`directory` is the cluster directory, its `administrator` directory, or `administrator.toml`.

        With `replica_name`, the client uses only that replica. With `confirms_writes`, each write ends with
        `confirm_log`, which raises `UnconfirmedChangeError` after the whole write has taken effect.
        """
        self.confirms_writes = confirms_writes
        config = load_administrator_config(Path(directory))
        self.credentials_path = config.credentials_path
        self.replicas = [replica for replica in config.replicas if replica_name in (None, replica.name)]
        if not self.replicas:
            raise InputError(f"replica_name={replica_name!r} is not a replica of {directory}")
        transport = AdminTransport(config, self.replicas, timeout_seconds)
        self._timeout_seconds = timeout_seconds
        self.send_request = transport.send_request
        self.iterate_archive_file = transport.iterate_archive_file
        self._command_id = b""

    def start_command(self) -> "AdminClient":
        """Return a client whose writes all count as one command in `rollout show --wait`."""
        client = copy.copy(self)
        client._command_id = self._command_id or os.urandom(COMMAND_ID_SIZE)
        return client

    def send_as_replica(self, request: api.Request, schema: type[Document]) -> Document:
        """Use a replica's certificate if this client belongs to a cluster directory that has one.

        That directory's holder has the replicas' secrets already. Any other client uses its own certificate.
        """
        layout = ClusterLayout(self.credentials_path.parent.parent)
        if self.credentials_path.parent == layout.administrator_config_path.parent:
            for replica in self.replicas:
                if (path := layout.get_replica_config_path(replica.name)).exists():
                    credentials_path = load_replica_config(path).credentials_path
                    config = AdministratorConfig(tuple(self.replicas), str(credentials_path))
                    transport = AdminTransport(config, self.replicas, self._timeout_seconds)
                    return transport.send_request(request, schema)
        return self.send_request(request, schema)

    def _iterate_senders(self) -> Iterator[SendRequest]:
        """Yield one for each replica, which it tries first."""
        yield self.send_request
        config = AdministratorConfig(tuple(self.replicas), str(self.credentials_path))
        for index in range(1, len(self.replicas)):
            replicas = self.replicas[index:] + self.replicas[:index]
            yield AdminTransport(config, replicas, self._timeout_seconds).send_request

    def list_operators(self) -> list[documents.OperatorRecord]:
        return self.send_request(api.ListOperators(), list[documents.OperatorRecord])

    @_confirm_write
    def revoke_operator(self, name: str, reason: str = "") -> WriteResult:
        return self.send_request(api.RevokeOperator(self._create_stop_id(), name, reason), WriteResult)

    def fetch_replicas(self) -> list[ReplicaEndpoints]:
        """Return the current members. This client's file may be older, but has the address after a move."""
        try:
            membership = self.send_request(api.GetMembership(), Membership)
        except UnknownRequestError:  # release 0.7.0 cannot change its members
            return self.replicas
        known_replicas = {replica.name: replica for replica in self.replicas}
        return [known_replicas.get(address.name, address) for address in membership.list_addresses()]

    def follow_membership(self) -> None:
        """Send all later requests to the current members."""
        if (replicas := self.fetch_replicas()) != self.replicas:
            config = AdministratorConfig(tuple(replicas), str(self.credentials_path))
            transport = AdminTransport(config, replicas, self._timeout_seconds)
            self.replicas, self.send_request = replicas, transport.send_request

    def list_agent_addresses(self, replicas: Iterable[ReplicaEndpoints] = ()) -> tuple[ReplicaAddress, ...]:
        """Return the addresses of `replicas`, by default this client's, as an `Identity` holds them."""
        return tuple(
            ReplicaAddress(r.host, r.agent_udp_port, r.agent_http_port) for r in replicas or self.replicas
        )

    def get_read_index(self) -> int:
        """Return the head as of the time of the call, also if no replica answered until later.

        Only clocks can show that an entry was committed during such a delay, to a resolution of 1 s.
        """
        start_unix_time, index = time.time(), self.get_head_index()
        end_unix_time = int(time.time())
        if start_unix_time <= end_unix_time:
            for entry in self.list_admin_entries(api.MAX_LOOKUP_ENTRY_COUNT, index):
                if (
                    start_unix_time
                    <= datetime.datetime.fromisoformat(entry.time).timestamp()
                    <= end_unix_time
                ):
                    index = entry.index - 1
        return index

    def create_write_id(self, after_index: int | None = None) -> api.WriteId:
        return api.WriteId(create_commit_id(self._command_id), after_index or self.get_read_index())

    def commit_barrier(self, subject: Subject, read_index: int) -> None:
        """Confirm `subject` as it was at `read_index`, so that an earlier, delayed write to it is refused."""
        request = api.AddJobPart(self.create_write_id(read_index), create_barrier_data(subject))
        self.send_request(request, WriteResult)

    def _create_stop_id(self) -> api.WriteId:
        """No concurrent entry refuses a stop, so it needs no `get_read_index`."""
        return self.create_write_id(self.get_head_index())

    def read_entry(self, index: int) -> Entry:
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

    def confirm_log(self, closes_previous: bool = False) -> None:
        """Return once the repository holds every entry that was committed before the call.

        The wait continues for as long as the upload of a backlog makes progress.
        """
        lag_entries = math.inf
        while True:
            try:
                failure = self.send_request(api.ConfirmLog(closes_previous), documents.Confirmation).failure
            except UnavailableError as error:
                raise UnconfirmedChangeError(str(error)) from error
            except AccessDeniedError as error:
                raise UnconfirmedChangeError(str(error)) from error
            except InputError as error:
                raise UnconfirmedChangeError(f"upgrade every replica to release 0.8.0 ({error})") from error
            if failure is None:
                return
            if failure.state == "fenced":
                raise InputError(
                    f"the change is not confirmed, because this cluster is fenced: {failure.detail}. It may "
                    "be committed here, but a fenced cluster grants no lease and uploads nothing; repeat the "
                    "command on the cluster that has the repository"
                )
            if failure.state != "available" or failure.lag_entries >= lag_entries:
                raise UnconfirmedChangeError(failure.detail or f"the upload to {failure.url} timed out")
            lag_entries = failure.lag_entries

    def get_repository(self) -> RepositoryLink | None:
        return self.send_request(api.GetRepository(), _OPTIONAL_LINK)

    def create_repository(
        self,
        url: str,
        current: RepositoryLink | None,
        recovery_public_key: bytes | None,
        abandons_current: bool = False,
    ) -> WriteResult:
        """Replace `current`, a result of `get_repository`. `confirm_log` waits for the upload."""
        if current and not abandons_current:  # a replica with an earlier release may serve the write
            check_releases({replica.name: replica.release for replica in self.get_status().replicas})
        parent_id = current.repository_id if current else ""
        is_new_key = recovery_public_key not in (None, current and current.recovery_public_key)
        return (self.send_as_replica if is_new_key else self.send_request)(
            api.CreateRepository(
                self.create_write_id(), parent_id, url, recovery_public_key, abandons_current
            ),
            WriteResult,
        )

    def get_job(self) -> ClusterJob:
        """Return the job, with its current coordinator settings, and its policy specification."""
        table, spec = self.send_request(api.GetJob(), tuple[dict[str, Any], PolicySpec])
        return ClusterJob(migrate_job(table), spec)  # during a rolling upgrade, an earlier release can answer

    def read_job(self, job_index: int | None = None) -> jobs.Job:
        """Return the job at `ClusterStatus.job_index`, by default the current one, with its inputs."""
        return jobs.read_job_entry(
            self.read_entry, self.get_status().job_index if job_index is None else job_index
        )

    def read_version_entry(self) -> Entry:
        """Return the entry that committed the latest version."""
        return self.read_entry(self.get_version().entry_index)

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

    @_confirm_write
    def update_job(self, job: jobs.Job, parent_job_index: int, reason: str = "") -> WriteResult:
        """Replace the job at `parent_job_index` with the result of `capture_job_update`."""
        status = self.get_status()  # a replica with an earlier release may serve the writes
        check_releases({replica.name: replica.release for replica in status.replicas})
        commit_write = partial(self.send_request, schema=WriteResult)
        return upload_job(commit_write, job, status.head_index, parent_job_index, reason)

    def get_rollout(self) -> Rollout:
        return self.send_request(api.GetRollout(), Rollout)

    @_confirm_write
    def set_rollout(
        self,
        fraction: float,
        labels: Mapping[str, str] = {},
        keeps_label_shares: bool = False,
        reason: str = "",
        *,
        ramp_seconds: float = 0.0,
        read_index: int | None = None,
    ) -> WriteResult:
        """Set the share of the devices with all of `labels` that acts, at once or over `ramp_seconds`.

        Each spelling of `labels` that a device has gets an entry. The result is that of the last one.
        """
        share = fraction, dict(labels), keeps_label_shares, reason, ramp_seconds
        return set_label_share(self, *share, logger.warning, read_index, requires_device=False)[-1]

    def read_rollout_entries(self) -> list[Entry]:
        """Return the genesis entry and each change of devices, shares or stable weights, oldest first."""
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

    def _read_entry_page(self, request: api.ReadEntries) -> list[bytes]:
        """A pruned partition's download continues after a read's timeout, and a repetition waits for it."""
        deadline = time.monotonic() + _DOWNLOAD_TIMEOUT_SECONDS
        while True:
            try:
                return self.send_request(request, list[bytes])
            except UnavailableError as error:
                if api.READ_TIMEOUT_MESSAGE not in str(error) or time.monotonic() > deadline:
                    raise

    def iterate_entry_pages(
        self, first_index: int = 1, last_index: int | None = None
    ) -> Iterator[list[bytes]]:
        """Yield the encoded entries up to `last_index`, by default the head at the time of the call."""
        last_index = self.get_head_index() if last_index is None else last_index
        while first_index <= last_index:
            request = api.ReadEntries(first_index, min(last_index - first_index + 1, api.MAX_PAGE_SIZE))
            if not (page := self._read_entry_page(request)):
                raise InputError(f"the log has no entry at index={first_index}")
            first_index += len(page)
            yield page

    def read_entries(self, first_index: int = 1) -> list[bytes]:
        """Return the encoded entries from `first_index` to the head. See `entries.decode_entry`."""
        return [entry for page in self.iterate_entry_pages(first_index) for entry in page]

    def list_versions(self, max_count: int, max_version: int | None = None) -> list[documents.VersionSummary]:
        """Return the newest versions up to `max_version`, newest first."""
        versions: list[documents.VersionSummary] = []
        while True:
            request = api.ListVersions(max_version, max_count - len(versions))
            versions += self.send_request(request, list[documents.VersionSummary])
            if len(versions) == max_count or not versions[-1].version:
                return versions
            max_version = versions[-1].version - 1

    def get_version(self, version: int | None = None) -> documents.VersionDetails:
        return self.send_request(api.GetVersion(version), documents.VersionDetails)

    def list_admin_entries(self, max_count: int, max_index: int | None = None) -> list[documents.AdminEntry]:
        """Return the newest entries up to `max_index` that are not rounds, newest first."""
        entries: list[documents.AdminEntry] = []
        while True:
            request = api.ListAdminEntries(max_index, max_count - len(entries))
            entries += (page := self.send_request(request, list[documents.AdminEntry]))
            if len(entries) == max_count or not page or page[-1].index == GENESIS_INDEX:
                return entries
            max_index = page[-1].index - 1

    def _send_optional_request(self, request: api.Request, schema: type[Document]) -> Document:
        """For a `request` with a fallback: `UnknownRequestError` does not wait for a stopped replica."""
        try:
            return self.send_request(request, schema, timeout_seconds=0)
        except UnknownRequestError:
            raise
        except UnavailableError:
            return self.send_request(request, schema)

    def find_devices(self, names: Iterable[str], includes_reports: bool = True) -> dict[str, DeviceRecord]:
        """Return those of `names` that are enrolled. Only their reports need the device table."""

        def find_batch(batch: list[str]) -> list[DeviceRecord]:
            if not includes_reports:
                with contextlib.suppress(UnknownRequestError):  # release 0.8.0 lacks it
                    return self._send_optional_request(api.LookUpDevices(batch), list[DeviceRecord])
            return self.send_request(api.FindDevices(batch), list[DeviceRecord])

        batches = list(split_into_requests(names))
        pages = map_concurrently(find_batch, batches, _LOOKUP_DEPTH if len(batches) > 1 else 1)
        return {record.name: record for page in pages for record in page}

    def _look_up_indexes(self, names: list[str]) -> documents.IndexLookup:
        try:
            return self._send_optional_request(api.LookUpIndexes(names), documents.IndexLookup)
        except UnknownRequestError:  # release 0.8.0 lacks it
            devices = self.find_devices(names)
        return documents.IndexLookup(
            [devices[name].agent_index if name in devices else 0 for name in names],
            sum(device.is_revoked for device in devices.values()),
        )

    def get_device(self, name: str) -> DeviceRecord:
        for record in self.find_devices([name]).values():
            return record
        raise InputError(f"name={name!r} is not enrolled")

    def _iterate_device_pages(self, request: api.SelectDevices) -> Iterator[documents.DevicePage]:
        while True:
            yield (page := self.send_request(request, documents.DevicePage))
            if page.next_agent_index is None:
                return
            request.after_agent_index = page.next_agent_index
            if page.devices:
                request.waits_for_peers = False

    def iterate_selection(self, labels: Mapping[str, str]) -> Iterator[list[DeviceRecord]]:
        """Yield the result of `iterate_devices` without reports, in batches of which the first is early."""
        request, selected_indexes = (
            api.SelectDevices(dict(labels), False, 0, _FIRST_STOP_PAGE_SIZE),
            set[int](),
        )
        fetch_page = partial(self.send_request, schema=documents.DevicePage)
        for page in iterate_complete_pages(fetch_page, request, api.MAX_PAGE_SIZE):
            yield [device for device in page.devices if device.agent_index not in selected_indexes]
            selected_indexes.update(device.agent_index for device in page.devices)

    def iterate_devices(
        self,
        labels: Mapping[str, str],
        revoked_only: bool = False,
        page_size: int = api.MAX_PAGE_SIZE,
        quarantined_only: bool = False,
    ) -> Iterator[DeviceRecord]:
        """Yield the devices that have all of `labels`, in any letter case, in order of enrolment."""
        request = api.SelectDevices(
            dict(labels),
            revoked_only,
            0,
            page_size,
            quarantined_only,
            includes_reports=True,
            waits_for_peers=True,
        )
        for page in self._iterate_device_pages(request):
            yield from page.devices

    def summarize_rollout(
        self, timeout_seconds: float | None = None, max_device_count: int | None = None
    ) -> documents.RolloutSummary:
        return self.send_request(
            api.SummarizeRollout(max_device_count), documents.RolloutSummary, timeout_seconds
        )

    def iterate_label_spellings(self, labels: Mapping[str, str]) -> Iterator[dict[str, str]]:
        """Yield each spelling of `labels` that a device has, at least once. See `config.labels`."""
        after_index: int | None = 0
        while after_index is not None:
            page = self.send_request(
                api.ListLabelSpellings(dict(labels), after_index), documents.SpellingPage
            )
            yield from page.spellings
            after_index = page.next_agent_index

    def iterate_rollout_devices(self, is_unstopped: bool = False) -> Iterator[DeviceRecord]:
        """Yield the devices in the rollout, or those that may act outside it, in order of enrolment."""
        request = api.ListRolloutDevices(is_unstopped, 0, api.MAX_PAGE_SIZE)
        while page := self.send_request(request, list[DeviceRecord]):
            yield from page
            request.after_agent_index = page[-1].agent_index

    def get_key_status(self) -> documents.KeyStatus:
        return self.send_request(api.GetKeyStatus(), documents.KeyStatus)

    def count_key_reach(self) -> documents.KeyReach:
        return self.send_request(api.CountKeyReach(), documents.KeyReach)

    def iterate_stranded_devices(self) -> Iterator[DeviceRecord]:
        """Yield the devices that are not known to trust the root key, in order of enrolment."""
        request = api.ListStrandedDevices(0, api.MAX_PAGE_SIZE)
        while page := self.send_request(request, list[DeviceRecord]):
            yield from page
            request.after_agent_index = page[-1].agent_index

    def change_keys(self, request_type: Callable[..., api.KeyRequest], *fields: object) -> WriteResult:
        """`fields` follow the request's `write_id`. See `deployment.key_replacement`."""
        send_request = self.send_as_replica if request_type is api.SetRootKey else self.send_request
        return send_request(request_type(self.create_write_id(), *fields), WriteResult)

    def list_outcomes(self, name: str, max_count: int) -> list[documents.OutcomeRecord]:
        """Return the device's decided submissions, highest sequence first."""
        return self.send_request(api.ListOutcomes(name, max_count), list[documents.OutcomeRecord])

    def list_suspects(self, max_count: int, hours: float = api.SUSPECT_HISTORY_HOURS) -> documents.Suspects:
        """Rank the devices by their last `hours` of fleet time, and list the faulty and the silent ones."""
        return self.send_request(api.ListSuspects(max_count, hours), documents.Suspects)

    @_confirm_write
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
        `api.EnrolDevices` describes the switches. `DeviceSpool` bounds the memory, and decides the order.
        """
        read_index = read_index or self.get_read_index()
        with contextlib.ExitStack() as resources:
            if not isinstance(spool := devices, DeviceSpool):
                spool = DeviceSpool(resources)
                spool.add_devices(devices)
            template = api.EnrolDevices(self.create_write_id(read_index), [], allows_mixed_fleet, reuses_keys)
            check_enrolment(self._iterate_senders(), spool, template)
            return commit_enrolment(self.send_request, self.iterate_entry_pages, spool, template)

    @_confirm_write
    def revoke_devices(self, names: Iterable[str], reason: str = "") -> int:
        """Revoke devices permanently, with their pending submissions. Return how many are newly revoked."""
        return self._commit_revocations(names, reason)

    def _commit_revocations(self, names: Iterable[str], reason: str) -> int:
        revoked_count = 0
        for batch in split_into_requests(names):
            request = api.RevokeDevices(self._create_stop_id(), batch, reason)
            revoked_count += self.send_request(request, WriteResult).device_count
        return revoked_count

    @_confirm_write
    def revoke_enrolled_devices(self, names: Iterable[str], reason: str = "") -> tuple[int, int]:
        """As `revoke_devices`, unless a name is not enrolled. Return (revoked_count, already_revoked_count).

        The devices are revoked in order of enrolment, so that an entry rewrites few pages of an archive.
        """
        names = list(dict.fromkeys(names))
        lookups = list(map_concurrently(self._look_up_indexes, split_into_requests(names), _LOOKUP_DEPTH))
        agent_indexes = np.array([index for lookup in lookups for index in lookup.agent_indexes], np.int64)
        if unknown_names := list(compress(names, agent_indexes == 0)):
            raise InputError(f"name={min(unknown_names)!r} is not enrolled; nothing was changed")
        order = agent_indexes.argsort()
        for page in np.split(order, range(_FIRST_STOP_PAGE_SIZE, len(order), api.MAX_PAGE_SIZE)):
            self._commit_revocations([names[index] for index in page.tolist()], reason)
        earlier_count = sum(lookup.revoked_count for lookup in lookups)
        return len(names) - earlier_count, earlier_count

    @_confirm_write
    def revoke_labelled_devices(self, labels: Mapping[str, str], reason: str = "") -> LabelRevocation:
        """As `revoke_devices`, for the devices that have all of `labels` in exactly that letter case."""
        last_index, name_by_index = 0, dict[int, str]()

        def fetch_page(request: api.SelectIndexes) -> documents.IndexPage:
            try:
                return self._send_optional_request(request, documents.IndexPage)
            except UnknownRequestError:  # release 0.8.0 lacks it, and `RevokeIndexes` too
                listing = api.ListDevices({}, False, request.after_agent_index, api.MAX_PAGE_SIZE)
            devices = {
                device.agent_index: device for device in self.send_request(listing, list[DeviceRecord])
            }
            page = create_index_page(list(devices.values()), request.labels)
            name_by_index.update((index, devices[index].name) for index in page.agent_indexes)
            return page

        def revoke_indexes(agent_indexes: list[int]) -> None:
            nonlocal last_index
            if all(index in name_by_index for index in agent_indexes):
                self._commit_revocations([name_by_index[index] for index in agent_indexes], reason)
                return
            write_id = self.create_write_id(last_index) if last_index else self._create_stop_id()
            request = api.RevokeIndexes(write_id, agent_indexes, reason, follows_page=bool(last_index))
            last_index = self.send_request(request, WriteResult).head_index

        request = api.SelectIndexes(dict(labels), False, 0, _FIRST_STOP_PAGE_SIZE)
        pages = iterate_complete_pages(fetch_page, request, api.MAX_REVOCATION_PAGE_SIZE)
        return revoke_pages(pages, revoke_indexes)

    @_confirm_write
    def set_quarantine(
        self, names: Iterable[str], is_release: bool, reason: str = "", *, read_index: int | None = None
    ) -> None:
        """Keep the devices' submissions out of every later version, or with `is_release` admit them again."""
        read_index = (read_index or self.get_read_index()) if is_release else None
        for batch in split_into_requests(names):
            write_id = self.create_write_id(read_index) if is_release else self._create_stop_id()
            request = api.SetQuarantine(write_id, batch, is_release, reason)
            self.send_request(request, WriteResult)

    @_confirm_write
    def pause_training(self, reason: str) -> WriteResult:
        if not reason.strip():
            raise InputError(f"reason={reason!r} is empty")
        return self.send_request(api.SetPause(self._create_stop_id(), reason), WriteResult)

    @_confirm_write
    def resume_training(self) -> WriteResult:
        return self.send_request(api.SetPause(self.create_write_id(), ""), WriteResult)

    @_confirm_write
    def roll_back_policy(self, source_version: int, reason: str = "") -> WriteResult:
        """Commit the weights of `source_version` as a new version. All earlier gradients become stale."""
        request = api.RollBackPolicy(self.create_write_id(), source_version, reason)
        return self.send_request(request, WriteResult)

    @_confirm_write
    def promote_policy(
        self, source_version: int | None, canary_fraction: float | None = None, reason: str = ""
    ) -> WriteResult:
        """Commit a new stable version. An argument of None keeps the stable weights or the share."""
        if canary_fraction is not None and not 0 <= canary_fraction <= 1:
            raise InputError(f"canary_fraction={canary_fraction} is not from 0 to 1; 5% is 0.05")
        request = api.PromotePolicy(self.create_write_id(), source_version, canary_fraction, reason)
        return self.send_request(request, WriteResult)

    @_confirm_write
    def configure_training(self, settings: Mapping[str, Any]) -> WriteResult:
        """Change fields of `CoordinatorConfig`."""
        return self.send_request(api.ConfigureTraining(self.create_write_id(), dict(settings)), WriteResult)
