"""Provisioning files with the root key, and without a private key."""

import json
from dataclasses import replace

import pytest

from fleetgrad.agent.identity import read_identity, write_identity
from fleetgrad.errors import InputError
from fleetgrad.protocol.envelope import derive_public_key
from tests.server.operator_harness import ArchiveCluster

OWN_KEY, OTHER_KEY = bytes(range(32)), bytes(range(1, 33))


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    return ArchiveCluster(tmp_path, monkeypatch)


def enrol_devices(cluster, private_keys, *options):
    rows = [f"{name},{derive_public_key(key).hex() if key else ''}" for name, key in private_keys.items()]
    (path := cluster.root / "devices.csv").write_text("\n".join(["name,public_key", *rows]))
    return cluster.run_command(
        "agents", "enrol", path, "--output-directory", cluster.root / "files", *options
    )


def test_device_with_its_own_key_gets_a_file_without_a_private_key(cluster):
    path = cluster.root / "files" / "unit-1.json"
    for expected_count in (1, 0):
        report = enrol_devices(cluster, {"unit-1": OWN_KEY, "unit-2": None})
        assert (report["provisioned_count"], report["own_key_file_count"]) == (expected_count, 1)
        assert "private_key" not in json.loads(path.read_text())
        generated = read_identity(path.with_name("unit-2.json"))
        assert read_identity(path, OWN_KEY) == replace(generated, name="unit-1", private_key=OWN_KEY)
        assert generated.root == cluster.archive.state.keys.root
        path.unlink()  # as after an interruption between the commit and the file


def test_own_key_never_overwrites_a_private_key(cluster):
    enrol_devices(cluster, {"device": None})
    identity = read_identity(path := cluster.root / "files" / "device.json")
    enrol_devices(cluster, {"device": identity.private_key})
    assert read_identity(path) == identity
    for private_key in (OWN_KEY, OTHER_KEY):
        enrol_devices(cluster, {"device": private_key}, "--replace-keys")
        assert read_identity(path, private_key).private_key == private_key
    assert identity.private_key.hex() in "".join(file.read_text() for file in path.parent.glob("*.invalid"))


@pytest.mark.parametrize("first_key", [OWN_KEY, None], ids=["own", "generated"])
def test_rotation_to_an_own_key_writes_its_file(cluster, first_key):
    enrol_devices(cluster, {"device": first_key})
    identity = read_identity(path := cluster.root / "files" / "device.json", first_key)
    command = "agents", "rotate-key", "device", "--output-directory", path.parent, "--public-key"
    for _ in range(2):
        record = cluster.run_command(*command, public_key := derive_public_key(OTHER_KEY).hex())
        assert record["public_key"] == public_key
        assert read_identity(path, OTHER_KEY) == replace(identity, private_key=OTHER_KEY)
    with pytest.raises(InputError, match="--reuse-keys"):
        cluster.run_command(*command, derive_public_key(identity.private_key).hex())
    assert json.loads(path.read_text())["public_key"] == public_key


def test_update_adds_the_root_and_keeps_every_other_field(cluster):
    enrol_devices(cluster, {"unit-1": OWN_KEY, "unit-2": None})
    paths = sorted((cluster.root / "files").iterdir())
    expected = [json.loads(path.read_text()) | {"vendor": [1]} for path in paths]
    for path, document in zip(paths, expected, strict=True):
        new_names = {"root_public_key", "fleet_id", "key_generation"}
        path.write_text(
            json.dumps({name: value for name, value in document.items() if name not in new_names})
        )
    for updated_count in (2, 0):
        report = cluster.run_command("keys", "update-files", cluster.root / "files")
        assert report == {"file_count": 2, "updated_count": updated_count}
        assert [json.loads(path.read_text()) for path in paths] == expected


def test_update_leaves_foreign_files_unchanged_and_fails(cluster):
    enrol_devices(cluster, {"device": None})
    identity = replace(read_identity(path := cluster.root / "files" / "device.json"), root=None)
    write_identity(path, identity)
    write_identity(path.with_name("other-key.json"), replace(identity, private_key=OTHER_KEY))
    for name, text in [("list", "[]"), ("empty", ""), ("object", "{}")]:
        path.with_name(f"{name}.json").write_text(text)
    with pytest.raises(InputError, match="failed_count=4 of file_count=5"):
        cluster.run_command("keys", "update-files", path.parent)
    assert read_identity(path).root and not read_identity(path.with_name("other-key.json")).root
    with pytest.raises(InputError, match=r"no \.json file"):
        cluster.run_command("keys", "update-files", cluster.operators[0])


def test_rehearsal_updates_only_its_own_files(cluster):
    enrol_devices(cluster, {"real": None})
    text = (path := cluster.root / "files" / "real.json").read_text()
    cluster.restore_repository("--allow-running-original")
    enrol_devices(cluster, {"test": None})
    with pytest.raises(
        InputError, match=r"failed_count=1 of file_count=2.*real\.json.*this cluster is a rehearsal"
    ):
        cluster.run_command("keys", "update-files", path.parent)
    assert path.read_text() == text
