"""The replicated state machine: a pure function from a state and an entry to the next state."""

import os

import msgspec
from msgspec.structs import replace

from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.replica import Membership
from fleetgrad.coordinator.entries import (
    COMMIT_ID_SIZE,
    FORMAT_2_BODIES,
    FORMAT_3_BODIES,
    GENESIS_PARENT_HASH,
    LOG_FORMAT,
    ChainError,
    Entry,
    EntryBody,
    Fenced,
    Fork,
    FormatUpgrade,
    Genesis,
    JobUpdate,
    KeyAction,
    KeyChange,
    MembershipChange,
    OperatorChange,
    OperatorPause,
    Promotion,
    Quarantine,
    RampStep,
    Reconfiguration,
    RepositoryChange,
    RepositoryLink,
    Restore,
    RestoreKind,
    Resumption,
    Rollback,
    Rollout,
    RolloutCommand,
    Round,
    ServerKeys,
    StablePolicy,
    Step,
    encode_entry,
    hash_job,
)
from fleetgrad.coordinator.ramps import apply_rollout_entry
from fleetgrad.coordinator.slots import SlotSpan, Window, choose_window_rounds
from fleetgrad.policy.spec import PolicySpec
from fleetgrad.protocol.messages import DeviceSettings, get_active_block


class State(msgspec.Struct, frozen=True):
    """Everything of fixed size that follows from a prefix of the log."""

    head_index: int
    head_hash: bytes
    spec: PolicySpec
    config: CoordinatorConfig
    windows: tuple[Window, ...]
    """The current window, preceded by the previous one if there is one."""
    policy_digest: bytes
    round_unix_time: float
    """When the entry that opened the current round was created."""
    next_close_seconds: float
    version: int = 0
    min_base_version: int = 0
    """Gradients of earlier versions are stale. It only rises."""
    optimizer_state: bytes = b""
    round_index: int = 0
    """The open round."""
    first_open_round: int = 0
    active_count: int = 0
    pause_reason: str = ""
    """Why the last round committed no version."""
    operator_pause_reason: str = ""
    job_index: int = 0
    """The entry that holds the job. 0 while a job from before release 0.5.0 still depends on input files."""
    job_digest: bytes = b""
    device_settings: DeviceSettings | None = None
    requires_device_settings: bool = False
    """True if a gradient counts only from a device that has received `device_settings`."""
    rollout: Rollout | None = None
    quarantine_index: int = 0
    """Of the last `Quarantine` entry, or 0."""
    log_format: int = 1
    """Below `LOG_FORMAT` while a replica may still run an earlier release. It only rises."""
    repository: RepositoryLink | None = None
    repository_change_index: int = 0
    """Of the last `RepositoryChange` entry, or 0."""
    forks: tuple[Fork, ...] = ()
    """Archivers record this cluster in each of these repositories, once it is reachable."""
    fence_reason: str = ""
    """If set, this cluster commits nothing more, and grants no lease."""
    membership: Membership | None = None
    """None while the cluster has the replicas with which it was created."""
    operator_index: int = 0
    """Of the last `OperatorChange` entry, or 0."""
    stable_policy: StablePolicy | None = None
    candidate_version: int | None = None
    """Set while the head is a promotion of other weights: the version that a `Resumption` must continue."""
    keys: ServerKeys | None = None
    """None until a cluster from before release 0.8.0 gets a root key."""
    key_index: int = 0
    """Of the last entry that replaced the server key, or 0."""
    key_window_index: int = 0
    """The window in which that entry was committed."""

    @property
    def window(self) -> Window:
        return self.windows[-1]

    @property
    def slot_span(self) -> SlotSpan:
        return SlotSpan(self.first_open_round, self.round_index, self.windows)

    @property
    def active_block(self) -> int:
        return get_active_block(self.version, self.config.rotation_versions, self.spec.block_count)


def create_entry(state: State | None, body: EntryBody, unix_time: float) -> bytes:
    """Encode `body` as the successor of `state`, or as the first entry if `state` is None."""
    index, parent_hash = _get_successor_link(state)
    return encode_entry(Entry(index, parent_hash, os.urandom(COMMIT_ID_SIZE), unix_time, body))


def _get_successor_link(state: State | None) -> tuple[int, bytes]:
    return (1, GENESIS_PARENT_HASH) if state is None else (state.head_index + 1, state.head_hash)


def _apply_step(state: State, step: Step, min_base_version: int) -> State:
    if step.version <= state.version:
        raise ChainError(f"version={step.version} does not follow version={state.version}")
    return replace(
        state,
        version=step.version,
        policy_digest=step.policy_digest,
        optimizer_state=step.optimizer_state,
        candidate_version=None,
        min_base_version=max(state.min_base_version, min_base_version),
    )


def _apply_round(state: State, body: Round, unix_time: float) -> State:
    if body.round_index != state.round_index:
        raise ChainError(f"round_index={body.round_index} is not the open round {state.round_index}")
    if (body.next_window_rounds > 0) != (body.round_index == state.window.last_round):
        raise ChainError(f"round_index={body.round_index} disagrees with the end of {state.window}")
    if body.step is not None:
        state = _apply_step(state, body.step, body.step.version - state.config.max_version_lag)
    span = state.slot_span.advance_round(body.consumes_slots, body.next_window_rounds)
    return replace(
        state,
        round_index=span.last_round,
        first_open_round=span.first_round,
        windows=span.windows,
        active_count=body.active_count,
        pause_reason=body.pause_reason,
        round_unix_time=unix_time,
        next_close_seconds=body.next_close_seconds,
    )


def roll_back_stable_policy(stable: StablePolicy | None, body: Rollback) -> StablePolicy | None:
    """A rollback to before the stable policy's weights replaces that policy."""
    if stable and body.source_version < stable.source_version:
        return replace(stable, version=body.step.version, source_version=body.source_version)
    return stable


def _apply_rollback(state: State, body: Rollback) -> State:
    stable = roll_back_stable_policy(state.stable_policy, body)
    return replace(_apply_step(state, body.step, min_base_version=body.step.version), stable_policy=stable)


def _apply_promotion(state: State, body: Promotion) -> State:
    if body.policy.version != body.step.version:
        raise ChainError(f"the stable version={body.policy.version} is not version={body.step.version}")
    candidate_version = state.candidate_version
    if candidate_version is None and body.step.policy_digest != state.policy_digest:
        candidate_version = state.version
    state = _apply_step(state, body.step, body.step.version - state.config.max_version_lag)
    return replace(state, stable_policy=body.policy, candidate_version=candidate_version)


def _apply_job_update(state: State, body: JobUpdate) -> State:
    if body.step is not None:
        state = _apply_step(state, body.step, min_base_version=body.step.version)
    return replace(
        state,
        job_index=state.head_index,
        job_digest=body.job_digest,
        device_settings=body.device_settings,
        requires_device_settings=body.requires_device_settings,
    )


def _apply_restore(state: State, body: Restore) -> State:
    forks = (*state.forks, body.fork) if body.fork else state.forks
    return replace(
        _apply_rollback(state, body),
        repository=body.repository,
        repository_change_index=0,
        forks=() if body.kind is RestoreKind.TEST else forks,
        fence_reason="",
        membership=body.membership,
        keys=state.keys and replace(state.keys, proposed=None),
    )


def _apply_key_change(state: State, body: KeyChange) -> State:
    if body.action is not KeyAction.REPLACEMENT:
        if state.keys and body.keys.current != state.keys.current:
            raise ChainError(f"a key change with action={body.action} cannot change the server key")
        return replace(state, keys=body.keys)
    if state.keys is None or body.keys.current.generation <= state.keys.current.generation:
        raise ChainError(f"generation={body.keys.current.generation} does not exceed the current one")
    return replace(state, keys=body.keys, key_index=state.head_index, key_window_index=state.window.index)


def _find_format_2_field(body: EntryBody) -> str | None:
    if isinstance(body, Reconfiguration) and body.config.lease_hours is not msgspec.UNSET:
        return "lease_hours"
    return "ramp_seconds" if isinstance(body, Rollout) and body.ramps else None


def apply_entry(state: State | None, entry: Entry, entry_hash: bytes) -> State:
    """Return the state after `entry`. Raises ChainError if `entry` is not a valid successor."""
    body = entry.body
    expected_index, expected_hash = _get_successor_link(state)
    if (entry.index, entry.parent_hash) != (expected_index, expected_hash):
        raise ChainError(
            f"entry index={entry.index} parent_hash={entry.parent_hash.hex()[:16]} breaks the chain; "
            f"expected index={expected_index} parent_hash={expected_hash.hex()[:16]}"
        )
    if isinstance(body, Genesis | FormatUpgrade) and body.log_format > LOG_FORMAT:
        raise ChainError(f"log_format={body.log_format} exceeds {LOG_FORMAT}; install a later release")
    if state is None and isinstance(body, Genesis):
        usual_rounds = choose_window_rounds(body.config, body.config.min_active_agents)
        return State(
            head_index=entry.index,
            head_hash=entry_hash,
            spec=body.spec,
            config=body.config,
            windows=(Window(0, 0, body.first_window_rounds or usual_rounds),),
            policy_digest=body.decode_coefficients().digest,
            round_unix_time=entry.unix_time,
            next_close_seconds=body.config.round_seconds,
            job_index=entry.index if body.job_inputs else 0,
            job_digest=hash_job(body.job_json, body.job_inputs) if body.job_inputs else b"",
            device_settings=body.device_settings,
            rollout=body.rollout,
            log_format=body.log_format,
            repository=body.repository,
            keys=body.keys,
        )
    if state is None or isinstance(body, Genesis):
        raise ChainError(
            f"entry index={entry.index}: the first entry, and only that, must be a genesis entry"
        )
    if state.log_format < 2 and isinstance(body, FORMAT_2_BODIES):
        raise ChainError(f"a {type(body).__name__} entry needs log_format=2; upgrade every replica first")
    if state.log_format < 2 and (name := _find_format_2_field(body)):
        raise ChainError(f"{name} needs log_format=2; upgrade every replica first")
    if state.log_format < 3 and isinstance(body, FORMAT_3_BODIES):
        raise ChainError(f"a {type(body).__name__} entry needs log_format=3; upgrade every replica first")
    state = replace(state, head_index=entry.index, head_hash=entry_hash)
    match body:
        case Round():
            return _apply_round(state, body, entry.unix_time)
        case Restore():
            return _apply_restore(state, body)
        case Rollback():
            return _apply_rollback(state, body)
        case Promotion():
            return _apply_promotion(state, body)
        case Resumption():
            return _apply_step(state, body.step, body.step.version - state.config.max_version_lag)
        case JobUpdate():
            return _apply_job_update(state, body)
        case Quarantine():
            if body.previous_index != state.quarantine_index:
                raise ChainError(f"previous_index={body.previous_index}, expected {state.quarantine_index}")
            return replace(state, quarantine_index=entry.index)
        case Rollout() | RolloutCommand() | RampStep():
            return replace(state, rollout=apply_rollout_entry(state.rollout, body))
        case OperatorPause():
            return replace(state, operator_pause_reason=body.reason)
        case Reconfiguration():
            min_base_version = max(state.min_base_version, state.version - body.config.max_version_lag)
            return replace(state, config=body.config, min_base_version=min_base_version)
        case FormatUpgrade():
            return replace(state, log_format=max(state.log_format, body.log_format))
        case RepositoryChange():
            return replace(state, repository=body.repository, repository_change_index=entry.index)
        case MembershipChange():
            return replace(state, membership=body.membership)
        case OperatorChange():
            return replace(state, operator_index=entry.index)
        case KeyChange():
            return _apply_key_change(state, body)
        case Fenced():
            return replace(state, fence_reason=body.reason)
        case _:
            return state
