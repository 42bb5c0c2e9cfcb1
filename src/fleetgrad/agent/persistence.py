"""What an agent keeps across restarts, in documents that spare its flash memory.

session            counter, cookie, byte meter and unresolved submissions: before every transmission
policy             the policies and a partial download, as differences from a checkpoint: at every version
checkpoint-0, -1   a whole policy: when those differences have grown, alternately so that a crash keeps one
"""

from base64 import b64decode, b64encode
from dataclasses import astuple, replace

from fleetgrad.agent.channel import Channel
from fleetgrad.agent.identity import Identity
from fleetgrad.agent.outbox import Outbox
from fleetgrad.agent.policy_sync import Download, Policy, PolicySync
from fleetgrad.agent.store import Document, StateStore
from fleetgrad.policy.update_codec import decode_update, encode_update
from fleetgrad.protocol.messages import MAX_PARTS_PER_REQUEST, DeviceSettings

_MAX_BLOCKS_SINCE_CHECKPOINT = 12


class Persistence:
    def __init__(
        self, store: StateStore, identity: Identity, channel: Channel, outbox: Outbox, sync: PolicySync
    ) -> None:
        self._store = store
        self._channel = channel
        self._outbox = outbox
        self._sync = sync
        self._owner = [identity.name, identity.server_public_key.hex(), identity.spec.fingerprint.hex()]
        """Submissions and versions mean nothing after provisioning for another name, cluster or policy."""
        self._checkpoint, self._checkpoint_index = sync.initial, 0
        self._saved_progress: tuple[object, ...] = ()

    def restore_state(self, now: float) -> None:
        if session := self._store.read("session"):
            self._channel.restore(session["channel"], now)
            if session["owner"] == self._owner:
                self._outbox.restore(session["outbox"])
        document = self._store.read("policy")
        if document and document["owner"] == self._owner:
            self._restore_policies(document)

    def save_session(self, now: float) -> None:
        channel, outbox = self._channel.to_document(now), self._outbox.to_document()
        self._store.write("session", {"owner": self._owner, "channel": channel, "outbox": outbox})

    def save_policies(self) -> None:
        """Save a changed version, and a download after every `MAX_PARTS_PER_REQUEST` parts."""
        sync, download = self._sync, self._sync.download
        progress = (
            sync.highest_version_seen,
            sync.min_valid_version,
            sync.may_act,
            sync.settings,
            sync.installed and sync.installed.settings,
            sync.verified.version,
            sync.installed.version if sync.installed else -1,
            download.parts.count(None) // MAX_PARTS_PER_REQUEST if download else -1,
        )
        if progress == self._saved_progress:
            return
        checkpoint, index = self._checkpoint, self._checkpoint_index
        changed_blocks = sync.verified.coefficients.compute_deltas_from(checkpoint.coefficients)
        if len(changed_blocks) > _MAX_BLOCKS_SINCE_CHECKPOINT:
            checkpoint, index = sync.verified, 1 - index
            self._store.write(f"checkpoint-{index}", _encode_policy(checkpoint, sync.initial))
        document = {
            "owner": self._owner,
            "highest_version_seen": sync.highest_version_seen,
            "min_valid_version": sync.min_valid_version,
            "may_act": sync.may_act,
            "settings": sync.settings and astuple(sync.settings),
            "checkpoint_index": index,
            "checkpoint_digest": checkpoint.coefficients.digest.hex(),
            "verified": _encode_policy(sync.verified, checkpoint),
            "installed": sync.installed and _encode_policy(sync.installed, sync.verified),
            "download": download and _encode_download(download, sync.verified),
        }
        self._store.write("policy", document)
        self._checkpoint, self._checkpoint_index, self._saved_progress = checkpoint, index, progress

    def _restore_policies(self, document: Document) -> None:
        sync, index = self._sync, document["checkpoint_index"]
        sync.highest_version_seen = document["highest_version_seen"]
        sync.min_valid_version = document.get("min_valid_version", 0)  # release 0.1.0 did not write it
        sync.may_act, sync.settings = document.get("may_act", True), _decode_settings(document)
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
                installed, min_valid_version=sync.min_valid_version, may_act=sync.may_act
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
