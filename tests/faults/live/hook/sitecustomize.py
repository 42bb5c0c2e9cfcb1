"""Python imports this at start-up in replicas that have this directory on their PYTHONPATH."""

from tests.faults.live.failpoints import install_failpoints

install_failpoints()
