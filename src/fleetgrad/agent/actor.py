"""Acting on a real building, one step at a time, and turning its episodes into gradients."""

import math
import secrets
from dataclasses import replace
from functools import partial

import numpy as np

from fleetgrad.agent.batch import Batch, Step, is_finite
from fleetgrad.agent.document_directory import DocumentDirectory
from fleetgrad.agent.input_check import WINDOW_STEP_COUNT, InputCheck
from fleetgrad.agent.loggers import get_logger
from fleetgrad.agent.observation_scaling import ObservationConverter
from fleetgrad.agent.policy_sync import Policy
from fleetgrad.agent.return_check import ReturnCheck
from fleetgrad.agent.sources import Gradient, LatestGradient, get_exploring_spec
from fleetgrad.agent.store import Document
from fleetgrad.arrays import FloatArray
from fleetgrad.errors import InputError
from fleetgrad.policy.basis import BlockBasis
from fleetgrad.policy.heads import SampleArray, create_head
from fleetgrad.policy.network import compute_outputs, select_actions
from fleetgrad.protocol.messages import DeviceActivity, DeviceFault

_MIN_EPISODE_COUNT = 2
"""An episode's baseline comes from the others."""
_CHECK_FILE_NAME, _BATCH_FILE_NAME, _COMPLETE_BATCH_FILE_NAME = "return-check", "batch", "complete-batch"
_INCOMPLETE_EPISODE_LIMIT = 8
"""This many consecutive episodes that lack a reward are a fault, because none of them enters a gradient."""

logger = get_logger(__name__)


class Actor:
    """Call `select_action` and `record_reward` at each step, and `end_episode` after the last.

    A gradient needs a batch of episodes under one policy, so for `episode_count` episodes the actor explores
    under the policy that was installed when the first began. It uses the latest policy without exploration if
    `episode_count` is 0, and while a gradient of that policy waits for a slot, as on an offline controller.
    Nor does it explore under a stable policy, whose gradients would be stale.
    A rollback discards the batch at the next step. A `ReturnCheck` can reserve episodes for the fallback.
    The checks and the batch are saved in `source.state_directory` after each episode. After a restart, the
    batch continues under the installed policy from the first permitted step.
    While an `InputCheck` finds a fault, `source.fault` names it and no gradient is computed.
    """

    def __init__(
        self,
        basis: BlockBasis,
        episode_count: int,
        discount: float | None = None,
        *,
        is_scaled: bool | None = None,
    ) -> None:
        """A `discount` of None or 0 follows the episode length.

        With `is_scaled=False`, observations are the environment's own, and get the provisioned scaling.
        With True, the firmware has applied it. With None, a provisioned scaling other than the identity
        is a fault, and without one the observations count as scaled.
        """
        if episode_count != 0 and episode_count < _MIN_EPISODE_COUNT:
            raise InputError(f"episode_count={episode_count} is neither 0 nor at least {_MIN_EPISODE_COUNT}")
        self.source = LatestGradient()
        """The gradient source for `AgentRuntime`."""
        self._basis = basis
        self._spec = basis.spec
        self._episode_count = episode_count
        self._discount = discount or None
        self._rng = np.random.default_rng()
        self._policy: Policy | None = None
        self._parameters = basis.initial_parameters
        self._batch: list[list[Step]] = []
        """The episodes so far, without the fallback's. Empty while the actor does not explore."""
        self._base_version = 0
        """The oldest version that explored in `_batch`."""
        self._batch_id = ""
        self._saved_batch: Batch | None = None
        self._awaits_first_permission = False
        """True from the reading of the saved state until the step at which `_saved_batch` resumes."""
        self._has_batch_fault = False
        self._incomplete_episode_count = 0
        self._check = ReturnCheck()
        self._documents: DocumentDirectory | None = None
        self._input_check = InputCheck()
        self._converter = ObservationConverter(is_scaled)
        self._rewards: list[float] = []
        self._activities: set[DeviceActivity] = set()
        """These two are of the current episode."""

    def select_action(self, policy: Policy | None, observation: FloatArray) -> SampleArray | None:
        """Return None if no policy may act or a value is not finite. The episode then gives no gradient."""
        if np.shape(observation) != (self._spec.observation_size,):
            raise InputError(
                f"observation has shape {np.shape(observation)}, expected ({self._spec.observation_size},)"
            )
        if policy:
            observation = self._converter.convert_observation(observation, policy.observation_scaling)
        if self._documents is None and self.source.state_directory and not self._rewards:
            self._documents = DocumentDirectory(self.source.state_directory)
            saved_check = self._documents.read_document(_CHECK_FILE_NAME, ReturnCheck.from_document)
            self._check = saved_check or self._check
            if self._episode_count:
                self._documents.read_document(_BATCH_FILE_NAME, self._restore_progress)
                self._awaits_first_permission = True
        action = self._select_action(policy, observation)
        self._input_check.record_step(np.asarray(observation, np.float64), action)
        return action

    def _select_action(self, policy: Policy | None, observation: FloatArray) -> SampleArray | None:
        if policy and self._policy and policy.server_public_key != self._policy.server_public_key:
            self._policy, self._batch = None, []  # the versions of two clusters are unrelated
            self.source.discard_gradient()
        if policy is not None and not policy.may_act:
            policy = None
        is_episode_start = not self._rewards
        self._rewards.append(math.nan)
        if policy and self._documents and self._awaits_first_permission:
            self._resume_batches(self._documents, policy)
            is_episode_start = True  # after a boot, the first steps have no lease
        if (
            policy is None
            or policy.is_stable
            or (self._policy and self._policy.version < policy.min_valid_version)
        ):
            self._batch = []
        if policy is None or not self._check.allows_policy:
            self._set_activity(DeviceActivity.REFUSING if policy else DeviceActivity.OFF)
            return None
        if not self._batch:
            self._load_policy(policy)
            self._base_version, self._batch_id = policy.version, secrets.token_hex(8)
        if (
            is_episode_start
            and self._episode_count
            and not policy.is_stable
            and (self._batch or not self.source.has_gradient(policy.version))
        ):
            self._batch.append([])
        with np.errstate(all="ignore"):
            observations = np.array([observation], np.float32)
            if self._batch:
                head = create_head(self._spec)
                outputs = compute_outputs(self._spec, self._parameters, observations)
                samples = head.draw_samples(outputs, self._rng)
                actions = head.convert_to_actions(samples)
                self._batch[-1].append(Step(observations[0], head.compute_scores(outputs, samples)[0]))
            else:
                actions = select_actions(self._spec, self._parameters, observations)
        is_valid = np.isfinite(observations).all() and np.isfinite(actions).all()
        is_older = self._policy is not None and self._policy.version < policy.version
        activity = DeviceActivity.OLDER_VERSION if is_older else DeviceActivity.LATEST_VERSION
        self._set_activity(activity if is_valid else DeviceActivity.FAULTY)
        return np.asarray(actions[0]) if is_valid else None

    def record_reward(self, reward: float) -> None:
        """Give the reward of the last step, even of a fallback. A gradient needs all of its episode's."""
        if self._rewards:
            self._rewards[-1] = float(reward)
            self._input_check.record_reward(reward)
        if self._batch and self._rewards and self._check.allows_policy:
            self._batch[-1][-1] = self._batch[-1][-1]._replace(reward=float(reward))

    def end_episode(self) -> None:
        self._record_return()
        is_complete = DeviceActivity.OFF in self._activities or all(map(math.isfinite, self._rewards))
        self._incomplete_episode_count = 0 if is_complete else self._incomplete_episode_count + 1
        self._rewards, self._activities = [], set()
        fault = self._input_check.end_episode()
        lacks_rewards = self._incomplete_episode_count >= _INCOMPLETE_EPISODE_LIMIT
        if not fault and (lacks_rewards or self._check.is_unmeasured):
            fault = DeviceFault.INVALID_REWARD
        if fault and fault != self.source.fault:
            logger.error("the actor withholds its gradients: fault=%s", fault.name)
        self.source.fault = fault
        self._has_batch_fault = bool(fault) or (self._has_batch_fault and len(self._batch) > 1)
        if self._has_batch_fault and sum(map(len, self._batch)) > WINDOW_STEP_COUNT:
            self._batch = []  # no later check covers all of its steps
        if self._check.is_refused:
            self._batch = []  # the next pair must test the latest version
        episodes = []
        if len(self._batch) >= self._episode_count:
            episodes, self._batch = list(filter(is_finite, self._batch)), []
        self._save_progress()
        if len(episodes) >= _MIN_EPISODE_COUNT and not fault:
            batch = self._create_batch(episodes)
            if self._documents:
                self._documents.write_document(_COMPLETE_BATCH_FILE_NAME, batch.to_document())
            self._put_gradient(batch)

    def _create_batch(self, episodes: list[list[Step]]) -> Batch:
        assert self._policy is not None
        key, fingerprint = self._policy.server_public_key, self._basis.spec.fingerprint
        return Batch(episodes, self._base_version, key, fingerprint, self._batch_id)

    def _put_gradient(self, batch: Batch) -> None:
        assert self._policy is not None
        policy, values = self._policy, batch.compute_gradient(self._spec, self._parameters, self._discount)
        if batch.base_version < policy.version:
            policy = replace(policy, version=batch.base_version)
        self.source.put_gradient(Gradient(policy, values), partial(self._delete_saved_copies, batch.id))

    def _delete_saved_copies(self, batch_id: str) -> bool:
        """Return False if a restart could use the batch's episodes again. Any thread may call it."""
        return self._documents is None or all(
            self._documents.delete_document(name, batch_id)
            for name in (_BATCH_FILE_NAME, _COMPLETE_BATCH_FILE_NAME)
        )

    def _save_progress(self) -> None:
        if self._documents and self._episode_count:
            batch = self._create_batch(self._batch) if self._batch else self._saved_batch
            document = {
                "id": batch and batch.id,
                "batch": batch and batch.to_document(),
                "has_batch_fault": self._has_batch_fault,
                "incomplete_episode_count": self._incomplete_episode_count,
                "input_check": self._input_check.to_document(),
            }
            self._documents.write_document(_BATCH_FILE_NAME, document)

    def _restore_progress(self, document: Document) -> None:
        self._input_check = InputCheck.from_document(document["input_check"])
        self._incomplete_episode_count = int(document["incomplete_episode_count"])
        self._has_batch_fault = bool(document["has_batch_fault"])
        if document["batch"] and not self._has_batch_fault:
            self._saved_batch = Batch.from_document(document["batch"])

    def _resume_batches(self, documents: DocumentDirectory, policy: Policy) -> None:
        saved, self._saved_batch, self._awaits_first_permission = self._saved_batch, None, False
        self._load_policy(policy)
        complete = documents.read_document(_COMPLETE_BATCH_FILE_NAME, Batch.from_document)
        if saved and complete and saved.id == complete.id:
            saved = None  # the write that should have replaced it failed
        if saved and not self._batch and saved.is_valid_for(self._basis.spec, policy):
            self._batch, self._base_version, self._batch_id = saved.episodes, saved.base_version, saved.id
        if complete and complete.is_valid_for(self._basis.spec, policy):
            self._put_gradient(complete)

    def _record_return(self) -> None:
        activities = self._activities - {DeviceActivity.FAULTY}  # missing observations must not end the check
        if self._activities == {DeviceActivity.OFF}:
            self._check.record_reference(self._rewards)
        elif activities - {DeviceActivity.OFF}:  # steps without permission run the fallback in both arms
            was_refused = self._check.is_refused
            self._check.record_episode(self._rewards)
            if self._check.is_refused != was_refused:
                logger.warning("the check of returns changed its verdict: is_refused=%s", not was_refused)
        if self._documents:
            self._documents.write_document(_CHECK_FILE_NAME, self._check.to_document())

    def _set_activity(self, activity: DeviceActivity) -> None:
        self.source.activity = activity
        self._activities.add(activity)

    def _load_policy(self, policy: Policy) -> None:
        if self._policy is None or self._policy.version != policy.version:
            self._policy, self._parameters = policy, self._basis.reconstruct(policy.coefficients)
            self._spec = get_exploring_spec(self._basis.spec, policy)
