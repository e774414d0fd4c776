"""The change feed and packaging/incremental-rsync."""

import contextlib
import os
import subprocess
import time

import pytest

from support import (MIB, SOURCE_DIRECTORY, check_precondition, create_directory, make_depot_option,
                     run_command, wait_until)

SCRIPT = SOURCE_DIRECTORY / "packaging/incremental-rsync"


def create_cluster(cluster):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3, 9))
    return cluster.mounts[0]


def run_backup(cluster, source, check=True):
    return run_command("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
                       SCRIPT.resolve(), source, cluster.directory / "backup",
                       cluster.directory / "cursor", check=check)


def list_differences(cluster, source):
    return run_command("diff", "-rq", source, cluster.directory / "backup", check=False).stdout


@contextlib.contextmanager
def mount_snapshot(cluster, name):
    mount_point = create_directory(cluster.directory / f"snapshot-{name}")
    with subprocess.Popen([cluster.binary, "mount", "--config", cluster.get_config_path("mount0"),
                           "--mount-point", mount_point, "--snapshot", name]) as process:
        try:
            check_precondition(wait_until(mount_point.is_mount, 20), f"{name} is not mounted")
            yield mount_point
        finally:
            process.terminate()


@pytest.mark.parametrize("is_written_after_snapshot", [True, False], ids=["late_write", "control"])
def test_backup_of_snapshot_mounts_misses_no_file(cluster, is_written_after_snapshot):
    """SU8: a snapshot's mount gives the cursor of that snapshot, or refuses to give one."""
    root = create_cluster(cluster)
    if not is_written_after_snapshot:
        (root / "file").write_text("content")
    cluster.run_exnode("snapshot", "create", "monday")
    if is_written_after_snapshot:
        (root / "file").write_text("content")
    with mount_snapshot(cluster, "monday") as snapshot:
        if run_backup(cluster, snapshot, check=False).returncode != 0:
            return
    cluster.run_exnode("snapshot", "create", "tuesday")
    with mount_snapshot(cluster, "tuesday") as snapshot:
        run_backup(cluster, snapshot)
        assert not list_differences(cluster, snapshot)


@pytest.mark.parametrize("later_size", [4 * MIB, 0], ids=["later_write", "control"])
def test_usage_on_snapshot_mount_is_that_of_the_snapshot(cluster, later_size):
    """SU8: `usage` of a project's root on a snapshot's mount leaves out later files, or fails."""
    lab = create_directory(create_cluster(cluster) / "lab")
    cluster.run_exnode("project", "create", "lab", lab)
    (lab / "old").write_bytes(bytes(MIB))
    cluster.run_exnode("snapshot", "create", "monday")
    (lab / "new").write_bytes(bytes(later_size))
    with mount_snapshot(cluster, "monday") as snapshot:
        result = cluster.run_exnode("usage", snapshot / "lab", "--json", check=False)
    assert result.returncode != 0 or f'"bytes":{MIB},' in result.stdout, result.stdout


@pytest.mark.parametrize("runs_backup", [True, False], ids=["backup", "control"])
def test_backup_does_not_reheat_cold_files(cluster, runs_backup):
    """SU9: the script reads with O_NOATIME, as docs/rules.md advises for a backup."""
    root = create_cluster(cluster)
    (root / "cold").write_bytes(bytes(MIB))
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text('[[rule]]\nname = "hot"\naccessed_within = "4s"\npolicy = "mirror"\n'
                          '[[rule]]\nname = "cold"\nunaccessed_for = "5s"\npolicy = "capacity"\n')
    cluster.run_exnode("rules", "apply", rules_path)

    def get_policy():
        return os.getxattr(root / "cold", "user.exnode.policy").decode()

    check_precondition(wait_until(lambda: get_policy() == "capacity", 20), "the file did not cool")
    time.sleep(5)  # Longer than min_residence.
    if runs_backup:
        run_backup(cluster, root)
    is_reheated = wait_until(lambda: get_policy() == "mirror", 5)
    assert not is_reheated
