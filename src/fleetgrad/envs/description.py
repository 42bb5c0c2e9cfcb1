"""What the log and an exported policy record about a task's inputs and outputs."""

from typing import NamedTuple

from fleetgrad.envs.task import DescribedTask, Task
from fleetgrad.estimation.episode_source import ObservationField


class TaskDescription(NamedTuple):
    observation_schema: dict[str, ObservationField]
    action_description: str


def describe_task(task: Task | DescribedTask) -> TaskDescription:
    """A task that does not describe itself has unscaled observations."""
    if not isinstance(task, DescribedTask):
        return TaskDescription(dict.fromkeys(task.observation_names, ObservationField("", 0.0, 1.0)), "")
    schema = {
        name: ObservationField(field.description, float(field.offset), float(field.scale))
        for name, field in task.observation_schema.items()
    }
    return TaskDescription(schema, task.action_description)
