"""Every history that made the restores of releases before 0.8.0 lose, reverse or invent a change.

Each runs twice: with a repository, where a takeover must continue production's log exactly, and with the
receipts of those releases, where a restore must apply nothing and list each change that it lacks.
journal/decisions/restore-from-the-repository.md maps the earlier tests to these histories.
"""

import os
import shutil

import pytest

from fleetgrad.repository.errors import FencedError
from tests.deployment.restore.harness import (
    create_rotation,
    restore_with_receipts,
    suspend_repository,
    use_receipts,
)

ALL = "rotate quarantine exclude rollback revoke"
HISTORIES = {
    "one_cluster": f"backup {ALL} pause configure",
    "moved_directory": f"backup revoke move {ALL}",
    "older_backup": "backup revoke backup rotate move restore share move",
    "chained_restores": f"backup {ALL} restore version backup restore backup",
    "changes_after_a_restore": f"backup restore {ALL} move restore enrol",
    "repeated_after_a_restore": f"backup {ALL} restore backup restore hour {ALL}",
    "outdated_values": "backup rotate quarantine exclude label enrol restore start relabel release backup",
    "values_set_back": "backup quarantine label rotate restore release relabel reuse",
    "alternating_quarantine": "backup version quarantine restore version release restore backup",
    "quarantine_after_a_release": "backup quarantine release quarantine relabel restore backup",
    "superseded_rotations": "backup rotate rotate restore backup restore label restore rotate",
    "repeated_after_end": "quarantine exclude backup release include restore hour quarantine exclude restore",
    "nested_exclusions": "label exclude backup exclude-part restore include restore include-part",
    "ended_exclusion": "exclude backup include backup restore stop start",
    "exclusion_set_again": "exclude backup include restore exclude start",
    "pilot_between_restores": "share backup hour restore hour share hour",
    "rollback_ancestry": "backup weights rollback weights rollback-last restore version",
    "replica_clock_ahead": "hour version backup rotate hour-back restore revoke",
    "replaced_server_key": "backup revoke replace-key start backup replace-key quarantine",
    "test_cluster": f"backup test {ALL} backup return",
    "unmarked_test_cluster": f"backup unmarked-test {ALL} rotate return unmarked-test return restore backup",
    "abandoned_restore": f"backup unmarked-test {ALL} start hour return version backup rotate restore backup",
    "abandoned_inverse": f"backup unmarked-test include quarantine release rotate reuse hour return {ALL}",
    "abandoned_end": "exclude backup unmarked-test include stop hour return version backup exclude",
    "return_to_the_original": "backup unmarked-test quarantine release backup hour return quarantine",
    "clone": f"backup clone {ALL} return",
}
COMMANDS = {
    "revoke": "agents revoke b",
    "quarantine": "agents quarantine a",
    "release": "agents release a",
    "exclude": "rollout set 0 --label site=north",
    "include": "rollout set 1 --label site=north",
    "exclude-part": "rollout set 0 --label site=north --label opt_out=yes",
    "include-part": "rollout set 1 --label site=north --label opt_out=yes",
    "stop": "rollout set 0",
    "share": "rollout set 0.5",
    "start": "rollout set 1",
    "rollback": "training rollback 0",
    "pause": "training pause --reason poisoning",
    "configure": "training configure max_version_lag=7",
}
RESTORE_OPTIONS = {
    "restore": [],
    "replace-key": ["--replace-server-key"],
    "test": ["--allow-running-original"],
    "unmarked-test": [],
}
NAMES = [pytest.param(name, marks=[pytest.mark.slow] * (name != "abandoned_restore")) for name in HISTORIES]


class History:
    def __init__(self, cluster, advance_clock):
        self.cluster, self.advance_clock = cluster, advance_clock
        self.backups, self.production_directory = [], cluster.directory
        self.first_key = cluster.read_state()[0]["a"].public_key

    def run_step(self, step):
        cluster = self.cluster
        if step == "backup":
            self.backups.append(cluster.create_backup(f"backup-{len(self.backups)}"))
        elif step == "move":
            cluster.operators[:] = [
                path.rename(cluster.root / os.urandom(4).hex()) for path in cluster.operators
            ]
        elif step == "return":
            cluster.open_cluster(self.production_directory)
        elif step == "clone":
            directory = shutil.copytree(cluster.directory, cluster.root / "clone")
            self.run_step("share")  # production writes first
            cluster.open_cluster(directory)
        elif step in ("hour", "hour-back"):
            self.advance_clock(3600 if step == "hour" else -3600)
        elif step in ("version", "weights"):
            (cluster.commit_version if step == "version" else cluster.change_weights)()
            cluster.upload_log()
        else:
            cluster.run_command(*self.create_command(step))

    def create_command(self, step):
        if step in ("label", "relabel"):
            path = self.cluster.root / "labels.csv"
            path.write_text(f"name,opt_out\na,{'yes' * (step == 'label')}")
            return "agents", "enrol", path
        return {
            "enrol": ("agents", "enrol", self.cluster.write_devices({"c": "north"}), "--replace-keys"),
            "rotate": create_rotation(),
            "reuse": ("agents", "rotate-key", "a", "--public-key", self.first_key, "--reuse-keys"),
            "rollback-last": ("training", "rollback", self.cluster.archive.state.version),
        }.get(step) or COMMANDS[step].split()


def read_log(cluster):
    return cluster.archive.read_entries(1, cluster.archive.head_index)


def read_settings(cluster):
    state = cluster.archive.state
    return (
        cluster.read_state(),
        state.policy_digest,
        state.operator_pause_reason,
        state.config,
        state.rollout.key,
    )


@pytest.mark.parametrize("name", NAMES)
def test_takeover_continues_exactly_the_log_of_production(cluster, advance_clock, name):
    history, max_version = History(cluster, advance_clock), 0
    fork_options = ["--abandon-forks"] * ("unmarked-test" in HISTORIES[name])
    for step in [*HISTORIES[name].split(), "return", "restore"]:
        if step in ("restore", "replace-key"):
            expected_log, expected_settings, old_key = (
                read_log(cluster),
                read_settings(cluster),
                cluster.public_key,
            )
            shutil.rmtree(cluster.directory)
            assert cluster.take_over(*RESTORE_OPTIONS[step], *fork_options)["version"] > max_version
            new_count = 2 + (step == "replace-key")  # the stop, the restore, and the record of the key
            assert (read_log(cluster)[:-new_count], read_settings(cluster)) == (
                expected_log,
                expected_settings,
            )
            assert (cluster.public_key == old_key) == (step == "restore")
            rollout, history.production_directory = cluster.archive.state.rollout, cluster.directory
            assert not any(share.fraction for share in (rollout, *rollout.label_shares))
        elif step == "test":
            cluster.restore_backup(history.backups[0], *RESTORE_OPTIONS[step])
        elif step == "unmarked-test":  # only a restore that cannot read the repository leaves production
            with suspend_repository(cluster):
                cluster.restore_backup(history.backups[0], "--fork")
        elif cluster.directory.name == "clone" and step != "return":
            with pytest.raises(FencedError):
                history.run_step(step)
        else:
            history.run_step(step)
        if name != "test_cluster":  # devices reject its key, so they see none of its versions
            max_version = max(max_version, cluster.archive.state.version)


def read_property(cluster, step):
    """Return the value that the command `step` sets, or None if every such command must be listed."""
    devices = cluster.read_state()[0]
    if step in ("quarantine", "release"):
        return devices["a"].is_quarantined
    if step in ("enrol", "rotate", "reuse", "label", "relabel"):
        device = devices.get("c" if step == "enrol" else "a")
        return (device.public_key, device.labels) if device else ()
    return devices["b"].is_revoked if step == "revoke" else None


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0"])
@pytest.mark.parametrize("name", NAMES)
def test_restore_applies_no_receipt_and_lists_each_missing_change(cluster, advance_clock, name, release):
    history, records, changes = History(cluster, advance_clock), use_receipts(cluster, release), []
    backup_contents, key_options = [], ["--replace-server-key"] * (name == "replaced_server_key")

    def restore_backup(index, options):
        report = restore_with_receipts(cluster, history.backups[index], *options)
        log, expected_settings = backup_contents[index]
        assert read_settings(cluster) == expected_settings and "is missing" in report["warning"]
        listed_names = {os.path.basename(change["receipt"]) for change in report["unapplied_changes"]}
        for step, value, path, entry in changes:
            if entry in log:
                assert path.name not in listed_names, step
            elif value is None or value != read_property(cluster, step):
                assert path.name in listed_names, step

    for step in HISTORIES[name].split():
        if step in RESTORE_OPTIONS:
            restore_backup(0, RESTORE_OPTIONS[step])
            if "test" not in step:
                history.production_directory = cluster.directory
        else:
            history.run_step(step)
            changes += [(step, read_property(cluster, step), *record) for record in records[len(changes) :]]
        if step == "backup":
            backup_contents.append((read_log(cluster), read_settings(cluster)))
    assert changes
    for index in range(len(history.backups)):
        restore_backup(index, key_options)
