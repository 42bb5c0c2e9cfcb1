"""Following the committed policy: verified, resumable downloads that never go back in version."""

import contextlib
import math
from dataclasses import dataclass, field, replace

from fleetgrad.agent.observation_scaling import UNKNOWN_SCALING, ObservationScaling
from fleetgrad.policy.coefficients import Coefficients
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.policy.update_codec import UpdateDecodeError, decode_update
from fleetgrad.protocol.messages import (
    MAX_PARTS_PER_REQUEST,
    NO_SETTINGS_DIGEST,
    DeviceSettings,
    Fetch,
    Reply,
    Request,
    UpdatePart,
)
from fleetgrad.protocol.parity import restore_update

_BLOCK_BYTES_DECAY = 0.99


@dataclass(frozen=True)
class Policy:
    version: int
    coefficients: Coefficients
    min_valid_version: int = 0
    """Earlier versions may have been rolled back, and must no longer act."""
    settings: DeviceSettings | None = None
    """The job's exploration and reward as of this version. If None, the provisioned ones apply."""
    may_act: bool = True
    """False outside the rollout, if revoked or possibly rolled back, and once the lease has expired."""
    server_public_key: bytes = b""
    """Identifies the cluster whose `version` this is."""
    is_stable: bool = False
    """True if the device is held on this version. It soon is too old for a gradient."""
    observation_scaling: ObservationScaling = UNKNOWN_SCALING
    """From the provisioning file."""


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
    parity_parts: dict[int, bytes] = field(default_factory=dict)
    is_predicted: bool = False
    """True if no reply has named the target as the head. It may be rolled back, so it is only a base."""

    @property
    def is_long(self) -> bool:
        return len(self.parts) > MAX_PARTS_PER_REQUEST

    @property
    def next_retry_time(self) -> float:
        return min(self.retry_times.get(index, -math.inf) for index in self.list_missing_indexes())

    def list_missing_indexes(self) -> list[int]:
        """Return the data parts that would complete it. Each parity part replaces one."""
        return [index for index, part in enumerate(self.parts) if part is None][len(self.parity_parts) :]

    def join_parts(self) -> bytes:
        parts = {index: part for index, part in enumerate(self.parts) if part is not None}
        if self.parity_parts:
            return restore_update(parts | self.parity_parts, len(self.parts))
        return b"".join(parts.values())

    def matches_part(self, part: UpdatePart) -> bool:
        expected = (self.base.version, self.target_version, len(self.parts))
        return (part.base_version, part.target_version, part.part_count) == expected

    def find_missing_range(self, now: float, max_part_count: int) -> range:
        """Return the first run of parts that have neither arrived nor are in flight."""
        due_indexes = [i for i in self.list_missing_indexes() if self.retry_times.get(i, now) <= now]
        run = [i for offset, i in enumerate(due_indexes[:max_part_count]) if i == due_indexes[0] + offset]
        return range(run[0], run[-1] + 1) if run else range(0)

    def expect_parts(self, part_indexes: range, retry_time: float) -> None:
        self.retry_times.update(dict.fromkeys(part_indexes, retry_time))


class PolicySync:
    def __init__(
        self,
        spec: PolicySpec,
        server_public_key: bytes = b"",
        observation_scaling: ObservationScaling = UNKNOWN_SCALING,
    ) -> None:
        self.spec = spec
        self.observation_scaling = observation_scaling
        self.server_public_key = server_public_key
        self.initial = Policy(0, Coefficients(spec.block_size))
        self.verified = self.initial
        """The newest complete policy. Updates are requested against it."""
        self.installed: Policy | None = None
        """The policy in use: the newest that was complete while no newer head was known, until a rollback."""
        self.head_round: int | None = None
        """The last round in which the installed policy was the head, if known."""
        self.highest_version_seen = 0
        self.min_valid_version = 0
        self.download: Download | None = None
        self.block_bytes = 0.0
        """The size of one block's change, as a decaying maximum over recent updates."""
        self.accepts_status = False
        self.settings: DeviceSettings | None = None
        self.needs_settings = False
        """True if the newest version has other settings than `settings`. It is not installed without them."""
        self.may_act = False

    @property
    def settings_digest(self) -> bytes | None:
        """The value of `Request.settings_digest`."""
        if self.settings is not None:
            return self.settings.digest
        return NO_SETTINGS_DIGEST if self.accepts_status else None

    @property
    def awaits_valid_policy(self) -> bool:
        """True from a rollback until a later version is installed."""
        return (self.installed or self.initial).version < self.min_valid_version

    def record_settings(self, reply: Reply) -> None:
        """Take the job's settings from `reply`, unless a newer reply has passed it."""
        if reply.part is not None and reply.part.target_version >= self.highest_version_seen:
            self.accepts_status, self.needs_settings = reply.accepts_status, reply.needs_settings
            self.settings = (reply.settings or self.settings) if reply.accepts_status else None

    def set_permission(self, may_act: bool) -> None:
        self.may_act = may_act
        if self.installed is not None:
            self.installed = replace(self.installed, may_act=may_act)

    def record_rollback(self, request: Request, part: UpdatePart | None) -> bool:
        """Take a reply that reports a rollback. Return True if it invalidates a further version."""
        version = max(request.highest_version_seen + 1, part.target_version if part else 0)
        is_new = version > self.min_valid_version
        self.min_valid_version = max(self.min_valid_version, version)
        return is_new

    def uninstall_invalid_policy(self) -> None:
        if self.installed is not None and self.installed.version < self.min_valid_version:
            self.installed = self.head_round = None

    def record_version(self, version: int) -> None:
        self.highest_version_seen = max(self.highest_version_seen, version)
        if self.verified.version > self.highest_version_seen:  # only a base from `keep_base` can be
            self.verified = self.initial

    def keep_base(self, policy: Policy) -> None:
        """Take an earlier server key's policy. It may be forged, so it acts only after a digest check."""
        self.verified = Policy(policy.version, policy.coefficients)

    def add_part(
        self,
        part: UpdatePart,
        fetch: Fetch,
        requested_base: Policy,
        round_index: int,
        is_predicted: bool = False,
    ) -> None:
        """Take one part of the reply to `fetch`, and install its policy if it is complete and the newest."""
        self.record_version(part.target_version)
        if part.target_version < self.verified.version or part.base_version not in (0, fetch.base_version):
            return
        is_head = fetch.is_answered_with_head(part)
        verified = self.verified
        if is_head and part.target_version == 0 and part.policy_digest == verified.coefficients.digest:
            self._install_verified(round_index)  # version 0 cannot be a base, so every fetch repeats it whole
            return
        download, is_parity = self.download, part.part_index >= part.part_count
        if download is None or not download.matches_part(part):
            base = requested_base if part.base_version else self.initial
            download = Download(base, part.target_version, part.policy_digest, [None] * part.part_count, None)
            download.is_predicted = not is_head
            if part.part_count > 1:
                if not ((is_head or is_predicted) and self._should_replace_download(download, fetch)):
                    return
                self.download = download
        if is_head:
            download.head_round, download.is_predicted = max(round_index, download.head_round or 0), False
        (download.parity_parts if is_parity else download.parts)[part.part_index] = part.data
        if not download.list_missing_indexes():
            self._complete_download(download)

    def _should_replace_download(self, download: Download, fetch: Fetch) -> bool:
        current = self.download
        if download.target_version <= self.verified.version and self.verified.coefficients.blocks:
            return False
        if current is None or fetch.target_version == current.target_version:
            return True  # in the second case, the coordinator no longer has the current base or target
        return not current.is_long and download.target_version > current.target_version

    def _complete_download(self, download: Download) -> None:
        if self.download is not None and self.download.target_version <= download.target_version:
            self.download = None
        version = download.target_version
        policy = self.verify_update(download.base, version, download.join_parts(), download.policy_digest)
        if policy is None:
            return
        self.verified = policy
        if not download.is_predicted:
            self._install_verified(download.head_round)

    def _install_verified(self, head_round: int | None) -> None:
        version = self.verified.version
        if self.needs_settings or version < max(self.highest_version_seen, self.min_valid_version):
            return
        if self.installed is None or self.installed.version < version:
            self.head_round = head_round
        elif head_round is not None:
            self.head_round = max(head_round, self.head_round or 0)
        self.installed = Policy(
            version,
            self.verified.coefficients,
            self.min_valid_version,
            self.settings,
            self.may_act,
            self.server_public_key,
            observation_scaling=self.observation_scaling,
        )

    def verify_update(self, base: Policy, version: int, data: bytes, policy_digest: bytes) -> Policy | None:
        """Return `base` with the update `data`. If that lacks `policy_digest`, start again from version 0."""
        with contextlib.suppress(UpdateDecodeError):
            deltas = decode_update(data, self.spec.block_size, self.spec.block_count)
            if (coefficients := base.coefficients.add_deltas(deltas)).digest == policy_digest:
                self.block_bytes = max(len(data) / max(len(deltas), 1), _BLOCK_BYTES_DECAY * self.block_bytes)
                return Policy(version, coefficients)
        self.verified = self.initial
        return None
