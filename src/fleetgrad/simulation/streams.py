"""Each member's random streams. Every algorithm gets the same links and sessions from one seed."""

import random
from typing import Literal


def create_member_random(
    seed: int, purpose: Literal["agent", "availability", "link"], member_index: int
) -> random.Random:
    return random.Random(f"{seed} {purpose} {member_index}")
