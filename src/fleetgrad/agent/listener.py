"""Callbacks from an agent. Override the ones that you need."""

from fleetgrad.agent.policy_sync import Policy
from fleetgrad.protocol.messages import Outcome, Refusal, Reply, Request, Submission


class AgentListener:
    def record_request(self, name: str, request: Request, now: float) -> None:
        """Called just before a request is sent."""

    def record_reply(self, name: str, request: Request, reply: Reply | Refusal, now: float) -> None:
        """Called for every authentic reply, even one that the agent then discards as outdated."""

    def record_outcome(self, name: str, submission: Submission, outcome: Outcome, now: float) -> None:
        """Called with each terminal outcome before the agent forgets the submission: after a crash, again."""

    def record_policy(self, name: str, policy: Policy, now: float) -> None:
        """Called when a new version is installed."""

    def record_start(self, name: str, now: float) -> None:
        """Called at the agent's start, when it has no permission to act."""
        self.record_permission(name, False, now)

    def record_permission(self, name: str, may_act: bool, now: float) -> None:
        """Called at the agent's start, and whenever it gains or loses permission to act."""
