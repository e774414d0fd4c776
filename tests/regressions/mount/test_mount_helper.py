"""packaging/mount.exnode, run in a private mount namespace."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support import check_precondition, libc, make_depot_option, run_command, wait_until

CLONE_NEWNS = 0x20000
META_NAMES = ("meta0", "meta1", "meta2")


def prepare_helper_command(cluster, options):
    """Starts a cluster without its mount, and returns the command that mount(8) would run."""
    cluster.create("--no-throttle", "--migrators", 1, make_depot_option(ssd=3))
    (cluster.mounts[0] / "file").write_text("content")
    cluster.stop_processes("mount0")
    check_precondition(libc.unshare(CLONE_NEWNS) == 0, "cannot create a mount namespace")
    run_command("mount", "--make-rprivate", "/")
    run_command("mount", "--make-rshared", "/")  # As systemd does at boot.
    os.environ.update(PATH=f"{cluster.binary.parent}:{os.environ['PATH']}",
                      EXNODE_MOUNT_LOG=str(cluster.directory / "logs" / "helper.log"),
                      LIBMOUNT_UTAB=str(cluster.directory / "utab"))
    return ["sh", Path(__file__).parents[3] / "packaging" / "mount.exnode",
            cluster.get_config_path("mount0"), cluster.mounts[0], "-o", options]


def start_service():
    """Starts a process in a slave mount namespace, like a systemd unit with PrivateTmp."""
    process = subprocess.Popen(["unshare", "--mount", "--propagation", "slave", "sleep", "60"])
    check_precondition(
        wait_until(lambda: Path(f"/proc/{process.pid}/comm").read_text() == "sleep\n", 30),
        "the service did not start")
    return process


def list_mount_options(pid, mount_point):
    rows = map(str.split, Path(f"/proc/{pid}/mountinfo").read_text().splitlines())
    return [row[5] for row in rows if row[4] == str(mount_point)]


def test_read_only_option_applies_in_every_namespace(cluster):
    """`ro` in fstab also holds for a service that started before the mount."""
    command = prepare_helper_command(cluster, "ro,noexec")
    service = start_service()
    run_command(*command)
    options = list_mount_options(service.pid, cluster.mounts[0])
    result = run_command("nsenter", "--mount", "--target", service.pid, "rm",
                         cluster.mounts[0] / "file", timeout=10, check=False)
    assert "Read-only" in result.stderr, f"rm gave exit_code={result.returncode}; {options=}"
    for pid in service.pid, "self":
        assert list_mount_options(pid, cluster.mounts[0]) == ["ro,nosuid,nodev,noexec,relatime"]


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_repeated_mount_command_stacks_no_mount(cluster, is_interrupted):
    """A second `mount -a`, while the first waits for the metadata nodes, adds no mount."""
    command = prepare_helper_command(cluster, "rw")
    cluster.stop_processes(*META_NAMES)
    # The default configuration has no metrics_address, whose port would stop a second process.
    config_path = cluster.get_config_path("mount0")
    config_path.write_text("".join(line for line in config_path.read_text().splitlines(True)
                                   if not line.startswith("metrics_address")))
    helpers = []
    for _ in range(2):
        helpers.append(subprocess.Popen(command, start_new_session=True))
        time.sleep(2)
    if is_interrupted:
        os.killpg(helpers[0].pid, signal.SIGTERM)
    for name in META_NAMES:
        cluster.start_process(name, check=False)
    wait_until(lambda: all(helper.poll() is not None for helper in helpers), 60)
    exit_codes = [helper.poll() for helper in helpers]
    assert is_interrupted or exit_codes[0] == 0
    time.sleep(3)  # For a further daemon that is still starting.
    mount_count = len(list_mount_options("self", cluster.mounts[0]))
    assert mount_count == 1 and exit_codes[-1] == 0, f"{mount_count=}, {exit_codes=}"


def test_old_mount_process_leaves_successor_mounted(cluster):
    """A process that serves only a bind mount any more does not unmount its former path."""
    command = prepare_helper_command(cluster, "rw")
    run_command("mount", "--make-rprivate", "/")
    run_command("sed", "-i", "/^metrics_address/d", cluster.get_config_path("mount0"))
    cluster.start_process("mount0")
    run_command("mount", "--bind", "--mkdir", cluster.mounts[0], cluster.directory / "volume")
    run_command("umount", cluster.mounts[0])
    run_command(*command)
    cluster.stop_processes("mount0")
    assert (cluster.mounts[0] / "file").read_text() == "content"


def test_mount_with_metrics_address_can_follow_unmount(cluster):
    command = prepare_helper_command(cluster, "rw")
    run_command(*command)
    run_command("umount", cluster.mounts[0])
    run_command(*command)
    assert (cluster.mounts[0] / "file").read_text() == "content"
