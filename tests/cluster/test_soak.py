import pytest

from fleetgrad.bench.soak import run_soak_benchmark
from fleetgrad.errors import InputError


@pytest.mark.cluster
@pytest.mark.fault
def test_soak_benchmark_verifies_every_archive():
    result = run_soak_benchmark(version_count=200, paused_round_count=20)
    assert [sample["version"] for sample in result["samples"]][4:7] == [100, 100, 120]
    assert 0 < result["served_fetch_count"] <= result["sent_fetch_count"]
    assert result["archive_bytes_per_version"] > 1000
    assert result["replica_disk_bytes"] > 10**6 and result["rejoin_seconds"] > 0


@pytest.mark.parametrize("options", [{"round_size": 0}, {"enrolled": 9}, {"retention_days": float("nan")}])
def test_invalid_size_is_refused(options):
    with pytest.raises(InputError, match="round_size="):
        run_soak_benchmark(**options)
