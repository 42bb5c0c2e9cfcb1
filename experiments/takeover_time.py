"""Time `backup restore --take-over` from a MinIO repository (journal/decisions/takeover-speed.md).

    python -m experiments.takeover_time DIRECTORY ENROLLED ROUND_SIZE ROUND_COUNT [PYTHON...]

The first call fills the repository with one object and one witness for each entry, as a live cluster does.
Each `PYTHON`, by default this one, then takes it over, and the result is compared with the generated log.
"""

import contextlib
import json
import os
import resource
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path

from msgspec.structs import replace

from fleetgrad.bench.soak_study.rounds import RoundGenerator
from fleetgrad.config.coordinator import CoordinatorConfig
from fleetgrad.config.replica import ClusterLayout, load_replica_config
from fleetgrad.config.scenario import JobConfig
from fleetgrad.coordinator.entries import Enrolment, decode_entry
from fleetgrad.deployment.addresses import plan_addresses
from fleetgrad.deployment.creation import create_cluster
from fleetgrad.repository.objects import create_successor
from fleetgrad.server.archiver.verification import verify_archive
from fleetgrad.server.tls import load_server_private_key
from fleetgrad.storage.archive import Archive
from fleetgrad.storage.repository_history import list_repository_links, open_repositories
from tests.repository.minio import MinioServer


def open_initial_archive(directory: Path) -> contextlib.closing[Archive]:
    config = load_replica_config(ClusterLayout(directory).get_replica_config_path("replica-2"))
    return contextlib.closing(Archive(config.initial_archive_path))


def iterate_labelled_enrolments(rounds: RoundGenerator):
    state = rounds.state
    for data in rounds.iterate_enrolments():
        devices = [
            replace(device, labels={"region": f"region-{index % 40}", "model": f"model-{index % 7}"})
            for index, device in enumerate(decode_entry(data).body.devices)
        ]
        rounds.state = state
        yield rounds._create_entry(Enrolment(devices))
        state = rounds.state


def fill_repository(directory: Path, url: str, enrolled: int, round_size: int, round_count: int) -> list:
    job = JobConfig(coordinator=CoordinatorConfig(target_round_size=round_size))
    layout = create_cluster(directory / "cluster", job, plan_addresses(), repository_url=url)
    key = load_server_private_key(load_replica_config(layout.get_replica_config_path("replica-0")))
    with open_initial_archive(layout.directory) as archive:
        [repository] = open_repositories(list_repository_links(archive), key)
        rounds, head = RoundGenerator(archive, 0, enrolled), repository.read_head()
    round_entries = (rounds.create_round(is_paused=False) for _ in range(round_count))
    with ThreadPoolExecutor(8) as executor:
        futures = []
        for data in chain(iterate_labelled_enrolments(rounds), round_entries):
            head = create_successor(head, head.deployment, (data,))
            futures.append(
                executor.submit(lambda o: repository.create_witness(repository.append_object(o)), head)
            )
            if len(futures) > 32:
                futures.pop(0).result()
        for future in futures:
            future.result()
    return [head.head_index, head.head_hash.hex(), rounds.coefficients.digest.hex()]


def main(directory: Path, enrolled: int, round_size: int, round_count: int, interpreters: list[str]) -> None:
    restored, expected_path = directory / "restored", directory / "expected.json"
    with MinioServer(directory / "minio") as minio:
        os.environ.update(minio.environment)
        if not expected_path.exists():
            expected = fill_repository(directory, minio.url, enrolled, round_size, round_count)
            expected_path.write_text(json.dumps(expected))
        head_index, head_hash, policy_digest = json.loads(expected_path.read_text())
        key_path = ClusterLayout(directory / "cluster").recovery_key_path
        options = [minio.url, "--take-over", "--recovery-key", key_path, "--directory", restored]
        for interpreter in interpreters:
            command = [*interpreter.split(), "-m", "fleetgrad", "backup", "restore", *options]
            start_time, start_usage = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
            subprocess.run(command, check=True, capture_output=True)
            seconds, usage = time.monotonic() - start_time, resource.getrusage(resource.RUSAGE_CHILDREN)
            with open_initial_archive(restored) as archive:
                assert archive.find_hash(head_index).hex() == head_hash
                assert archive.get_coefficients(archive.state.version).digest.hex() == policy_digest
                assert archive.count_enrolled_agents() == enrolled
                path = Path(archive.connection.execute("PRAGMA database_list").fetchone()[2])
            result = {
                "interpreter": interpreter,
                "restore_seconds": round(seconds, 1),
                "cpu_seconds": round(sum(usage[:2]) - sum(start_usage[:2]), 1),
                "archive_megabytes": path.stat().st_size // 10**6,
            }
            if os.environ.get("VERIFY_ARCHIVE"):
                start_time = time.monotonic()
                verify_archive(path)
                result["verification_seconds"] = round(time.monotonic() - start_time, 1)
            print(json.dumps(result), flush=True)
            shutil.rmtree(restored)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:5]), sys.argv[5:] or [sys.executable])
