"""Replays the log that a majority of the replicas has, and checks the promises that it shows by itself."""

import bisect
import hashlib
import itertools
import json
import math
import struct
import zlib
from collections import Counter
from typing import NamedTuple

from msgspec import msgpack

from tests.faults.audit.expiry import UsedSequences
from tests.faults.audit.records import ADMINISTRATOR, Findings
from tests.faults.audit.shares import ShareCommand, Shares
from tests.faults.audit.slots import Slots

APPLIED, STALE, FILTERED, SUPERSEDED, CONFLICT, REVOKED, PENDING, UNKNOWN = 1, 2, 3, 4, 5, 7, 16, 19
EXPIRED = 8
REPEATED_ROLLBACK_VERSIONS = 2880
DEFAULT_LEASE_SECONDS = 96 * 3600
MIN_RAMP_STEP_COUNT, MAX_RAMP_STEP_COUNT, RAMP_STEP_SECONDS = 20, 200, 60
NEUTRAL_KINDS = {"job_part", "repository", "fenced", "keys"}
"""No promise of the audit depends on these entries, except on the replacement of a key or token."""
RESTORE_REASON, RESTORE_VERSION_GAP, MIN_RESTORED_VERSION = "restore from backup", 2**26, 2**42
MIN_ROLLOUT_RELEASE = 0x000500
MANIFEST_RECORD = struct.Struct("<IIQ8sB")


class Decision(NamedTuple):
    digest: str
    base_version: int
    code: int
    version: int


class StablePolicy(NamedTuple):
    version: int
    source_version: int
    canary_fraction: float
    key: bytes


class Promotion(NamedTuple):
    digest: str
    canary_fraction: float
    keeps_digest: bool
    keeps_canary_fraction: bool


class State(NamedTuple):
    """What determines a reply or a command's output, after one entry. Its fields are never modified."""

    version: int = 0
    round_count: int = 0
    min_base_version: int = 0
    shares: Shares = Shares()
    rollout_key: bytes = b""
    lease_seconds: int = DEFAULT_LEASE_SECONDS
    stable_policy: StablePolicy | None = None
    rollback_version: int = 0
    rollback_time: float = -math.inf
    replacement_count: int = 0
    log_format: int = 1
    revoked_names: frozenset = frozenset()
    quarantined_names: frozenset = frozenset()
    firmware_releases: dict = {}  # noqa: RUF012
    roles: dict = {ADMINISTRATOR: ADMINISTRATOR}  # noqa: RUF012
    labels: dict = {}  # noqa: RUF012
    replica_phases: dict = {}  # noqa: RUF012


class Change(NamedTuple):
    """One effect of an entry. `subject` is the command's first two words, and what it names."""

    index: int
    operator: str
    subject: tuple
    value: object
    reason: str


class Ramp(NamedTuple):
    start_time: float
    seconds: float
    step_count: int
    step_index: int = 0


def decode_manifest(data):
    planes = zlib.decompress(data)
    record_count, agent_index = len(planes) // MANIFEST_RECORD.size, 0
    for index in range(record_count):
        agent_delta, sequence, base_version, digest, code = MANIFEST_RECORD.unpack(
            planes[index::record_count]
        )
        agent_index += agent_delta
        yield agent_index, sequence, base_version, digest.hex(), code


class Log(Findings):
    def __init__(self, server_key, clock_skew_seconds=0.0, commands=(), period=(-math.inf, math.inf)):
        """`clock_skew_seconds` is the largest difference between the clocks of replicas and clients.

        The log explains only `period`, which lies between the cluster's restore and the log's export.
        """
        super().__init__()
        self.clock_skew_seconds, (self.start_time, self.end_time) = clock_skew_seconds, period
        self.share_commands = {
            c.reason: c.share_command for c in commands if c.reason and c.words == ("rollout", "set")
        }
        self.public_keys, self.lost_versions, self.confirmations, self.reason = {}, [], [], ""
        self.slots, self.sequences, self.quarantined_indexes = Slots(server_key), UsedSequences(), set()
        self.names, self.agent_indexes = [None], {}  # indexes start at 1
        self.decisions, self.policy_digests, self.changes = {}, {}, []
        self.version = self.generation = 0
        self.config, self.is_paused = {"max_version_lag": 0}, False
        self.ramps, self.listed_ramp_ids, self.candidate_digest = {}, set(), None
        self.release_versions = {}
        """`release_versions` has the version at which each agent's last quarantine ended."""
        self.next_round, self.resume_round, self.planned_source_version = 0, None, None
        self.automatic_rollback_version = -math.inf
        self.state, self.operator, self.entry_time = State(), "", 0.0
        self.states, self.creation_times, self.commit_times = [self.state], [-math.inf], []
        """By index. An entry was committed between its two times."""

    @property
    def time_scale(self):
        return self.config["time_scale"]

    def covers_period(self, start_time, end_time):
        return self.start_time <= start_time and end_time <= self.end_time

    def is_lost_version(self, version):
        return any(version in versions for versions in self.lost_versions)

    def find_confirmed_index(self, time):
        return max((index for index, end_time in self.confirmations if end_time < time), default=0)

    def find_index_range(self, start_time, end_time):
        """Return the lowest and the highest index that the head can have had between two clients' times."""
        first_index = bisect.bisect_left(self.commit_times, start_time) - 1
        last_index = bisect.bisect_right(self.creation_times, end_time + self.clock_skew_seconds) - 1
        return max(first_index, 1), max(last_index, first_index, 1)

    def list_states(self, start_time, end_time):
        first_index, last_index = self.find_index_range(start_time, end_time)
        return self.states[first_index : last_index + 1]

    def add_commit_time(self, index, time):
        """Record that a client knew of the entry at `index` by `time`."""
        while self.commit_times[index] > time:
            self.commit_times[index], index = time, index - 1

    def replay_archives(self, archives):
        log = max(archives, key=len)
        for replica_index, entries in enumerate(archives):
            self.check_promise("total_order", entries == log[: len(entries)], "replica", replica_index)
        log = log[: sorted(map(len, archives), reverse=True)[len(archives) // 2]]
        entries, parent_hash = [msgpack.decode(data[1:]) for data in log], bytes(32)
        if replacements := [entry[4][2] for entry in entries if entry[4][:2] == ["keys", "replacement"]]:
            self.slots.add_earlier_keys(replacements[-1][4])
        for expected_index, (data, entry) in enumerate(zip(log, entries, strict=True), start=1):
            index, stated_hash, _, self.entry_time, (kind, *fields), *rest = entry
            self.check_promise("total_order", (index, stated_hash) == (expected_index, parent_hash), index)
            parent_hash, self.operator = hashlib.blake2b(data, digest_size=32).digest(), "".join(rest[:1])
            self.counts[kind] += 1
            self.reason = ""
            self.replay_entry(kind, fields)
            self.states.append(self.state)
            self.creation_times.append(max(self.entry_time, self.creation_times[-1]))
        # An entry is committed before its successor is created.
        successor_times = (time + self.clock_skew_seconds for time in self.creation_times[2:])
        self.commit_times = list(itertools.chain([-math.inf], successor_times, [math.inf]))

    def update_state(self, **fields):
        self.state = self.state._replace(**fields)

    def add_change(self, *subject, value=True):
        self.changes.append(Change(len(self.states), self.operator, subject, value, self.reason))

    def replay_entry(self, kind, fields):
        match kind, fields:
            case "genesis", [_, _, config, *rest]:
                self.replay_genesis(config, *rest)
            case "reconfiguration", [config, *rest]:
                self.set_config(config)
                for name in rest[0] if rest else ():
                    self.add_change("training", "configure", name, value=config.get(name))
            case "quarantine", [agent_indexes, is_release, *rest]:
                self.reason = "".join(rest[1:2])
                self.quarantined_indexes.update(agent_indexes)
                self.quarantined_indexes.difference_update(agent_indexes if is_release else ())
                self.release_versions.update(dict.fromkeys(agent_indexes if is_release else (), self.version))
                self.update_state(
                    quarantined_names=frozenset(self.names[i] for i in self.quarantined_indexes)
                )
                for index in agent_indexes:
                    self.add_change("agents", "quarantine", self.names[index], value=not is_release)
            case "enrolment", [devices, *_]:
                self.replay_enrolment(devices)
            case "revocation", [agent_indexes, *rest]:
                self.reason = "".join(rest[:1])
                names = {self.names[index] for index in agent_indexes}
                self.update_state(revoked_names=self.state.revoked_names | names)
                for name in names:
                    self.add_change("agents", "revoke", name)
            case "pause", [reason, *rest]:
                self.replay_pause(reason, rest[0] if rest else None)
            case "rollback" | "large_rollback", [source_version, step, *rest]:
                self.reason = "".join(rest[:1])
                self.replay_rollback(source_version, step)
            case "restore", [source_version, step, *_]:
                self.replay_restore(source_version, step)
            case "job_update", [job_json, _, _, _, _, _, step, _, reason, *_]:
                self.reason = reason
                self.add_change("training", "update", value=json.loads(job_json))
                if step:
                    self.check_promise(
                        "promotion_restores", self.has_trained_weights(step), "job update", step[0]
                    )
                    self.add_version(step, is_invalidation=True)
            case "rollout", _:
                self.replay_rollout(*fields)
            case "rollout_command", [[labels, fraction, keeps_labels, seconds, ramp_id, *_], reason, *_]:
                self.reason = reason
                step_count = min(
                    max(round(seconds / RAMP_STEP_SECONDS), MIN_RAMP_STEP_COUNT), MAX_RAMP_STEP_COUNT
                )
                command = ShareCommand(fraction, frozenset(labels.items()), keeps_labels, seconds)
                self.replay_share_command(command, ramp_id, min(step_count, math.ceil(seconds)))
            case "ramp_step", [ramp_id, step_index]:
                self.replay_ramp_step(ramp_id, step_index)
            case "membership", [{"records": records}, *_]:
                self.replay_membership({record["address"]["name"]: record["phase"] for record in records})
            case "firmware", [agent_indexes, releases, *_]:
                releases = dict(zip(map(self.names.__getitem__, agent_indexes), releases, strict=True))
                self.update_state(firmware_releases=self.state.firmware_releases | releases)
            case "format_upgrade", [log_format]:
                self.update_state(log_format=log_format)
            case "promotion", [policy, step, *rest]:
                self.reason = "".join(rest[:1])
                self.replay_promotion(StablePolicy(*policy), step)
            case "resumption", [_, step]:
                self.check_promise("promotion_restores", step[2].hex() == self.candidate_digest, step[0])
                self.add_version(step)
            case "operators", [name, operators, *_]:
                roles = {row[0]: None if row[5] else row[1] for row in operators}
                self.update_state(roles=self.state.roles | roles)
                self.add_change("operators", "add", name, value=roles[name])
            case "keys", ["replacement", [[generation, *_], _, _, _, wrapped_secrets, *_]]:
                self.check_promise("key_generation", generation > self.generation, generation)
                self.slots.start_generation(wrapped_secrets, is_first=False)
                self.generation = generation
                self.update_state(replacement_count=self.state.replacement_count + 1)
                self.add_change("keys", "replace")
            case "keys", ["metrics_token", _]:
                self.add_change("keys", "replace-metrics-token")
            case "round", _:
                self.replay_round(fields)
            case _ if kind not in NEUTRAL_KINDS:
                raise ValueError(f"the audit does not model an entry with {kind=} and {len(fields)} fields")

    def replay_genesis(self, config, first_window_rounds=0, *rest):
        self.set_config(config)
        ideal_rounds = config["min_active_agents"] // config["target_round_size"]
        usual_rounds = min(max(ideal_rounds, config["min_window_rounds"]), config["max_window_rounds"])
        self.slots.add_window(first_window_rounds or usual_rounds)
        _, _, _, rollout, log_format, _, keys, *_ = *rest, *[None] * 7
        self.update_state(log_format=log_format or 1)
        if rollout:
            self.update_state(rollout_key=rollout[1], shares=Shares(rollout[2]))
        if keys:
            self.slots.start_generation(keys[4], is_first=True)

    def set_config(self, config):
        self.config = config
        self.update_state(
            lease_seconds=round(config.get("lease_hours", 96) * 3600),
            min_base_version=max(self.state.min_base_version, self.version - config["max_version_lag"]),
        )

    def replay_enrolment(self, devices):
        labels = dict(self.state.labels)
        for name, public_key, *rest in devices:
            if self.agent_indexes.setdefault(name, len(self.names)) == len(self.names):
                self.names.append(name)
            labels[name] = frozenset(rest[0].items() if rest else ())
            if self.public_keys.setdefault(name, public_key) == public_key:
                self.add_change("agents", "enrol", name, value=labels[name])
            else:
                self.add_change("agents", "rotate-key", name, value=public_key.hex())
                self.check_promise(
                    "change_requested", labels[name] == self.state.labels[name], name, labels[name]
                )
            self.public_keys[name] = public_key
        self.update_state(labels=labels)

    def replay_membership(self, phases):
        removed_names = {name for name, phase in self.state.replica_phases.items() if phase == "removed"}
        is_valid = 2 <= list(phases.values()).count("active") <= 5 and all(
            phases.get(name) == "removed" for name in removed_names
        )
        self.check_promise("membership_valid", is_valid, phases)
        self.update_state(replica_phases=phases)

    def replay_rollout(self, key, fraction, label_shares=(), reason="", ramps=(), is_ramp_step=False):
        """The entry's shares are not trusted. It only identifies its command, or the ramp that advances."""
        self.reason, ramps = reason, {ramp[4]: ramp for ramp in ramps if ramp[3]}
        if is_ramp_step:
            for ramp_id in self.listed_ramp_ids:
                step_index = ramps[ramp_id][5] if ramp_id in ramps else self.ramps[ramp_id].step_count
                self.replay_ramp_step(ramp_id, step_index)
            is_expected = self.listed_ramp_ids or fraction == self.state.shares.get_fractions(frozenset())[0]
            self.check_promise("ramp_gradual", is_expected, self.entry_time, fraction)
        else:
            ramp_id = next((ramp_id for ramp_id in ramps if ramp_id not in self.ramps), None)
            seconds, _, step_index, step_count = ramps[ramp_id][3:7] if ramp_id else (0.0, None, 0, 0)
            if reason.startswith(RESTORE_REASON):
                command = ShareCommand(0.0)
            elif not (command := self.share_commands.get(reason)):
                if label_shares:
                    raise ValueError(
                        f"the audit does not model label_shares={label_shares} without their command"
                    )
                command = ShareCommand(fraction, seconds=seconds)
            if seconds:
                is_valid = step_index == 0 and 1 <= step_count <= MAX_RAMP_STEP_COUNT
                self.check_promise("ramp_gradual", is_valid, self.entry_time, step_index, step_count)
            self.replay_share_command(command._replace(seconds=seconds), ramp_id, step_count)
        self.listed_ramp_ids = set(ramps)
        self.update_state(rollout_key=key)

    def replay_share_command(self, command, ramp_id, step_count):
        self.add_change("rollout", "set", value=command)
        if command.seconds:
            self.ramps[ramp_id] = Ramp(self.entry_time, command.seconds, step_count)
            self.listed_ramp_ids.add(ramp_id)
        self.update_state(shares=self.state.shares.add_command(command, ramp_id if command.seconds else None))

    def replay_ramp_step(self, ramp_id, step_index):
        """The step of another ramp leaves `step_index` unchanged."""
        ramp = self.ramps[ramp_id]
        due_time = ramp.start_time + step_index * ramp.seconds / ramp.step_count / self.time_scale
        is_due = self.entry_time >= due_time - self.clock_skew_seconds
        is_next = step_index - ramp.step_index in (0, 1)
        self.check_promise("ramp_gradual", is_due and is_next, self.entry_time, due_time, step_index)
        self.ramps[ramp_id] = ramp._replace(step_index=step_index)
        self.update_state(shares=self.state.shares.advance_ramp(ramp_id, step_index / ramp.step_count))

    def has_trained_weights(self, step):
        return (
            step[2].hex() == self.candidate_digest
            if self.candidate_digest
            else self.has_weights(step, self.version)
        )

    def has_weights(self, step, source_version):
        """The log does not state the digest of version 0."""
        return step[2].hex() == self.policy_digests.setdefault(source_version, step[2].hex())

    def replay_promotion(self, policy, step):
        is_exact = self.has_weights(step, policy.source_version) and policy.version == step[0]
        self.check_promise("promotion_restores", is_exact, step[0])
        candidate_digest = self.candidate_digest or self.policy_digests.get(self.version)
        self.add_version(step)
        self.candidate_digest = None if candidate_digest == step[2].hex() else candidate_digest
        previous = self.state.stable_policy
        keeps_digest = bool(previous) and self.policy_digests[previous.version] == step[2].hex()
        keeps_canary_fraction = not previous or previous.canary_fraction == policy.canary_fraction
        value = Promotion(step[2].hex(), policy.canary_fraction, keeps_digest, keeps_canary_fraction)
        self.add_change("rollout", "promote", value=value)
        self.update_state(stable_policy=policy)

    def replay_restore(self, source_version, step):
        """By "Backup and restore" in docs/recovery.md."""
        is_raised = step[0] >= max(self.version + RESTORE_VERSION_GAP, MIN_RESTORED_VERSION)
        has_weights = self.has_trained_weights(step) or source_version == self.planned_source_version
        self.check_promise("restore_continues", is_raised and has_weights, step[0])
        self.lost_versions.append(range(self.version + 1, step[0]))
        self.replay_rollback(source_version, step)
        shares = self.state.shares.add_command(ShareCommand(0.0))
        self.update_state(shares=shares, roles=State().roles, replica_phases={})

    def replay_rollback(self, source_version, step):
        self.check_promise("rollback_restores", self.has_weights(step, source_version), step[0])
        self.add_version(step, is_invalidation=True)
        self.add_change("training", "rollback", value=step[2].hex())
        policy = self.state.stable_policy
        if policy and source_version < policy.source_version:
            policy = policy._replace(version=self.version, source_version=source_version)
        self.update_state(rollback_version=self.version, rollback_time=self.entry_time, stable_policy=policy)
        if source_version == self.planned_source_version:
            self.automatic_rollback_version, self.planned_source_version = self.version, None

    def replay_round(self, fields):
        round_index, step, manifest, pause_reason, consumes_slots, _, adversary_bound, _, next_rounds, *_ = (
            fields
        )
        self.next_round = round_index + 1
        self.update_state(round_count=self.state.round_count + 1)
        records = list(decode_manifest(manifest))
        self.check_slots(records, round_index, consumes_slots, next_rounds)
        forecast = fields[11] if len(fields) > 11 else None
        self.slots.sampling_plan = forecast and len(forecast) > 6 and forecast[6] and forecast[6][:2]
        applied_count = self.replay_manifest(records, step[0] if step else None)
        if step:
            min_count = max(self.config["min_accepted_count"], adversary_bound + 1)
            is_allowed = applied_count >= min_count and not self.is_paused
            self.check_promise("pause_rule", is_allowed, round_index, applied_count, min_count)
            if self.state.stable_policy:
                self.check_promise("promotion_restores", self.candidate_digest is None, round_index)
            self.add_version(step)
        else:
            self.check_promise("pause_rule", pause_reason and not applied_count, round_index)
            self.counts["paused " + pause_reason.split(":")[0]] += 1

    def check_slots(self, records, round_index, consumes_slots, next_window_rounds):
        """A filtered row counts too, because it influences the filter. An unsampled slot gives no row."""
        open_slots = {record[0]: self.slots.list_open_slots(record[0], round_index) for record in records}
        unsampled_indexes = {index for index, slots in open_slots.items() if slots and not any(slots)}
        row_counts = Counter(
            agent_index
            for agent_index, _, base_version, _, code in records
            if code == APPLIED
            or (code == SUPERSEDED and agent_index not in unsampled_indexes)
            or (code == FILTERED and not self.may_be_quarantined(agent_index, base_version))
        )
        for agent_index, row_count in row_counts.items():
            is_allowed = row_count == 1 and any(open_slots[agent_index])
            self.check_promise("one_row_per_window", is_allowed, self.names[agent_index], round_index)
        if row_counts or consumes_slots:
            self.slots.first_open_round = round_index + 1
        if next_window_rounds:
            self.slots.add_window(next_window_rounds)

    def may_be_quarantined(self, agent_index, base_version):
        """A submission that arrives during a quarantine is `FILTERED` without a row, even after it."""
        may_precede_release = base_version <= self.release_versions.get(agent_index, -1)
        return agent_index in self.quarantined_indexes or may_precede_release

    def replay_pause(self, reason, plan):
        """An entry with a `plan` is the learner's, and any other is an operator's."""
        if plan and reason:
            is_repeated = self.version - self.automatic_rollback_version <= REPEATED_ROLLBACK_VERSIONS
            self.check_promise("lasting_pause", plan[3] is None or not is_repeated, self.version)
            self.counts["lasting pauses"] += plan[3] is None
            self.planned_source_version = plan[0]
        elif plan:
            is_due = self.resume_round is not None and self.next_round >= self.resume_round
            self.check_promise("lasting_pause", is_due, self.next_round, self.resume_round)
            self.check_promise("rollback_restores", self.planned_source_version is None, self.next_round)
        self.reason = reason
        self.is_paused, self.resume_round = bool(reason), plan[3] if plan and reason else None
        self.add_change("training", "pause", value=self.is_paused)

    def add_version(self, step, is_invalidation=False):
        self.check_promise("total_order", step[0] > self.version, step[0], self.version)
        self.version, self.policy_digests[step[0]], self.candidate_digest = step[0], step[2].hex(), None
        min_base_version = self.version - (0 if is_invalidation else self.config["max_version_lag"])
        self.update_state(
            version=self.version, min_base_version=max(self.state.min_base_version, min_base_version)
        )

    def replay_manifest(self, records, version):
        """Return the number of applied submissions."""
        state = self.state
        for agent_index, sequence, base_version, digest, code in records:
            name = self.names[agent_index]
            is_used = (name, sequence) in self.decisions or self.sequences.must_be_expired(
                name, sequence, state.round_count - 1
            )
            self.check_promise("at_most_once", not is_used, name, sequence)
            self.decisions[name, sequence] = Decision(digest, base_version, code, version)
            self.sequences.add_decision(name, sequence, state.round_count)
            if code == APPLIED:
                is_fresh = state.min_base_version <= base_version <= self.version
                self.check_promise("version_lag", is_fresh, name, sequence, base_version, version)
                is_eligible = name not in state.revoked_names and agent_index not in self.quarantined_indexes
                self.check_promise("manifest_authentic", is_eligible, name, version)
        return sum(code == APPLIED for *_, code in records)
