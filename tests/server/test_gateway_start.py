"""review-13 (0.8.0): no request waits for a gateway's first read of the used sequence numbers."""

import asyncio
import sqlite3

import pytest

from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.server.gateway import __main__ as gateway
from fleetgrad.storage.archive import DamagedArchiveError
from fleetgrad.storage.decision_store import DecisionStore
from tests.server.operator_harness import ArchiveCluster


@pytest.mark.parametrize("error_type", [None, DamagedArchiveError, sqlite3.DatabaseError])
def test_gateway_loads_the_sequences_before_it_binds_its_port(tmp_path, monkeypatch, error_type):
    """stop-11: it also binds the port if that load fails."""
    cluster, loads = ArchiveCluster(tmp_path, monkeypatch), []
    config = load_replica_config(ClusterLayout(cluster.directory).get_replica_config_path("replica-0"))
    config.archive_path.parent.mkdir(parents=True, exist_ok=True)
    config.archive_path.symlink_to(cluster.archive.path)
    load_sequences = DecisionStore._load_highest_sequences

    def refuse_port(host, port):
        raise OSError(f"load_count={len(loads)}")

    def record_load(*arguments):
        loads.append(1)
        if error_type:
            raise error_type("round_index=1 is damaged")
        return load_sequences(*arguments)

    monkeypatch.setattr(DecisionStore, "_load_highest_sequences", record_load)
    monkeypatch.setattr(gateway, "UdpListener", refuse_port)
    with pytest.raises(OSError, match="load_count=1"):
        asyncio.run(gateway.serve_gateway(config, 0))
