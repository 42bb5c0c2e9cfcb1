"""The steps of the live faults, on processes that only sleep."""

import random
import signal
import subprocess
from types import SimpleNamespace

import psutil
import pytest

from tests.cluster.harness import wait_until
from tests.faults.live.failpoints import Failpoints
from tests.faults.live.injector import Injector

NAMES = ["replica-0", "replica-1", "replica-2"]


@pytest.fixture
def learners():
    children = {name: subprocess.Popen(["sleep", "600"]) for name in NAMES}
    yield {name: psutil.Process(child.pid) for name, child in children.items()}
    for child in children.values():
        child.kill()
        child.wait()


@pytest.fixture
def injector(tmp_path, learners):
    cluster = SimpleNamespace(names=NAMES, list_processes=lambda name: {"learner": learners[name]})
    failpoints = {name: Failpoints(tmp_path / name) for name in NAMES}
    return Injector(SimpleNamespace(cluster=cluster), None, failpoints, random.Random(0))


def list_stopped_names(learners):
    return [name for name, process in learners.items() if process.status() == psutil.STATUS_STOPPED]


def test_one_learner_stays_stopped_if_two_reach_the_stage(injector, learners):
    for name in NAMES[1:]:
        injector.failpoints[name].arm_stage = lambda _, name=name: learners[name].send_signal(signal.SIGSTOP)
    assert [injector.stop_at_stage("before_append")] == list_stopped_names(learners)
    assert not injector.failpoints[NAMES[0]].is_armed("before_append")


@pytest.mark.parametrize("process_name", ["learner", None])
def test_pause_fails_if_another_process_than_etcd_has_exited(injector, learners, process_name):
    injector.cluster.list_processes = lambda name: {process_name or "supervisor": learners[name]}
    learners[NAMES[0]].kill()
    wait_until(lambda: learners[NAMES[0]].status() == psutil.STATUS_ZOMBIE)
    with pytest.raises(AssertionError, match="exited before"), injector.pause_replicas(NAMES, process_name):
        pass


def test_pause_does_not_wait_for_an_etcd_that_has_just_exited(injector, learners):
    injector.cluster.list_processes = lambda name: {"etcd": learners[name]}
    learners[NAMES[0]].kill()
    wait_until(lambda: learners[NAMES[0]].status() == psutil.STATUS_ZOMBIE)
    with injector.pause_replicas(NAMES, "etcd"):
        assert list_stopped_names(learners) == NAMES[1:]
    assert list_stopped_names(learners) == []
