"""The battery task. The simulator lacks the self-discharge."""

from fleetgrad.arrays import FloatArray
from fleetgrad.envs.synthetic.battery import BatteryEpisodes, BatteryTask
from fleetgrad.envs.synthetic.mismatch.base import EffectEpisodes, MissingEffectTask

_HOURLY_LOSS_FRACTION = 0.25
_LOST_ENERGY_PRICE = 0.15


class LeakingBatteryEpisodes(EffectEpisodes, BatteryEpisodes):
    def apply_actions(self, actions: FloatArray) -> FloatArray:
        loss: FloatArray = _HOURLY_LOSS_FRACTION * self._charge * self.has_effect
        self._charge = self._charge - loss
        return super().apply_actions(actions) - _LOST_ENERGY_PRICE * loss


class LeakingBatteryTask(MissingEffectTask, BatteryTask):
    episodes_type = LeakingBatteryEpisodes
