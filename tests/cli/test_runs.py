import pytest
from typer.testing import CliRunner

from fleetgrad.cli import demo, simulate
from fleetgrad.errors import InputError


@pytest.mark.parametrize(("module", "arguments"), [(simulate, ["absent.toml"]), (demo, [])])
def test_unusable_output_directory_is_refused_before_the_run(tmp_path, module, arguments):
    (tmp_path / "file").touch()
    arguments = [*arguments, "--output-directory", str(tmp_path / "file" / "output")]
    with pytest.raises(InputError, match="cannot write to output_directory="):
        CliRunner().invoke(module.application, arguments, catch_exceptions=False)


def test_full_output_directory_is_refused_before_the_run(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.TemporaryFile", lambda dir: open("/dev/full", "wb"))  # noqa: SIM115
    arguments = ["absent.toml", "--output-directory", str(tmp_path)]
    with pytest.raises(InputError, match="No space left"):
        CliRunner().invoke(simulate.application, arguments, catch_exceptions=False)
