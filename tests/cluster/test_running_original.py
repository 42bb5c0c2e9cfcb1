"""A restore is refused while its original runs, whichever file shows where that is."""

import asyncio
import shutil

import msgspec
import pytest

from fleetgrad.config.replica import ClusterLayout
from fleetgrad.coordinator.entries import RestoreKind
from fleetgrad.deployment.addresses import plan_addresses, reserve_local_ports
from fleetgrad.deployment.backup import SOURCE_FILE, BackupSource
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.deployment.credentials import begin_rotation, finish_rotation
from fleetgrad.deployment.restore import RestoreRequest, restore_backup
from fleetgrad.errors import InputError
from fleetgrad.server.connections import serve_internal_routes
from fleetgrad.server.supervisor.data_directory import prepare_data_directory
from fleetgrad.server.tls import REPLICA_AUTHORITY_FILE
from tests.cluster.harness import convert_to_earlier_release, copy_survivor, load_config
from tests.server.harness import JOB


@pytest.mark.parametrize("evidence", ["archive", "supervisor_port", "receipts", "hosts", "rotated_source"])
def test_restore_is_refused_until_the_original_stops(tmp_path, evidence):
    with reserve_local_ports() as old_port, reserve_local_ports() as new_port:
        directory = create_cluster(tmp_path / "cluster", JOB, plan_addresses(base_port=old_port)).directory
        if evidence not in ("archive", "supervisor_port"):
            convert_to_earlier_release(directory)
        prepare_data_directory(config := load_config(directory, "replica-1"))
        survivor = copy_survivor(config, tmp_path / "survivor")
        if evidence == "rotated_source":
            authority_pem = (config.credentials_path / REPLICA_AUTHORITY_FILE).read_text()
            source = BackupSource(config.replicas, authority_pem, str(directory / "administrator/receipts"))
            (survivor / SOURCE_FILE).write_bytes(msgspec.json.encode(source))
            for _ in range(2):
                begin_rotation(ClusterLayout(directory))
                finish_rotation(ClusterLayout(directory), [replica.name for replica in config.replicas])

        def restore_survivor(kind=RestoreKind.COPY, name="restored"):
            addresses = plan_addresses(base_port=old_port if evidence == "hosts" else new_port)
            return restore_backup(
                survivor,
                RestoreRequest(tmp_path / name, kind, addresses=tuple(addresses)),
                receipts_directories=[directory / "administrator"] if evidence == "receipts" else [],
            )

        async def restore_while_serving():
            port = getattr(config.address, evidence if evidence == "supervisor_port" else "admin_port")
            async with serve_internal_routes(config, port, []):
                await asyncio.to_thread(restore_survivor)

        with pytest.raises(InputError, match="replica-1 of the backup's cluster still runs"):
            asyncio.run(restore_while_serving())
        takeover = restore_survivor(RestoreKind.TAKEOVER, "taken-over")
        assert takeover.backup_version == 0
        shutil.rmtree(takeover.repository)  # only a fork checks that the original has stopped
        fork = restore_survivor()
        assert (fork.kind, fork.backup_version) == (RestoreKind.COPY, 0)
