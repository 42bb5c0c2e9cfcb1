"""A reference model of docs/rollout.md, by digests. It reads no stable policy from the cluster."""

import math
from bisect import bisect_right
from typing import NamedTuple

from fleetgrad.coordinator.entries import JobUpdate, RestoreKind, Step
from fleetgrad.coordinator.promotion import is_canary
from fleetgrad.coordinator.restore import create_restore_entries
from fleetgrad.coordinator.rollback import create_rollback
from fleetgrad.coordinator.rollout import create_rollout
from fleetgrad.protocol.envelope import compute_agent_id
from fleetgrad.protocol.messages import DeviceSettings, PollReply, Reply
from tests.agent.harness import Controller
from tests.agent.key_harness import KeyWorld
from tests.agent.test_stable_sync import promote_version


class Phase(NamedTuple):
    """What holds between two commands."""

    start_time: float
    is_admitted: bool
    stable_digest: bytes | None
    canary_names: frozenset
    newest_digests: set
    """Of every head since the last rollback. The phases between two rollbacks share the set."""
    key_generation: int

    def get_group(self, name):
        return "all" if self.stable_digest is None else "canary" if name in self.canary_names else "stable"

    def permits_digest(self, name, digest):
        is_stable = self.get_group(name) == "stable"
        return self.is_admitted and (
            digest == self.stable_digest if is_stable else digest in self.newest_digests
        )

    def is_continued_by(self, later):
        is_rolled_back = later.newest_digests is not self.newest_digests
        return later.is_admitted and not is_rolled_back and later.key_generation == self.key_generation


class ModelWorld(KeyWorld):
    """Each command changes the real cluster, and separately the model."""

    def __init__(self, spec, **settings):
        self.phases, self.names, self.origin_versions = (
            [Phase(0.0, True, None, frozenset(), set(), 0)],
            [],
            {},
        )
        super().__init__(spec, **settings)

    def commit_round(self):
        super().commit_round()
        self._record_head()

    def _record_head(self):
        self.origin_versions.setdefault(self.archive.state.policy_digest, self.version)
        self.phases[-1].newest_digests.add(self.archive.state.policy_digest)

    def _start_phase(self, **changes):
        self.phases.append(self.phases[-1]._replace(start_time=self.now, **changes))
        self._record_head()

    def list_phases(self, start_time):
        return self.phases[
            max(bisect_right(self.phases, start_time - 1e-3, key=lambda p: p.start_time) - 1, 0) :
        ]

    def set_share(self, share):
        self.commit_entry(create_rollout(share))
        self._start_phase(is_admitted=share == 1)

    def promote_digest(self, digest, canary_fraction=None):
        """A `digest` of None changes only the canary group."""
        promote_version(self, digest and self.origin_versions[digest], canary_fraction)
        policy = self.archive.state.stable_policy
        names = frozenset(name for name in self.names if is_canary(policy, compute_agent_id(name)))
        self._start_phase(stable_digest=digest or self.phases[-1].stable_digest, canary_names=names)

    def roll_back(self, digest):
        self.commit_entry(create_rollback(self.archive, self.origin_versions[digest], ""))
        stable_digest = self.phases[-1].stable_digest
        stable_digest = stable_digest and min(stable_digest, digest, key=self.origin_versions.get)
        self._start_phase(stable_digest=stable_digest, newest_digests=set())

    def update_job(self):
        step = Step(self.version + 1, b"", self.archive.state.policy_digest, b"")
        settings = DeviceSettings(1 / self.version, ())
        self.commit_entry(JobUpdate(b"{}", [], b"", bytes(16), settings, True, step, [], "", False))

    def restore_cluster(self):
        self.archive.append_entries(create_restore_entries(self.archive, RestoreKind.TAKEOVER, self.now))
        for index in range(len(self.gateways)):
            self.restart_gateway(index)
        self._start_phase(is_admitted=False, newest_digests=set())

    def replace_key(self):
        super().replace_key()
        self._start_phase(key_generation=self.phases[-1].key_generation + 1)


class CheckedController(Controller):
    """Compares the weights that may act with the model, after every step of the agent."""

    def __init__(self, world, name, *arguments, **options):
        world.names.append(name)
        self.acting_digest, self._permitting_phases, self._request_times = None, [], {}
        self._permitted_time = self._informed_time = -math.inf
        """The second is when the last served request was sent."""
        self._settled_time = self._late_reply_time = -math.inf
        """The same for replies without a rollback: now, and when the last reply's request was sent."""
        super().__init__(world, name, *arguments, **options)

    def start_agent(self):
        self.acting_digest = None
        super().start_agent()

    def record_request(self, name, request, now):
        super().record_request(name, request, now)
        self._request_times[id(request)] = self.world.now, self._settled_time

    def record_poll_reply(self, name, request, reply, now):
        self.record_reply(name, request, reply, now)

    def record_reply(self, name, request, reply, now):
        send_time, self._late_reply_time = self._request_times[id(request)]
        if isinstance(reply, PollReply) or (isinstance(reply, Reply) and reply.part):
            self._informed_time = max(self._informed_time, send_time)
            if not reply.is_rolled_back:
                self._settled_time = max(self._settled_time, send_time)

    def _run_step(self, step, *arguments):
        super()._run_step(step, *arguments)
        policy = self.agent.get_policy(self.get_clock_time())
        digest = policy.coefficients.digest if policy and policy.may_act else None
        if digest:
            self._check_action(digest)
        elif self.acting_digest:
            self._check_fallback()
        self.acting_digest = digest

    def _check_action(self, digest):
        """The device must know everything that preceded its last served request."""
        name, phases = self.identity.name, self.world.list_phases(self._informed_time)
        if permitting_phases := [phase for phase in phases if phase.permits_digest(name, digest)]:
            earlier_phases = self._permitting_phases if digest == self.acting_digest else []
            self._permitting_phases = earlier_phases + [
                phase
                for phase in permitting_phases
                if not any(phase is earlier for earlier in earlier_phases)
            ]
            self._permitted_time = permitting_phases[0].start_time
            return
        assert digest == self.acting_digest, f"{name} starts to act on replaced weights"
        assert any(
            earlier.get_group(name) != "canary" and earlier.is_continued_by(later)
            for earlier in self._permitting_phases
            for later in phases
        ), f"{name} continues after a stop, a rollback or the end of its canary"

    def _check_fallback(self):
        """A late reply can deliver a stop that the operator has since lifted."""
        name, start_time = self.identity.name, self._permitted_time + 1
        phases = self.world.list_phases(min(start_time, self._late_reply_time))
        assert any(not phases[0].is_continued_by(p) or p.get_group(name) == "canary" for p in phases), (
            f"{name} runs its fallback without a cause"
        )
