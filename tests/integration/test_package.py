"""The Debian package, unpacked outside the checkout, runs the main job from TOML files."""

import errno
import gzip
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from support import MIB, expect_errno, generate_bytes

from harness.cluster import BIN_DIRECTORY, wait_until


def run_command(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=200,
                            **options)
    assert result.returncode == 0, result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def installed_root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    run_command("cpack", "--config", BIN_DIRECTORY.parent / "CPackConfig.cmake", "-B", directory)
    run_command("dpkg-deb", "--extract", *directory.glob("*.deb"), directory / "root")
    return directory / "root"


@pytest.mark.skipif(os.geteuid() != 0, reason="the mount helper needs root")
def test_installed_package_runs_the_main_job(installed_root, tmp_path):
    environment = {**os.environ, "EXNODE_BIN_DIR": str(installed_root / "usr/bin"),
                   "PATH": f"{installed_root}/usr/bin:{os.environ['PATH']}",
                   "EXNODE_MOUNT_LOG": str(tmp_path / "mount.log")}
    network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    hosts = [f"{network}.{index + 1}" for index in range(9)]
    mount_point, snapshot_point = tmp_path / "mount", tmp_path / "snapshot"
    mount_point.mkdir()
    snapshot_point.mkdir()

    def run_deployment(*arguments):
        run_command(sys.executable, "-m", "harness.deployment", tmp_path / "hosts", *arguments,
                    env=environment)

    run_deployment("create", "--meta-hosts", ",".join(hosts[:3]), "--depot-hosts", ",".join(hosts),
                   "--migrator-hosts", hosts[0], "--mount-hosts", hosts[0],
                   "--tiers", "ssd,capacity", "--data-directory", tmp_path / "data")
    [mount_config] = tmp_path.glob("hosts/*/mount/*/config.toml")
    try:
        for roles in ["meta", "depot,migrator"]:
            for host in hosts:
                run_deployment("start", host, "--roles", roles, "--format",
                               "--log-directory", tmp_path)
        helper_command = [installed_root / "usr/sbin/mount.exnode", mount_config, mount_point, "-o"]
        run_command(*helper_command, "rw", env=environment)
        assert "_netdev" in run_command("findmnt", "--mtab", mount_point)
        data = generate_bytes(5 * MIB, 1)
        (mount_point / "file").write_bytes(data)
        run_command("exnode", "migrate", mount_point / "file", "--policy", "capacity", "--wait",
                    env=environment)
        assert "6+3" in run_command("exnode", "show", mount_point / "file", env=environment)
        assert (mount_point / "file").read_bytes() == data
        run_command("exnode", "snapshot", "create", "first", "--mount", mount_point,
                    env=environment)
        (mount_point / "later").touch()
        os.kill(int(run_command("pgrep", "--oldest", "--full", f"mount --config {mount_config}")),
                signal.SIGKILL)
        wait_until(lambda: subprocess.run(["stat", "--file-system", mount_point]).returncode, 30,
                   "the mount is dead")
        run_command(*helper_command, "ro", env=environment)
        assert (mount_point / "file").read_bytes() == data
        with expect_errno(errno.EROFS):
            (mount_point / "file").unlink()
        run_command(helper_command[0], mount_config, snapshot_point, "-o", "snapshot=first",
                    env=environment)
        assert os.listdir(snapshot_point) == ["file"]
        assert (snapshot_point / "file").read_bytes() == data
    finally:
        for path in mount_point, snapshot_point:
            subprocess.run(["umount", "--force", "--lazy", path], timeout=30)
        for host in hosts:
            run_deployment("kill", host, "--log-directory", tmp_path)

    manual = gzip.decompress((installed_root / "usr/share/man/man1/exnode.1.gz").read_bytes())
    assert b".SS exnode policy explain" in manual
    assert {path.stem for path in installed_root.glob("usr/lib/systemd/system/*.service")} == {
        "exnode-archiver", "exnode-depot@", "exnode-meta", "exnode-migrator"}
    script = installed_root / "usr/share/bash-completion/completions/exnode"
    assert run_command("bash", "-c", f"source {script}; COMP_WORDS=(exnode migrate --rec); "
                       "COMP_CWORD=2; _complete_exnode; echo $COMPREPLY",
                       env=environment) == "--recursive\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
@pytest.mark.parametrize("mount_point", ["/var/lib/exnode", "/var/log/exnode"])
def test_purge_keeps_an_empty_mount_point(mount_point):
    script = """for path in /etc /run /var/lib /var/log; do mount -nt tmpfs none $path; done
        mount --mkdir -nt tmpfs none "$1"
        sh -c "$2" postrm purge
        mountpoint "$1" """
    postrm = (Path(__file__).parents[2] / "packaging/postrm").read_text()
    output = run_command("unshare", "--mount", "sh", "-ec", script, "sh", mount_point, postrm)
    assert output == f"{mount_point} is a mountpoint\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_purge_keeps_a_symbolic_link():
    script = """for path in /etc /run /var/lib /var/log; do mount -nt tmpfs none $path; done
        mkdir /run/disk; ln -s /run/disk /var/lib/exnode
        sh -c "$1" postrm purge
        readlink /var/lib/exnode"""
    postrm = (Path(__file__).parents[2] / "packaging/postrm").read_text()
    assert run_command("unshare", "--mount", "sh", "-ec", script, "sh", postrm) == "/run/disk\n"
