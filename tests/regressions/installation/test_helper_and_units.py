"""AS9 and AS10: the mount helper and the systemd units."""

import os
import shutil
import socket
import subprocess

import pytest

from host_settings import enter_private_namespaces
from support import (SOURCE_DIRECTORY, check_precondition, create_directory, format_result,
                     make_depot_option, run_command)

PACKAGING_DIRECTORY = SOURCE_DIRECTORY / "packaging"
NOBODY_ID = 65534


def create_cluster(cluster, *options):
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--meta-nodes=1", "--migrators=1",
                   make_depot_option(3), *options)


def mount_snapshot(cluster, command_prefix=(), cwd="/"):
    """Creates a cluster and a snapshot, and runs the helper for that after `command_prefix`."""
    enter_private_namespaces()
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")  # For the helper's lock file.
    create_cluster(cluster)
    cluster.run_exnode("snapshot", "create", "nightly")
    run_command("env", f"PATH={cluster.binary.parent}:{os.environ['PATH']}",
                f"EXNODE_MOUNT_LOG={cluster.directory}/mount.log", *command_prefix, "sh",
                PACKAGING_DIRECTORY / "mount.exnode", cluster.get_config_path("mount0"),
                create_directory(cluster.directory / "nightly"), "-o", "snapshot=nightly", cwd=cwd)


@pytest.mark.parametrize("directory_name", [pytest.param("mnt0", id="live_mount"),
                                            pytest.param(".", id="control")])
def test_daemon_leaves_the_callers_directory(cluster, directory_name):
    """The live file system can be unmounted after `mount` has run in it for a snapshot."""
    mount_snapshot(cluster, cwd=cluster.directory / directory_name)
    result = run_command("umount", cluster.mounts[0], check=False)
    assert result.returncode == 0, format_result(result)


@pytest.mark.parametrize("flock_options", [pytest.param([], id="inherited_descriptor"),
                                           pytest.param(["--close"], id="control")])
def test_daemon_closes_the_callers_descriptors(cluster, flock_options):
    """The lock of `flock FILE mount ...` ends when `mount` has returned."""
    lock_path = cluster.directory / "backup.lock"
    # Descriptor 3 is taken, so that the lock's descriptor is not one that the helper replaces.
    mount_snapshot(cluster, ["sh", "-c", 'exec "$@" 3</dev/null', "sh", "flock", *flock_options,
                             lock_path])
    result = run_command("flock", "--timeout", 5, lock_path, "true", check=False)
    assert result.returncode == 0, f"{lock_path} is still locked"


def list_boot_predecessors(cluster, unit_name):
    """Returns the units that systemd orders before multi-user.target if `unit_name` is enabled."""
    unit_directory = create_directory(cluster.directory / "units")
    shutil.copy(PACKAGING_DIRECTORY / unit_name, unit_directory)
    wants_directory = create_directory(unit_directory / "multi-user.target.wants")
    (wants_directory / unit_name).symlink_to(f"../{unit_name}")
    dump = run_command("env", f"SYSTEMD_UNIT_PATH={unit_directory}:", "systemd", "--test",
                       "--system", "--unit=multi-user.target", "--no-pager", user=NOBODY_ID).stdout
    lines = dump.split("-> Unit multi-user.target:")[1].split("-> Unit ")[0].splitlines()
    return [line.split()[1] for line in lines if line.split()[:1] == ["After:"]]


@pytest.mark.parametrize("role, name, unit_name", [
    pytest.param("migrator", "migrator0", "exnode-migrator.service", id="migrator"),
    pytest.param("archiver", "archiver0", "exnode-archiver.service", id="archiver"),
    pytest.param("depot", "ssd-0", "exnode-depot@.service", id="control")])
def test_boot_finishes_without_metadata_nodes(cluster, role, name, unit_name):
    """The daemon sends READY=1 within 30 s, unless multi-user.target does not wait for that."""
    create_cluster(cluster, "--archiver")
    cluster.stop_processes(name, "mount0")
    cluster.stop_processes("meta0")
    check_precondition("Type=notify" in (PACKAGING_DIRECTORY / unit_name).read_text(),
                       f"{unit_name} does not have Type=notify")
    socket_path = str(cluster.directory / "notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notify_socket:
        notify_socket.bind(socket_path)
        notify_socket.settimeout(30)
        subprocess.Popen([cluster.binary, role, "--config", cluster.get_config_path(name)],
                         env={"NOTIFY_SOCKET": socket_path})
        try:
            message = notify_socket.recv(256)
        except TimeoutError:
            message = b""
    assert b"READY=1" in message or unit_name not in list_boot_predecessors(cluster, unit_name), \
        f"multi-user.target waits for {unit_name}, which is not ready after 30 s"
