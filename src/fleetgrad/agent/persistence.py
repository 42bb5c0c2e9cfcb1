"""What an agent keeps across restarts, in documents that spare its flash memory.

session            counter, cookie, byte meter, lease ID, last head and outbox: before every transmission,
                   except for the few polls that it counts in advance
session-overlay    the session's counter and meter, while a full disk refuses it: see session_overlay.py
policy             the policies and a partial download, as differences from a checkpoint: at every version
checkpoint-0, -1   a whole policy: when those differences have grown, alternately so that a crash keeps one
stable             the promoted version, its policy, and the base of its download: when one of them changes
stable-download    the parts of that download
certificate        the newest server key, see key_follower.py. Every other document names the key as its owner
lease              marks a revoked device. The lease itself is never on disk: see saved_lease.py

A failed write is logged and repeated later. It never keeps the agent from receiving a stop.
"""

import contextlib
import math
from base64 import b64decode, b64encode
from collections.abc import Callable
from dataclasses import astuple, replace

from fleetgrad.agent.acting_policy import StableState
from fleetgrad.agent.addresses import shorten_unconfirmed_list
from fleetgrad.agent.channel import Channel
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.lease import Lease
from fleetgrad.agent.loggers import get_logger
from fleetgrad.agent.meter_copy import MeterCopy
from fleetgrad.agent.outbox import Outbox
from fleetgrad.agent.policy_sync import Download, Policy, PolicySync
from fleetgrad.agent.saved_lease import SavedLease
from fleetgrad.agent.session_overlay import SessionOverlay
from fleetgrad.agent.stable_sync import StableSync
from fleetgrad.agent.store import Document, PreallocatingStore, StateStore
from fleetgrad.agent.unsaved_allowance import UnsavedAllowance
from fleetgrad.agent.update_chain import UpdateChain
from fleetgrad.policy.update_codec import decode_update, encode_update
from fleetgrad.protocol.messages import MAX_PARTS_PER_REQUEST, DeviceSettings, Schedule

_MAX_BLOCKS_SINCE_CHECKPOINT = 12
_WRITE_RETRY_SECONDS = 5.0
_MAX_MARGIN_SECONDS = 30.0
"""By how much the wall clock may exceed the time of the rounds, which close slightly late."""

logger = get_logger(__name__)


def read_server_public_key(store: StateStore) -> bytes:
    """Return the key of the cluster from which the agent saved a policy, or b"" if it saved none."""
    document = store.read("policy")
    return bytes.fromhex(document["owner"][1]) if document else b""


class Persistence:
    def __init__(
        self,
        store: StateStore,
        boot_store: StateStore | None,
        identity: Identity,
        channel: Channel,
        outbox: Outbox,
        sync: PolicySync,
        stable: StableSync,
        chain: UpdateChain,
        lease: Lease,
        allowance: UnsavedAllowance,
        get_unix_time: Callable[[], float],
    ) -> None:
        self._store = store
        self._boot_store = boot_store
        self._saved_lease = None if boot_store is None else SavedLease(boot_store)
        self._channel = channel
        self._meter_copy = MeterCopy(store, channel.meter, allowance.byte_budget)
        self._overlay = SessionOverlay(store) if isinstance(store, PreallocatingStore) else None
        self._outbox = outbox
        self._sync = sync
        self._stable = stable
        self._saved_stable_progress = self._get_stable_progress()
        self._saved_parts_progress: object = None
        self._download_save_count = 0
        self._chain = chain
        self._lease = lease
        self._allowance = allowance
        self._get_unix_time = get_unix_time
        self._owner = [identity.name, identity.server_public_key.hex(), identity.spec.fingerprint.hex()]
        """Submissions and versions mean nothing after provisioning for another name, cluster or policy."""
        self._has_root = identity.root is not None
        self._checkpoint, self._checkpoint_index = sync.initial, 0
        self._saved_progress: tuple[object, ...] = ()
        self._failed_names: set[str] = set()
        self._is_revocation_saved = False
        self._session_lease_id: str | None = None
        self._last_reply: Document | None = None
        """Its position in the rounds, and the `unix_time` of its arrival."""
        self._last_reply_time = -math.inf
        """On the clock of `aged_meter`, which includes the unconfirmed downtime."""
        self.retry_time = math.inf
        """When to call `save_lease` again, because a store refused to record a stop."""

    @property
    def may_restart_undo_stop(self) -> bool:
        return self._saved_lease is not None and self._saved_lease.is_deletion_pending

    def restore_state(self, now: float) -> None:
        if session := self._store.read("session"):
            session = self._overlay.apply_to_session(session) if self._overlay else session
            unix_time = session.get("lease", session).get("unix_time", math.inf)  # nested up to 0.7.0
            elapsed_seconds = max(self._get_unix_time() - unix_time, 0)
            last_reply = session.get("last_reply") if session["owner"] == self._owner else None
            downtime_seconds = self._restore_last_reply(last_reply, elapsed_seconds, now)
            self._channel.restore(session["channel"], now, downtime_seconds)
            if session["owner"] == self._owner:
                self._outbox.restore(session["outbox"])
                self._channel.set_address_list(bytes.fromhex(session.get("address_list", "")))
                if "head" in session:
                    self._chain.restore(session["head"], now - elapsed_seconds)
            elif self._has_earlier_key(session):
                address_list = bytes.fromhex(session.get("address_list", ""))
                self._channel.set_address_list(shorten_unconfirmed_list(address_list))
        document = self._store.read("policy")
        # A state directory with none of these documents is that of a new device.
        if not session and ((disk_copy := self._meter_copy.read_channel()) or document):
            boot_copy = self._boot_store and self._boot_store.read("channel")
            if channel_copy := boot_copy or disk_copy:
                self._channel.restore(channel_copy, now)
        if document and document["owner"] == self._owner:
            self._restore_policies(document)
            self._uninstall_outdated_policy()
        elif (
            document and self._has_earlier_key(document) and (base := self._restore_verified_policy(document))
        ):
            self._sync.keep_base(base)
        self._restore_stable_policy()
        self._restore_revocation()
        if self._saved_lease and session and session["owner"] == self._owner and not self._lease.is_revoked:
            self._lease.expiry_time = self._saved_lease.resume_lease(
                session.get("lease_id"), self._sync.min_valid_version, self._stable.state.stable_version
            )
            if self._saved_lease.continued_version == self._stable.state.held_version:
                self._stable.state = self._stable.state._replace(continues_on_held=True)

    def _uninstall_outdated_policy(self) -> None:
        """If the disk refused a later version in this boot, the saved one is only the base of an update."""
        unsaved, sync = self._boot_store and self._boot_store.read("unsaved-version"), self._sync
        if (
            unsaved
            and unsaved["owner"] == self._owner
            and (sync.installed or sync.initial).version < unsaved["version"]
        ):
            sync.installed = sync.download = None

    def _has_earlier_key(self, document: Document) -> bool:
        """Return whether this device saved `document` under another server key. Its owner must differ."""
        return self._has_root and bool(document["owner"][::2] == self._owner[::2])

    def _get_stable_progress(self) -> tuple[object, ...]:
        """A confirmation needs a write only after a rollback."""
        state, download, min_valid_version = (
            self._stable.state,
            self._stable.download,
            self._sync.min_valid_version,
        )
        is_confirmed = state.stable_version and state.confirmed_version >= min_valid_version
        base_digest = download and download.base.coefficients.digest
        return state.stable_version, state.held_version, min_valid_version if is_confirmed else 0, base_digest

    def _get_download_progress(self, download: Download) -> int:
        """A process saves its first parts singly, so that sessions of any length complete a download."""
        is_early = self._download_save_count < MAX_PARTS_PER_REQUEST
        return download.parts.count(None) // (1 if is_early else MAX_PARTS_PER_REQUEST)

    def _restore_stable_policy(self) -> None:
        stable, initial, document = self._stable, self._sync.initial, self._store.read("stable")
        if not document or not (document["owner"] == self._owner or self._has_earlier_key(document)):
            return
        held, earlier_base = (
            self._decode_policy(document[name], initial) if document.get(name) else None
            for name in ("held", "earlier_base")
        )
        if document["owner"] != self._owner:
            stable.earlier_base = held or earlier_base
            return
        stable.state = StableState(document["version"], document["confirmed_version"], held)
        stable.earlier_base = earlier_base
        if document.get("download_base") and (parts := self._store.read("stable-download")):
            base = self._decode_policy(document["download_base"], held or initial)
            if (parts["owner"], parts["base_digest"]) == (self._owner, base.coefficients.digest.hex()):
                stable.resume_download(_decode_download(parts, base), parts["has_untried_base"])
        self._saved_stable_progress = self._get_stable_progress()

    def _save_stable_policy(self) -> None:
        stable, initial, progress = self._stable, self._sync.initial, self._get_stable_progress()
        if progress == self._saved_stable_progress:
            return
        held, download = stable.state.held, stable.download
        document = {
            "owner": self._owner,
            "version": stable.state.stable_version,
            "confirmed_version": stable.state.confirmed_version,
            "held": held and _encode_policy(held, initial),
            "earlier_base": stable.earlier_base and _encode_policy(stable.earlier_base, initial),
            "download_base": download and _encode_policy(download.base, held or initial),
        }
        if self._write_document("stable", document):
            self._saved_stable_progress = progress

    def _save_stable_download(self) -> None:
        download, has_untried_base = self._stable.download, self._stable.has_untried_base
        progress = download and (
            download.base.version,
            download.target_version,
            has_untried_base,
            self._get_download_progress(download),
        )
        if progress == self._saved_parts_progress:
            return
        document = download and _encode_download(download) | {
            "owner": self._owner,
            "base_digest": download.base.coefficients.digest.hex(),
            "has_untried_base": has_untried_base,
        }
        if self._write_document("stable-download", document or {}):
            self._saved_parts_progress = progress
            self._download_save_count += download is not None

    def _restore_revocation(self) -> None:
        revocation, marker = self._create_revocation_marker(), self._store.read("lease")
        self._is_revocation_saved = marker == revocation
        self._lease.is_revoked = self._is_revocation_saved or (
            self._boot_store is not None and self._boot_store.read("revocation") == revocation
        )
        if marker and not marker["is_revoked"]:  # a lease of release 0.6.0 or 0.7.0
            self._write_document("lease", {})

    def _create_revocation_marker(self) -> Document:
        return {"owner": self._owner, "is_revoked": True}

    def _restore_last_reply(self, document: Document | None, elapsed_seconds: float, now: float) -> float:
        """Return the downtime: `elapsed_seconds`, less any part that only corrects an earlier clock."""
        if document:
            if (reply_age := self._get_unix_time() - document["unix_time"]) >= 0:
                elapsed_seconds = min(elapsed_seconds, max(reply_age - document["age"], 0))
            self._last_reply, self._last_reply_time = document, now - elapsed_seconds - document["age"]
        return elapsed_seconds

    def record_schedule(self, schedule: Schedule, round_trip_seconds: float, now: float) -> None:
        """Age the byte meter by the downtime, unless it and the uptime exceed the time of the rounds."""
        previous, reply_age, meter = self._last_reply, now - self._last_reply_time, self._channel.meter
        self._last_reply = {
            "round_index": schedule.round_index,
            "round_milliseconds": schedule.round_milliseconds,
            "remaining_milliseconds": schedule.remaining_milliseconds,
            "unix_time": self._get_unix_time(),
        }
        self._last_reply_time = now
        if meter.aged_meter is None:
            return
        is_confirmed = False
        if previous:
            margin_seconds = round_trip_seconds + min(schedule.round_milliseconds / 1000, _MAX_MARGIN_SECONDS)
            is_confirmed = reply_age <= _measure_elapsed_seconds(previous, schedule) + margin_seconds
        meter.resolve_downtime(is_confirmed)
        self.save_session(now)

    def delete_lease(self) -> None:
        if self._saved_lease is not None:
            self._saved_lease.delete_lease()

    def save_lease(self, now: float) -> None:
        """Save a renewal or a revocation."""
        if self._saved_lease is not None:
            self._saved_lease.save_lease(
                self._lease.expiry_time, self._sync.min_valid_version, self._stable.state
            )
            if now < self._lease.expiry_time and self._session_lease_id != self._saved_lease.lease_id:
                self.save_session(now)
        if self._lease.is_revoked and not self._is_revocation_saved:
            self._is_revocation_saved = self._write_revocation()
        needs_retry = self.may_restart_undo_stop or self._lease.is_revoked != self._is_revocation_saved
        self.retry_time = now + _WRITE_RETRY_SECONDS if needs_retry else math.inf

    def _write_revocation(self) -> bool:
        marker = self._create_revocation_marker()
        if self._write_document("lease", marker):
            return True
        if self._boot_store is not None:
            with contextlib.suppress(OSError):  # the failure above is logged, and both writes are repeated
                self._boot_store.write("revocation", marker)
        # A revoked device does not need its policy's disk space.
        return self._write_document("policy", {}) and self._write_document("lease", marker)

    def _write_document(self, name: str, document: Document) -> bool:
        try:
            self._store.write(name, document)
        except OSError as error:
            if name not in self._failed_names:
                logger.error("cannot save name=%r, which stays in memory: %s", name, error)
            self._failed_names.add(name)
            return False
        self._failed_names.discard(name)
        return True

    def save_session(self, now: float) -> None:
        self._session_lease_id = self._saved_lease.lease_id if self._saved_lease else None
        document: Document = {
            "owner": self._owner,
            "channel": self._channel.to_document(now),
            "outbox": self._outbox.to_document(),
            "head": self._chain.to_document(now),
            "last_reply": self._last_reply and self._last_reply | {"age": now - self._last_reply_time},
            "unix_time": self._get_unix_time(),
            "lease_id": self._session_lease_id,
        }
        if address_list := self._channel.addresses.address_list:
            document["address_list"] = address_list.hex()
        if self._overlay:
            document["save_id"] = self._overlay.create_save_id()
        is_saved = self._write_document("session", document)
        if self._overlay and is_saved:
            self._overlay.reserve_space()
        elif self._overlay:
            is_saved = self._overlay.save_refused_session(document)
        if is_saved:
            self._meter_copy.save_channel(document["channel"], now)
        if is_saved and self._boot_store is not None:
            with contextlib.suppress(OSError):  # it only replaces a session that is lost within this boot
                self._boot_store.write("channel", document["channel"])
        self._allowance.record_save(is_saved, now)

    def save_policies(self) -> None:
        """Save a changed version, and a download at least after every `MAX_PARTS_PER_REQUEST` parts."""
        self._save_stable_policy()
        self._save_stable_download()
        sync, download = self._sync, self._sync.download
        progress = (
            sync.highest_version_seen,
            sync.min_valid_version,
            sync.settings,
            sync.installed and sync.installed.settings,
            sync.verified.version,
            sync.installed.version if sync.installed else -1,
            self._get_download_progress(download) if download else -1,
        )
        if progress == self._saved_progress:
            return
        self._saved_progress = progress if self._write_policies() else ()
        self._download_save_count += download is not None
        if not self._saved_progress and sync.installed and self._boot_store is not None:
            with contextlib.suppress(OSError):  # the next reply repeats it
                self._boot_store.write(
                    "unsaved-version", {"owner": self._owner, "version": sync.installed.version}
                )

    def _write_policies(self) -> bool:
        sync, download = self._sync, self._sync.download
        download = None if download and download.is_predicted else download
        checkpoint, index = self._checkpoint, self._checkpoint_index
        changed_blocks = sync.verified.coefficients.compute_deltas_from(checkpoint.coefficients)
        if len(changed_blocks) > _MAX_BLOCKS_SINCE_CHECKPOINT:
            checkpoint, index = sync.verified, 1 - index
            if not self._write_document(f"checkpoint-{index}", _encode_policy(checkpoint, sync.initial)):
                return False
        document = {
            "owner": self._owner,
            "highest_version_seen": sync.highest_version_seen,
            "min_valid_version": sync.min_valid_version,
            "may_act": False,  # after a downgrade, release 0.5.0 would take its absence for permission
            "settings": sync.settings and astuple(sync.settings),
            "block_bytes": sync.block_bytes,
            "checkpoint_index": index,
            "checkpoint_digest": checkpoint.coefficients.digest.hex(),
            "verified": _encode_policy(sync.verified, checkpoint),
            "installed": sync.installed and _encode_policy(sync.installed, sync.verified),
            "download": download
            and _encode_download(download) | {"base": _encode_policy(download.base, sync.verified)},
        }
        if not self._write_document("policy", document):
            return False
        self._checkpoint, self._checkpoint_index = checkpoint, index
        return True

    def _restore_verified_policy(self, document: Document) -> Policy | None:
        checkpoint, index = self._sync.initial, document["checkpoint_index"]
        if checkpoint.coefficients.digest.hex() != document["checkpoint_digest"]:
            if stored := self._store.read(f"checkpoint-{index}"):
                checkpoint = self._decode_policy(stored, self._sync.initial)
            if checkpoint.coefficients.digest.hex() != document["checkpoint_digest"]:
                return None
        self._checkpoint, self._checkpoint_index = checkpoint, index
        return self._decode_policy(document["verified"], checkpoint)

    def _restore_policies(self, document: Document) -> None:
        sync = self._sync
        sync.highest_version_seen = document["highest_version_seen"]
        sync.min_valid_version = document.get("min_valid_version", 0)  # release 0.1.0 did not write it
        sync.settings, sync.block_bytes = _decode_settings(document), document.get("block_bytes", 0.0)
        if (verified := self._restore_verified_policy(document)) is None:
            return
        sync.verified = verified
        if document["installed"]:
            installed = self._decode_policy(document["installed"], sync.verified)
            sync.installed = replace(
                installed,
                min_valid_version=sync.min_valid_version,
                server_public_key=sync.server_public_key,
                observation_scaling=sync.observation_scaling,
            )
        if download := document["download"]:
            sync.download = _decode_download(download, self._decode_policy(download["base"], sync.verified))

    def _decode_policy(self, document: Document, reference: Policy) -> Policy:
        spec = self._sync.spec
        deltas = decode_update(b64decode(document["update"]), spec.block_size, spec.block_count)
        return Policy(
            document["version"],
            reference.coefficients.add_deltas(deltas),
            settings=_decode_settings(document),
        )


def _measure_elapsed_seconds(previous: Document, schedule: Schedule) -> float:
    """Return the time that the rounds prove since the reply `previous`. Up to 0.8.0 it had only its index."""
    round_milliseconds = min(schedule.round_milliseconds, previous.get("round_milliseconds", math.inf))
    milliseconds = (schedule.round_index - previous["round_index"]) * round_milliseconds
    milliseconds += previous.get("remaining_milliseconds", 0) - schedule.remaining_milliseconds
    return float(milliseconds) / 1000


def _decode_settings(document: Document) -> DeviceSettings | None:
    values = document.get("settings")  # releases before 0.5.0 did not write them
    return DeviceSettings(values[0], tuple(values[1])) if values else None


def _encode_policy(policy: Policy, reference: Policy) -> Document:
    update = encode_update(policy.coefficients.compute_deltas_from(reference.coefficients))
    return {
        "version": policy.version,
        "update": b64encode(update).decode(),
        "settings": policy.settings and astuple(policy.settings),
    }


def _decode_download(document: Document, base: Policy) -> Download:
    parts = [part and b64decode(part) for part in document["parts"]]
    return Download(base, document["target_version"], bytes.fromhex(document["policy_digest"]), parts, None)


def _encode_download(download: Download) -> Document:
    return {
        "target_version": download.target_version,
        "policy_digest": download.policy_digest.hex(),
        "parts": [part and b64encode(part).decode() for part in download.parts],
    }
