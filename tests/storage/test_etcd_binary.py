import asyncio

import pytest

from fleetgrad.errors import FleetgradError
from fleetgrad.storage.etcd_binary import find_etcd_binary, get_default_etcd_prefix


@pytest.fixture
def install_etcd(tmp_path, monkeypatch):
    def write_executable(version):
        path = tmp_path / "etcd"
        path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\necho 'Go Version: go1.13.15'\n")
        path.chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path))
        return path

    return write_executable


@pytest.mark.parametrize("version", ["3.4.16", "3.5.21", "3.6.0"])
def test_supported_etcd_on_the_path_is_used(install_etcd, version):
    expected_path = install_etcd(version)
    assert asyncio.run(find_etcd_binary()) == expected_path


@pytest.mark.parametrize("version", ["3.3.25", "3.7.0", "3.40.0"])
def test_unsupported_etcd_on_the_path_is_refused_with_its_version(install_etcd, version):
    install_etcd(version)
    with pytest.raises(FleetgradError, match=f"{version}'; expected version 3.4 to 3.6"):
        asyncio.run(find_etcd_binary())


@pytest.mark.parametrize("listen_host", ["0.0.0.0", "::", "192.0.2.1"])
def test_default_etcd_is_used_only_on_loopback(install_etcd, tmp_path, monkeypatch, listen_host):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    get_default_etcd_prefix().mkdir(parents=True)
    path = install_etcd("3.5.30")
    assert asyncio.run(find_etcd_binary(listen_host)) == path
    path.unlink()
    assert asyncio.run(find_etcd_binary("127.0.0.2")) == tmp_path / "fleetgrad/etcd/bin/etcd"
    with pytest.raises(FleetgradError, match=f"listen_host={listen_host} would expose"):
        asyncio.run(find_etcd_binary(listen_host))
