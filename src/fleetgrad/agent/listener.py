"""Callbacks from an agent. Override the ones that you need."""

from fleetgrad.agent.policy_sync import Policy
from fleetgrad.protocol.messages import Outcome, PollReply, Refusal, Reply, Request, Submission


class AgentListener:
    def record_request(self, name: str, request: Request, now: float) -> None:
        """Called just before a request is sent."""

    def record_reply(self, name: str, request: Request, reply: Reply | Refusal, now: float) -> None:
        """Called for every authentic reply, even one that the agent then discards as outdated."""

    def record_poll_reply(self, name: str, request: Request, reply: PollReply, now: float) -> None:
        """Called instead of `record_reply` for a poll that is served."""

    def record_outcome(self, name: str, submission: Submission, outcome: Outcome, now: float) -> None:
        """Called with each terminal outcome before the agent forgets the submission: after a crash, again."""

    def record_policy(self, name: str, policy: Policy, now: float) -> None:
        """Called when a new version is installed."""

    def record_stable_policy(self, name: str, policy: Policy, now: float) -> None:
        """Called when a promoted version has been downloaded, on which the device then acts."""

    def record_traffic(self, name: str, byte_count: int, byte_budget: int, now: float) -> None:
        """Called with the bytes that were sent and received since the last call, with their headers."""

    def record_start(self, name: str, now: float) -> None:
        """Called at the agent's start, when it has no permission to act."""
        self.record_permission(name, False, now)

    def record_resumption(self, name: str, now: float) -> None:
        """Called when the agent first runs online, and when it does so again after it has missed a poll."""

    def record_permission(self, name: str, may_act: bool, now: float) -> None:
        """Called at the agent's start, and whenever it gains or loses permission to act."""
