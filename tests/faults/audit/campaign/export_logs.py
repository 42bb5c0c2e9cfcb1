"""Usage: python export_logs.py CLUSTER_DIRECTORY OUTPUT_DIRECTORY REPLICA_NAME...

Writes each replica's whole log, with the rounds that it has pruned, and the current server key.
It is a script, so that it runs on the release under test.
"""

import contextlib
import sys
from pathlib import Path

from fleetgrad.server.admin.api import GetServerKey
from fleetgrad.server.admin.documents import ServerKey
from fleetgrad.server.admin_client import AdminClient
from fleetgrad.storage.archive import Archive


def export_logs(cluster_directory, output_directory, replica_names=()):
    output_directory.mkdir()
    client = AdminClient(cluster_directory)
    server_key = client.send_as_replica(GetServerKey(includes_private_key=True), ServerKey)
    (output_directory / "server.key").write_bytes(server_key.private_key)
    for name in replica_names or [replica.name for replica in client.replicas]:
        with contextlib.closing(Archive(output_directory / f"{name}.sqlite")) as archive:
            for page in AdminClient(cluster_directory, replica_name=name).iterate_entry_pages():
                archive.append_entries(page)


if __name__ == "__main__":
    export_logs(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3:])
