"""Simulated buildings under an `Actor`, with noisy sensors and injected faults."""

import numpy as np

FAULT_NAMES = ("fahrenheit_sensor", "nan_sensor", "stuck_sensor", "stuck_actuator", "negated_reward")
SENSOR_STD = 0.3  # K


def run_day(task, actor, policy, member_index, day_index, fault_name=None, alter_action=None):
    members, rng = np.array([member_index]), np.random.default_rng([member_index, day_index])
    episodes = task.start_episodes("fleet", members, np.array([day_index]))
    preferred = episodes.problem.buildings.nameplate.preferred_temperature
    sign = episodes.problem.days.load_signs
    offsets, scales = np.array([(f.offset, f.scale) for f in task.observation_schema.values()][:2]).T
    for hour in range(24):
        observation = episodes.get_observations()[0].copy()
        celsius = preferred + sign * (observation[:2] * scales + offsets) + [rng.normal(0, SENSOR_STD), 0]
        readings = {"fahrenheit_sensor": 1.8 * celsius + 32, "nan_sensor": np.nan, "stuck_sensor": 24.0}
        observation[:2] = (sign * (readings.get(fault_name, celsius) - preferred) - offsets) / scales
        action = actor.select_action(policy, observation)
        value = 0.0 if action is None or fault_name == "stuck_actuator" else action.item()
        rewards, _ = episodes.step(np.array([[alter_action(hour, value) if alter_action else value]]))
        actor.record_reward(-rewards.item() if fault_name == "negated_reward" else rewards.item())
    actor.end_episode()
