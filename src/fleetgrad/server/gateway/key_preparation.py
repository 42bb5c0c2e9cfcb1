"""Derive the session keys of a proposed server key at a low priority, before the gateways need them."""

import contextlib
import itertools
import os

from fleetgrad.config.replica import load_replica_config
from fleetgrad.server.gateway.key_table import KeyDeriver, KeyTable
from fleetgrad.server.runtime import create_argument_parser
from fleetgrad.server.server_keys import get_key_table_path, load_key
from fleetgrad.storage.archive import open_replica_archive

_NICENESS = 10
"""On a busy core, the process gets a tenth of the time. With 19, the command could wait for hours."""
_PRIORITY_CHUNK_COUNT = 300
"""A fleet that takes under a second does not wait for the scheduler."""


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--worker-index", type=int, required=True)
    arguments = parser.parse_args()
    config = load_replica_config(arguments.config)
    archive = open_replica_archive(config.archive_path)
    if archive.state.keys and (key := archive.state.keys.proposed):
        with contextlib.closing(KeyTable(get_key_table_path(config, key), load_key(config, key))) as table:
            deriver = KeyDeriver(table, archive.agents, arguments.worker_index, config.gateway_worker_count)
            for chunk_count in itertools.count():
                if not deriver.derive_chunk():
                    break
                if chunk_count == _PRIORITY_CHUNK_COUNT:
                    os.nice(_NICENESS)


if __name__ == "__main__":
    main()
