"""A restarted majority reaches the recorded commit index without any other writer."""

import pytest

from fleetgrad.server.archiver.client import ArchiveStatus
from fleetgrad.server.supervisor.controller import Observation, Task, Wait, decide_action
from fleetgrad.server.supervisor.markers import Marker
from fleetgrad.server.supervisor.reports import EtcdRole, ReplicaReport, ReplicaState
from fleetgrad.storage.etcd_wal import LogPosition
from tests.cluster.test_membership import A, EtcdMembership

WAIT = Wait(ReplicaState.CATCHING_UP, "replicating the log up to commit_index=36")


@pytest.mark.parametrize(
    ("last_index", "expected"), [(39, Task.FLUSH_COMMIT_INDEX), (36, Task.FLUSH_COMMIT_INDEX), (35, WAIT)]
)
def test_voter_flushes_its_commit_index_but_never_pads_a_short_log(last_index, expected):
    position, config = LogPosition(5, 35, (5, last_index)), EtcdMembership(3).configs[A]
    report = ReplicaReport(A, Marker(), position, ArchiveStatus(1, b"", 0), EtcdRole.FOLLOWER)
    assert decide_action(Observation(config, report, [], disk_owner_name=A, catch_up_index=36)) == expected
