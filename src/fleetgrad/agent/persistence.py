"""What an agent keeps across restarts, in documents that spare its flash memory.

session            counter, cookie, byte meter, lease time, last head and outbox: before every transmission
policy             the policies and a partial download, as differences from a checkpoint: at every version
checkpoint-0, -1   a whole policy: when those differences have grown, alternately so that a crash keeps one
lease              exists while the session's lease time is valid, so that a stop needs no free space

A failed write is logged and repeated later. It never keeps the agent from receiving a stop.
"""

import math
from base64 import b64decode, b64encode
from collections.abc import Callable
from dataclasses import astuple, replace

from fleetgrad.agent.channel import Channel
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.lease import Lease
from fleetgrad.agent.loggers import get_logger
from fleetgrad.agent.outbox import Outbox
from fleetgrad.agent.policy_sync import Download, Policy, PolicySync
from fleetgrad.agent.store import Document, FileStore, StateStore
from fleetgrad.agent.update_chain import UpdateChain
from fleetgrad.policy.update_codec import decode_update, encode_update
from fleetgrad.protocol.messages import MAX_PARTS_PER_REQUEST, DeviceSettings, Schedule

_MAX_BLOCKS_SINCE_CHECKPOINT = 12
_DELETION_RETRY_SECONDS = 5.0
MAX_UNSAVED_SECONDS = 3600.0
"""An agent saves its session at least this often."""
_MIN_SAVE_INTERVAL_SECONDS, _SAVE_INTERVAL_UPTIME_SHARE = 30.0, 1 / 128
"""While a restored lease is not renewed, more frequent saves limit what a further restart costs."""
_MAX_SAVE_DELAY_SECONDS = 5.0

logger = get_logger(__name__)


def read_server_public_key(store: StateStore) -> bytes:
    """Return the key of the cluster from which the agent saved a policy, or b"" if it saved none."""
    document = store.read("policy")
    return bytes.fromhex(document["owner"][1]) if document else b""


class Persistence:
    def __init__(
        self,
        store: StateStore,
        identity: Identity,
        channel: Channel,
        outbox: Outbox,
        sync: PolicySync,
        chain: UpdateChain,
        lease: Lease,
        get_unix_time: Callable[[], float],
    ) -> None:
        self._store = store
        self._channel = channel
        self._outbox = outbox
        self._sync = sync
        self._chain = chain
        self._lease = lease
        self._get_unix_time = get_unix_time
        self._owner = [identity.name, identity.server_public_key.hex(), identity.spec.fingerprint.hex()]
        """Submissions and versions mean nothing after provisioning for another name, cluster or policy."""
        self._checkpoint, self._checkpoint_index = sync.initial, 0
        self._saved_progress: tuple[object, ...] = ()
        self._failed_names: set[str] = set()
        self._is_policy_saved = True
        self._saved_lease_state: tuple[bool, bool] | None = (False, False)
        """(is_valid, is_revoked), or None after a failed write."""
        self._restored_expiry_time = -math.inf
        self._last_reply: Document | None = None
        """Its `round_index`, and the `unix_time` of its arrival."""
        self._last_reply_time = -math.inf
        """On the clock of `aged_meter`, which includes the unconfirmed downtime."""
        self._is_lease_pending = False
        self._start_time = self._restored_unix_time = math.inf
        self.has_only_failed_saves = self._has_saved_session = False
        """The first is True if this process has tried to save its session, and never succeeded."""
        self.next_save_time = math.inf
        """When to call `save_session` again, because the saved `max_unsaved_seconds` end."""
        self.retry_time = math.inf
        """When to call `save_lease` again, because the store refused to delete the lease."""

    def restore_state(self, now: float) -> None:
        if session := self._store.read("session"):
            unix_time = session["lease"]["unix_time"] if "lease" in session else math.inf
            elapsed_seconds = max(self._get_unix_time() - unix_time, 0)
            last_reply = session.get("last_reply") if session["owner"] == self._owner else None
            downtime_seconds = self._restore_last_reply(last_reply, elapsed_seconds, now)
            self._channel.restore(session["channel"], now, downtime_seconds)
            if session["owner"] == self._owner:
                self._outbox.restore(session["outbox"])
                if "head" in session:
                    self._chain.restore(session["head"], now - elapsed_seconds)
        document = self._store.read("policy")
        if document and document["owner"] == self._owner:
            self._restore_policies(document)
        marker = self._store.read("lease")
        if marker and marker["owner"] == self._owner:
            self._lease.is_revoked = is_revoked = marker["is_revoked"]
            self._saved_lease_state = (not is_revoked, is_revoked)
            if not is_revoked and session and session["owner"] == self._owner and "lease" in session:
                self._restore_lease_time(session["lease"], now)

    def _restore_last_reply(self, document: Document | None, elapsed_seconds: float, now: float) -> float:
        """Return the downtime: `elapsed_seconds`, less any part that only corrects an earlier clock."""
        if document:
            if (reply_age := self._get_unix_time() - document["unix_time"]) >= 0:
                elapsed_seconds = min(elapsed_seconds, max(reply_age - document["age"], 0))
            self._last_reply, self._last_reply_time = document, now - elapsed_seconds - document["age"]
        return elapsed_seconds

    def _restore_lease_time(self, document: Document, now: float) -> None:
        """A restart costs at least the time that was not saved, so no wall clock adds running time."""
        elapsed_seconds = self._get_unix_time() - document["unix_time"]
        change_time = self._read_marker_change_time()
        if document.get("marker_change_time", change_time) != change_time:  # release 0.6.0 did not write it
            logger.warning("the saved lease may be an old copy, so the device acts only after its next fetch")
        elif elapsed_seconds >= 0:
            used_seconds = max(elapsed_seconds, document.get("max_unsaved_seconds", MAX_UNSAVED_SECONDS))
            self._restored_expiry_time = now + document["remaining_seconds"] - used_seconds
            self._start_time, self._restored_unix_time = now, document["unix_time"]
            self._is_lease_pending = True

    def _read_marker_change_time(self) -> int | None:
        return self._store.read_change_time("lease") if isinstance(self._store, FileStore) else None

    def record_schedule(self, schedule: Schedule, round_trip_seconds: float, now: float) -> None:
        """Age the byte meter by the downtime, unless it and the uptime exceed the time of the rounds."""
        previous, reply_age, meter = self._last_reply, now - self._last_reply_time, self._channel.meter
        self._last_reply = {"round_index": schedule.round_index, "unix_time": self._get_unix_time()}
        self._last_reply_time = now
        if meter.aged_meter is None:
            return
        is_confirmed = False
        if previous:
            round_count = schedule.round_index + 1 - previous["round_index"]
            max_seconds = round_count * schedule.round_milliseconds / 1000
            is_confirmed = reply_age <= max_seconds + round_trip_seconds
        meter.resolve_downtime(is_confirmed)
        self.save_session(now)

    def mark_policy_outdated(self) -> None:
        """Make `save_lease` delete the saved lease until `save_policies` has succeeded."""
        self._is_policy_saved, self._saved_progress = False, ()

    def save_lease(self, now: float) -> None:
        """Save the start or the end of the lease. An outdated policy, which may be rolled back, gets none."""
        lease = self._lease
        state = is_valid, is_revoked = now < lease.expiry_time and self._is_policy_saved, lease.is_revoked
        if state == self._saved_lease_state:
            return
        marker = {"owner": self._owner, "is_revoked": is_revoked} if is_valid or is_revoked else {}
        is_saved = self._write_document("lease", marker)
        if is_revoked and not is_saved:  # a revoked device can spare its policy's disk space
            is_saved = self._write_document("policy", {}) and self._write_document("lease", marker)
        self._saved_lease_state = state if is_saved else None
        self.retry_time = math.inf
        if self._saved_lease_state is None:
            try:
                self._store.write("lease", {})
            except OSError:
                self.retry_time = now + _DELETION_RETRY_SECONDS
        self.save_session(now)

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
        """The first save activates a restored lease: a store that fails may also have missed a stop."""
        expiry_time, unix_time = self._lease.expiry_time, self._get_unix_time()
        if self._is_lease_pending:
            expiry_time, self._is_lease_pending = max(expiry_time, self._restored_expiry_time), False
        if not (now < expiry_time == self._restored_expiry_time and unix_time > self._restored_unix_time):
            self.next_save_time = math.inf
        elif not now < self.next_save_time < math.inf:
            interval_seconds = _SAVE_INTERVAL_UPTIME_SHARE * (now - self._start_time)
            self.next_save_time = now + max(interval_seconds, _MIN_SAVE_INTERVAL_SECONDS)
        unsaved_seconds = self.next_save_time - now + _MAX_SAVE_DELAY_SECONDS
        document = {
            "owner": self._owner,
            "channel": self._channel.to_document(now),
            "outbox": self._outbox.to_document(),
            "head": self._chain.to_document(now),
            "last_reply": self._last_reply and self._last_reply | {"age": now - self._last_reply_time},
            "lease": {
                "remaining_seconds": max(expiry_time - now, 0),
                "unix_time": unix_time,
                "max_unsaved_seconds": min(unsaved_seconds, MAX_UNSAVED_SECONDS),
                "marker_change_time": self._read_marker_change_time(),
            },
        }
        if self._write_document("session", document):
            self._lease.expiry_time, self._has_saved_session = expiry_time, True
        self.has_only_failed_saves = not self._has_saved_session

    def save_policies(self, now: float) -> None:
        """Save a changed version, and a download after every `MAX_PARTS_PER_REQUEST` parts."""
        sync, download = self._sync, self._sync.download
        progress = (
            sync.highest_version_seen,
            sync.min_valid_version,
            sync.settings,
            sync.installed and sync.installed.settings,
            sync.verified.version,
            sync.installed.version if sync.installed else -1,
            download.parts.count(None) // MAX_PARTS_PER_REQUEST if download else -1,
        )
        if progress == self._saved_progress:
            return
        self._is_policy_saved = self._write_policies()
        self._saved_progress = progress if self._is_policy_saved else ()
        self.save_lease(now)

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
            "download": download and _encode_download(download, sync.verified),
        }
        if not self._write_document("policy", document):
            return False
        self._checkpoint, self._checkpoint_index = checkpoint, index
        return True

    def _restore_policies(self, document: Document) -> None:
        sync, index = self._sync, document["checkpoint_index"]
        sync.highest_version_seen = document["highest_version_seen"]
        sync.min_valid_version = document.get("min_valid_version", 0)  # release 0.1.0 did not write it
        sync.settings, sync.block_bytes = _decode_settings(document), document.get("block_bytes", 0.0)
        checkpoint = sync.initial
        if checkpoint.coefficients.digest.hex() != document["checkpoint_digest"]:
            if stored := self._store.read(f"checkpoint-{index}"):
                checkpoint = self._decode_policy(stored, sync.initial)
            if checkpoint.coefficients.digest.hex() != document["checkpoint_digest"]:
                return
        self._checkpoint, self._checkpoint_index = checkpoint, index
        sync.verified = self._decode_policy(document["verified"], checkpoint)
        if document["installed"]:
            installed = self._decode_policy(document["installed"], sync.verified)
            sync.installed = replace(
                installed, min_valid_version=sync.min_valid_version, server_public_key=sync.server_public_key
            )
        if download := document["download"]:
            sync.download = Download(
                self._decode_policy(download["base"], sync.verified),
                download["target_version"],
                bytes.fromhex(download["policy_digest"]),
                [part and b64decode(part) for part in download["parts"]],
                head_round=None,
            )

    def _decode_policy(self, document: Document, reference: Policy) -> Policy:
        spec = self._sync.spec
        deltas = decode_update(b64decode(document["update"]), spec.block_size, spec.block_count)
        return Policy(
            document["version"],
            reference.coefficients.add_deltas(deltas),
            settings=_decode_settings(document),
        )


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


def _encode_download(download: Download, reference: Policy) -> Document:
    return {
        "base": _encode_policy(download.base, reference),
        "target_version": download.target_version,
        "policy_digest": download.policy_digest.hex(),
        "parts": [part and b64encode(part).decode() for part in download.parts],
    }
