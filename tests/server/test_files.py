from fleetgrad.server.files import get_staging_path, write_file_durably


def test_existing_staging_file_does_not_give_its_mode_to_a_private_file(tmp_path):
    path = tmp_path / "key"
    get_staging_path(path).touch()
    get_staging_path(path).chmod(0o666)
    write_file_durably(path, b"secret")
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"secret", 0o600)
