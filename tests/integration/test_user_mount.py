"""A cluster that an unprivileged user runs, whose mounts fusermount3 makes."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import BIN_DIRECTORY
from support import needs_root
from system_calls import call_libc

USER = 65534  # fusermount3 needs a user that has a name.
CLONE_NEWNS = 0x20000
PR_SET_DUMPABLE = 4
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200

pytestmark = needs_root


def enter_mount_namespace(directory):
    """Give this thread the /dev/fuse and fusectl that udev and systemd set up on a usual host."""
    call_libc("unshare", CLONE_NEWNS)
    subprocess.run(["sh", "-ec", """
        mount --make-rprivate /
        mkdir devices
        mount -t tmpfs tmpfs devices
        mknod --mode 666 devices/fuse c 10 229
        mount --bind devices/fuse /dev/fuse
        mountpoint -q /sys/fs/fuse/connections || mount -t fusectl none /sys/fs/fuse/connections
        """], cwd=directory, check=True)


@pytest.fixture
def run_script():
    """Return a function that runs a shell script as USER in the directory of USER's cluster."""
    def run_as_user(script):
        return executor.submit(
            subprocess.check_output, ["sh", "-ec", script], user=USER, group=USER, extra_groups=[],
            cwd=directory, env={"PATH": f"{directory}:{os.defpath}"}, text=True,
            timeout=60).result()

    with tempfile.TemporaryDirectory() as name, ThreadPoolExecutor(1) as executor:
        directory = Path(name)
        os.chown(directory, USER, USER)
        shutil.copy(BIN_DIRECTORY / "exnode", directory)
        executor.submit(enter_mount_namespace, directory).result()
        try:
            # An archiver would create `cluster` again while a test has renamed it.
            run_as_user("exnode cluster up cluster --mounts 2 --no-throttle --no-archiver")
            yield run_as_user
        finally:
            run_as_user("exnode cluster down cluster")


def test_user_mounts_are_coherent_and_restart_after_a_kill(run_script):
    assert run_script("""
        mkdir -p cluster/mnt0/first/moved cluster/mnt0/second
        echo one > cluster/mnt0/first/moved/file
        exec 3< cluster/mnt1/first/moved/file
        echo two >> cluster/mnt0/first/moved/file
        mv cluster/mnt0/first/moved cluster/mnt0/second
        exnode migrate cluster/mnt1/second/moved/file --policy capacity --wait > /dev/null
        cat - cluster/mnt1/second/moved/file <&3""") == "one\ntwo\n" * 2

    processes = json.loads(run_script("exnode cluster status cluster --json"))["processes"]
    pid, = (process["pid"] for process in processes if process["name"] == "mount1")
    command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    watchdog, = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    assert Path(f"/proc/{watchdog}/comm").read_text() == "abort-watchdog\n"
    os.kill(pid, signal.SIGKILL)
    # `exnode mount` itself removes the disconnected mount.
    assert run_script(f"""
        while stat --file-system cluster/mnt1 > /dev/null 2>&1; do sleep 0.1; done
        exnode mount --config {command[command.index("--config") + 1]} --ready-fd 3 3>&1 \
            > mount.log 2>&1 | {{
            head -c 1 > /dev/null
            cat cluster/mnt1/second/moved/file
            fusermount3 -u cluster/mnt1
        }}""") == "one\ntwo\n"


def test_user_administers_an_own_cluster(run_script):
    assert "8+3" in run_script("""
        cd cluster/mnt0
        exnode policy create wide --coding 8+3 --tier capacity > /dev/null
        exnode policy list""")


@pytest.mark.parametrize("is_dumpable", [1, pytest.param(0, marks=pytest.mark.xfail(
    reason="YM1: only root can read the descriptors of such a process", strict=True))])
def test_sendfile_follows_a_truncation_after_a_lazy_unmount(run_script, is_dumpable):
    """Only a child of the process that opened the file keeps its descriptor."""
    assert run_script(f"""
        seq 500000 > cluster/mnt0/file
        exec python3 -c 'if True:
            import ctypes, os, subprocess
            ctypes.CDLL(None).prctl({PR_SET_DUMPABLE}, ctypes.c_ulong({is_dumpable}))
            if os.fork() == 0:
                subprocess.run(["fusermount3", "-uz", "cluster/mnt1"], check=True)
                os.truncate("cluster/mnt0/file", 4)
                status = (ctypes.c_uint64 * 32)()
                ctypes.CDLL(None).statx(3, b"", {AT_EMPTY_PATH | AT_STATX_DONT_SYNC},
                                        {STATX_SIZE}, status)
                print(status[5], flush=True)  # stx_size
                os.sendfile(1, 3, 0, 1 << 20)' 3< cluster/mnt1/file""") == "4\n1\n2\n"


def test_open_file_follows_a_truncation_after_a_rename_above_the_mount(run_script):
    assert run_script("""
        seq 500000 > cluster/mnt0/file
        exec 3<> cluster/mnt1/file
        mv cluster moved
        trap 'mv moved cluster' EXIT
        truncate --size 4 moved/mnt0/file
        stat --cached=always --dereference --format %s /dev/fd/3
        python3 -c 'import os; os.sendfile(1, 3, 0, 1 << 20)'""") == "4\n1\n2\n"
