"""Following the committed policy: verified, resumable downloads that never go back in version."""

import math
from base64 import b64decode, b64encode
from dataclasses import dataclass, field

from fleetgrad.agent.store import Document
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import UpdateDecodeError, decode_update, encode_update
from fleetgrad.protocol.messages import MAX_PARTS_PER_REQUEST, Fetch, UpdatePart


@dataclass(frozen=True)
class Policy:
    version: int
    coefficients: Coefficients


@dataclass
class Download:
    base: Policy
    target_version: int
    policy_digest: bytes
    parts: list[bytes | None]
    head_round: int | None
    """The round in which the target was the head, if known."""
    retry_times: dict[int, float] = field(default_factory=dict)
    """By part index, when a requested part counts as lost."""

    @property
    def is_long(self) -> bool:
        return len(self.parts) > MAX_PARTS_PER_REQUEST

    @property
    def next_retry_time(self) -> float:
        missing_indexes = (index for index, part in enumerate(self.parts) if part is None)
        return min(self.retry_times.get(index, -math.inf) for index in missing_indexes)

    def find_missing_range(self, now: float, max_part_count: int) -> Fetch | None:
        """Return a request for the first run of parts that have neither arrived nor are on their way."""
        indexes = [
            i for i, part in enumerate(self.parts) if part is None and self.retry_times.get(i, now) <= now
        ]
        if not indexes:
            return None
        part_count = sum(
            index == indexes[0] + offset for offset, index in enumerate(indexes[:max_part_count])
        )
        return Fetch(self.base.version, self.target_version, indexes[0], part_count)

    def expect_parts(self, first_part: int, part_count: int, retry_time: float) -> None:
        self.retry_times.update(dict.fromkeys(range(first_part, first_part + part_count), retry_time))


class PolicySync:
    def __init__(self, spec: PolicySpec) -> None:
        self._spec = spec
        self._initial = Policy(0, Coefficients(spec.block_size))
        self.verified = self._initial
        """The newest complete policy. Updates are requested against it."""
        self.installed: Policy | None = None
        """The policy in use: the newest that was complete while no newer head was known."""
        self.installed_head_round: int | None = None
        """The last round in which the installed policy was the head, if known."""
        self.highest_version_seen = 0
        self.download: Download | None = None

    def add_part(self, part: UpdatePart, fetch: Fetch, requested_base: Policy, round_index: int) -> None:
        """Take one part of the reply to `fetch`, and install its policy if it is complete and the newest."""
        is_head = part.target_version != fetch.target_version or part.target_version == 0
        self.highest_version_seen = max(self.highest_version_seen, part.target_version)
        if part.target_version < self.verified.version or part.base_version not in (
            0,
            requested_base.version,
        ):
            return
        download = self.download
        if download is None or (download.base.version, download.target_version, len(download.parts)) != (
            part.base_version,
            part.target_version,
            part.part_count,
        ):
            base = requested_base if part.base_version else self._initial
            head_round = round_index if is_head else None
            download = Download(
                base, part.target_version, part.policy_digest, [None] * part.part_count, head_round
            )
            if part.part_count > 1 and not self._replace_download(download, fetch):
                return
        download.parts[part.part_index] = part.data
        if None not in download.parts:
            self._complete_download(download)

    def _replace_download(self, download: Download, fetch: Fetch) -> bool:
        current = self.download
        if download.head_round is None or download.target_version <= self.verified.version:
            return False  # a late part of a download that was finished or abandoned
        if (
            current is not None
            and fetch.target_version != current.target_version  # otherwise the coordinator dropped its target
            and (current.is_long or current.target_version > download.target_version)
        ):
            return False
        self.download = download
        return True

    def _complete_download(self, download: Download) -> None:
        if self.download is not None and self.download.target_version <= download.target_version:
            self.download = None
        coefficients = self._apply_update(download.base.coefficients, b"".join(filter(None, download.parts)))
        if coefficients is None or coefficients.digest != download.policy_digest:
            self.verified = self._initial  # the local base is wrong: start again from version 0
            return
        self.verified = Policy(download.target_version, coefficients)
        if download.target_version == self.highest_version_seen:
            self.installed, self.installed_head_round = self.verified, download.head_round

    def _apply_update(self, base: Coefficients, data: bytes) -> Coefficients | None:
        try:
            return base.add_deltas(decode_update(data, self._spec.block_size, self._spec.block_count))
        except UpdateDecodeError:
            return None

    def _encode_policy(self, policy: Policy, reference: Policy) -> Document:
        update = encode_update(policy.coefficients.compute_deltas_from(reference.coefficients))
        return {"version": policy.version, "update": b64encode(update).decode()}

    def _decode_policy(self, document: Document, reference: Policy) -> Policy:
        deltas = decode_update(b64decode(document["update"]), self._spec.block_size, self._spec.block_count)
        return Policy(document["version"], reference.coefficients.add_deltas(deltas))

    def to_document(self) -> Document:
        download = self.download
        return {
            "fingerprint": self._spec.fingerprint.hex(),
            "highest_version_seen": self.highest_version_seen,
            "verified": self._encode_policy(self.verified, self._initial),
            "installed": self.installed and self._encode_policy(self.installed, self.verified),
            "download": download
            and {
                "base": self._encode_policy(download.base, self.verified),
                "target_version": download.target_version,
                "policy_digest": download.policy_digest.hex(),
                "parts": [part and b64encode(part).decode() for part in download.parts],
            },
        }

    def restore(self, document: Document) -> None:
        if document["fingerprint"] != self._spec.fingerprint.hex():
            return  # the controller was provisioned for another policy since
        self.highest_version_seen = document["highest_version_seen"]
        self.verified = self._decode_policy(document["verified"], self._initial)
        if document["installed"]:
            self.installed = self._decode_policy(document["installed"], self.verified)
        if download := document["download"]:
            self.download = Download(
                self._decode_policy(download["base"], self.verified),
                download["target_version"],
                bytes.fromhex(download["policy_digest"]),
                [part and b64decode(part) for part in download["parts"]],
                head_round=None,
            )
