"""`keys replace --min-generation` takes the generation that devices have."""

import asyncio
from types import SimpleNamespace

from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.server.admin import api
from fleetgrad.server.admin.changes.server_keys import KeyService
from tests.server.operator_harness import ArchiveCluster


def test_proposed_generation_exceeds_min_generation(tmp_path, monkeypatch):
    cluster = ArchiveCluster(tmp_path, monkeypatch)
    config = load_replica_config(ClusterLayout(cluster.directory).get_replica_config_path("replica-0"))
    service = KeyService(config, None, SimpleNamespace(state=cluster.archive.state), cluster)

    async def commit_write(request):
        return cluster.answer_request(request)

    request = api.ProposeServerKey(api.WriteId(bytes(16), cluster.archive.head_index), 2**40)
    asyncio.run(service.change_keys(request, commit_write))
    assert cluster.archive.state.keys.proposed.generation == 2**40 + 1
