"""Drawing other episodes after one has failed. The seed of a version alone would repeat it in every round."""

import logging
from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache
from typing import TypeVar

from fleetgrad.arrays import IntArray
from fleetgrad.learning.interface import GradientBatch, IncrementalLearner, RowSpace, StepContext, StepResult

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


class ReseedingLearner:
    """Once a step from a version has raised an exception, its seed also depends on the round."""

    def __init__(self, create_learner: Callable[[int], IncrementalLearner], seed: int) -> None:
        self._get_learner = lru_cache(1)(lambda: create_learner(seed))
        self._get_learner()  # an invalid job fails here
        self._get_round_learner = lru_cache(1)(lambda round_index: create_learner(seed + 1 + round_index))
        self._failed_version: int | None = None

    def prepare_step(self, context: StepContext) -> None:
        self._call_learner(context, lambda learner: learner.prepare_step(context))

    def prepare_rows(self, context: StepContext, base_versions: IntArray) -> RowSpace | None:
        return self._call_learner(context, lambda learner: learner.prepare_rows(context, base_versions))

    def compute_step(self, context: StepContext, batch: GradientBatch) -> StepResult:
        def compute_result(learner: IncrementalLearner) -> StepResult:
            # The early rows may have been whitened with the metric of the seed that failed.
            is_reseeded = self._failed_version == context.parent_version
            return learner.compute_step(context, replace(batch, whitened_rows=None) if is_reseeded else batch)

        return self._call_learner(context, compute_result)

    def _call_learner(self, context: StepContext, call: Callable[[IncrementalLearner], Result]) -> Result:
        if self._failed_version != context.parent_version:
            try:
                return call(self._get_learner())
            except Exception:  # an environment's code can raise anything
                self._get_learner.cache_clear()  # its caches may be half updated
                logger.exception(
                    "drawing other episodes for the step from version=%d", context.parent_version
                )
                self._failed_version = context.parent_version
        return call(self._get_round_learner(context.round_index))
