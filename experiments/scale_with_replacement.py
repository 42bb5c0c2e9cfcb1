"""One shard of `bench scale` whose generated devices follow a replacement of the server key.

    python -m experiments.scale_with_replacement DIRECTORY '{"enrolled": 10000000, "online": 3000000}'

The JSON has the options of `bench scale`. Run `fleetgrad keys replace` meanwhile. The count `followed` in
each period's line is the number of devices that were first served under the new key.
"""

import json
import sys
from functools import partial
from pathlib import Path

from experiments import key_replacement
from fleetgrad.bench import scale
from fleetgrad.bench.scale_study.devices import GeneratedFleet
from fleetgrad.server.admin_client import AdminClient


class ChurningFleet(key_replacement.FollowingFleet):
    """Sessions end, except the one in which a device follows. Other devices return with the old key."""

    _replace_device = GeneratedFleet._replace_device

    def _end_session(self, device, now):
        self._silent_devices.pop(device, None)
        super()._end_session(device, now)


class ChurningWorker(key_replacement.FollowingWorker):
    fleet_type = ChurningFleet


def main():
    directory, options = Path(sys.argv[1]), json.loads(sys.argv[2])
    status = AdminClient(directory).get_key_status()
    scale.GeneratorWorker = partial(ChurningWorker, status.root, status.key_generation)
    history = options.pop("history", None)
    print(
        json.dumps(
            scale.run_scale_benchmark(directory=directory, history=history and Path(history), **options)
        )
    )


if __name__ == "__main__":
    main()
