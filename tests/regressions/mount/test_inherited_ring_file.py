"""NW2: CL7 remains if a live parent has opened the file that only the killed ring holds."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from support import MIB, USER_ID, check_precondition, create_file, make_depot_option, run_command

BLOCK_COUNT = 96
MARKER = b"successor"


@pytest.mark.parametrize("is_inherited", [pytest.param(True, id="inherited"),
                                          pytest.param(False, id="control")])
def test_successor_keeps_synced_bytes(cluster, is_inherited):
    cluster.create("--no-throttle", "--depot-capacity=256MiB", make_depot_option(ssd=3),
                   mount_count=2)
    mount, other_mount = cluster.mounts
    program, source = cluster.directory / "ring_overwrite", cluster.directory / "source.c"
    text = Path(__file__).with_name("ring_overwrite.c").read_text()
    open_call = "open(arguments[1], O_WRONLY | O_DIRECT | O_CLOEXEC)"
    source.write_text(text.replace(open_call, "STDIN_FILENO") if is_inherited else text)
    run_command("gcc", "-o", program, source)
    os.truncate(create_file(other_mount / "file", b"", USER_ID), (BLOCK_COUNT + 1) * MIB)
    cluster.run_exnode("limit", "set", "--user", USER_ID, "--bandwidth", "10MB/s")
    time.sleep(3)
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_DIRECT)
    writer = subprocess.Popen([program, mount / "file", "registered"], stdin=descriptor,
                              user=USER_ID)
    os.close(descriptor)
    check_precondition(writer.wait() == -signal.SIGKILL, f"exit_code={writer.returncode}")

    descriptor = os.open(other_mount / "file", os.O_RDWR)
    offsets = range(0, BLOCK_COUNT * MIB, MIB)
    for offset in offsets:
        os.pwrite(descriptor, MARKER, offset)
    os.fsync(descriptor)
    time.sleep(12)
    lost_count = sum(os.pread(descriptor, len(MARKER), offset) != MARKER for offset in offsets)
    assert lost_count == 0, f"{lost_count} of {BLOCK_COUNT} synced writes were replaced"
