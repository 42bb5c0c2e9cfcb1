"""An electric water heater that should heat when electricity is cheap and never run cold."""

import gymnasium
import numpy as np


class WaterHeater(gymnasium.Env):
    """One step is an hour. The action is the heating power, and the state is the tank's stored heat."""

    def __init__(self, capacity_kwh=10.0, loss_per_hour=0.01):
        self.capacity_kwh = capacity_kwh
        self.loss_per_hour = loss_per_hour
        self.action_space = gymnasium.spaces.Box(0.0, 3.0, (1,))
        self.observation_space = gymnasium.spaces.Box(np.float32([0, 0, 0.1]), np.float32([1, 24, 0.4]))

    def get_price(self):
        return 0.4 if 15 <= self.hour < 21 else 0.1

    def get_observation(self):
        return np.float32([self.stored_kwh / self.capacity_kwh, self.hour, self.get_price()])

    def reset(self, *, seed=None, options=None):
        super().reset(seed=seed)
        self.hour = 0
        self.stored_kwh = self.np_random.uniform(0.1, 0.4) * self.capacity_kwh
        return self.get_observation(), {}

    def step(self, action):
        heating_kwh = min(float(action[0]), self.capacity_kwh - self.stored_kwh)
        demand_kwh = self.np_random.uniform(0, 3.0 if self.hour in (6, 7, 18, 19, 20) else 0.3)
        balance_kwh = self.stored_kwh * (1 - self.loss_per_hour) + heating_kwh - demand_kwh
        reward = -self.get_price() * heating_kwh + min(balance_kwh, 0.0)
        self.stored_kwh = max(balance_kwh, 0.0)
        self.hour += 1
        return self.get_observation(), reward, self.hour == 24, False, {}
