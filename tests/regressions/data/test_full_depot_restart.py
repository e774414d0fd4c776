"""Depots start on full disks, where the replay of their journals needs space."""

import os
import signal
import time

from support import (KIB, MIB, capture_error, check_precondition, find_read_error, format_result,
                     make_depot_option, run_command, wait_until, write_files)

DEPOT_NAMES = ("ssd-0", "ssd-1", "ssd-2")


def test_full_depots_restart_after_sigkill(cluster):
    """Full depots start after SIGKILL, although their journals name released allocations."""
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2)
    for name in DEPOT_NAMES:
        device = cluster.create_loop_device(name, "ext4")
        run_command("tune2fs", "-m", 0, device)  # A packaged depot cannot use root's blocks.
        cluster.replace_disk(name, device)
    time.sleep(3)
    mount = cluster.mounts[0]
    write_files(mount / "small", 120, 120 * KIB)
    for path in mount.glob("small*"):
        path.unlink()
    check_precondition(wait_until(lambda: cluster.get_used_mib("ssd") == 0, 20),
                       "the space of the deleted files was not freed")
    time.sleep(5)
    content = os.urandom(5 * MIB)
    (mount / "file").write_bytes(content)
    error = capture_error(write_files, mount / "large", 200, 8 * MIB)
    check_precondition(error == "ENOSPC", f"filling the tier gave {error}")

    cluster.stop_processes(*DEPOT_NAMES, signal_number=signal.SIGKILL)
    results = [cluster.start_all(check=False) for _ in range(3)]
    assert results[-1].returncode == 0, (
        f"third start: {format_result(results[-1])}; "
        f"running={[name for name in DEPOT_NAMES if cluster.get_processes()[name]['running']]}")
    assert find_read_error(cluster.mounts[1] / "file", content) is None


def test_depots_start_after_power_loss_on_externally_filled_disks(cluster):
    """Bytes that only the journals hold survive a start without space, and return with space."""
    cluster.create("--no-throttle", make_depot_option(ssd=3), mount_count=2)
    for name in DEPOT_NAMES:
        cluster.replace_disk(name, "-t", "tmpfs", "-o", "size=200M", "tmpfs")
    contents = {"small": os.urandom(100 * KIB), "large": os.urandom(5 * MIB)}
    (cluster.mounts[0] / "small").write_bytes(contents["small"])
    unsynced_paths = [path for name in DEPOT_NAMES
                      for path in (cluster.get_disk(name) / "allocations").iterdir()]
    (cluster.mounts[0] / "large").write_bytes(contents["large"])

    cluster.kill_by_name(*DEPOT_NAMES)
    for path in unsynced_paths:
        path.unlink()
    for name in DEPOT_NAMES:
        error = capture_error((cluster.get_disk(name) / "filler").write_bytes, bytes(200 * MIB))
        check_precondition(error == "ENOSPC", f"filling the disk gave {error}")
    result = cluster.start_all(check=False)
    assert result.returncode == 0, format_result(result)
    assert find_read_error(cluster.mounts[1] / "large", contents["large"]) is None

    for name in DEPOT_NAMES:
        (cluster.get_disk(name) / "filler").unlink()
    assert find_read_error(cluster.mounts[1] / "small", contents["small"]) is None
    assert wait_until(lambda: cluster.get_health() == "ok", 30)
    assert "is damaged" not in cluster.read_logs("ssd-*")
