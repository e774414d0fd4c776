"""Removes what a cluster has left, without a path lookup inside any of its mounts."""

import contextlib
import ctypes
import os
import signal
from pathlib import Path

from harness.commands import run_command

MNT_FORCE, MNT_DETACH = 1, 2


def list_mounts(directory: Path) -> list[list[str]]:
    """Return [source, mount_point] of each mount below `directory`, parents first."""
    rows = [line.split()[:2] for line in Path("/proc/self/mounts").read_text().splitlines()]
    return sorted((row for row in rows if row[1].startswith(f"{directory}/")),
                  key=lambda row: row[1])


def unfreeze_disks(directory: Path) -> None:
    for source, mount_point in list_mounts(directory):
        if source.startswith("/dev/loop"):
            run_command("fsfreeze", "--unfreeze", mount_point, timeout=10, check=False)


def detach_mounts(directory: Path) -> None:
    # A parent is detached first, with its submounts, so that no path lookup enters a mount.
    for _, mount_point in list_mounts(directory):
        ctypes.CDLL(None).umount2(mount_point.encode(), MNT_FORCE | MNT_DETACH)


def detach_loop_devices(directory: Path) -> None:
    for path in Path("/sys/block").glob("loop*/loop/backing_file"):
        with contextlib.suppress(OSError):
            if path.read_text().startswith(f"{directory}/"):
                run_command("losetup", "--detach", f"/dev/{path.parts[3]}", check=False)


def kill_daemons(directory: Path) -> list[int]:
    """Kill the daemons whose configuration is below `directory`, and return their PIDs."""
    config_arguments = f"\0--config\0{directory}/".encode()
    pids = []
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            if config_arguments in Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(pid, signal.SIGKILL)
                pids.append(pid)
    return pids
