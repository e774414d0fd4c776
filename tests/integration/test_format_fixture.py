"""Opens the clusters that earlier versions wrote; docs/formats.md says when to add one."""

import errno
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import run_cluster
from support import MIB, act_as, expect_errno, get_codings, needs_root

from harness.cluster import BIN_DIRECTORY, Cluster, migrate_paths, run_exnode, wait_until
from harness.format_fixture import QUOTA_USER, STATE_FILE_NAME, describe_files, describe_settings

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[1] / "fixtures"


class ArchivedCluster(Cluster):
    """Gets new certificates, and its own network namespace, as its addresses are stored in it."""

    def start(self):
        subprocess.run(["tar", "--extract", "--touch", "--file", *self.options,
                        "--directory", self.directory], check=True)
        authority = self.directory / "authority"
        run_exnode("certificate", "create-authority", authority)
        manifest = json.loads((self.directory / "cluster.json").read_text())
        processes = manifest["processes"]
        for name, role in [("admin", "admin"), *((row["name"], row["role"]) for row in processes)]:
            # `cluster up` grants the right to a cluster that predates it.
            has_right = role == "mount" and manifest.get("administration_granted")
            run_exnode("certificate", "issue", authority, self.directory / "config" / name,
                       "--name", name, "--role", role, *(["--administer"] if has_right else []))
        subprocess.run(["unshare", "--net", "sh", "-ec", 'ip link set lo up; "$0" cluster up "$1"',
                        BIN_DIRECTORY / "exnode", self.directory], check=True, timeout=200)
        self.mounts = [self.directory / "mnt0"]


@needs_root
@pytest.mark.parametrize("archive_name", [f"cluster-{version}.tar.xz" for version in (1, 2, 3)])
def test_archived_cluster_is_intact_and_usable(archive_name):
    with run_cluster(FIXTURE_DIRECTORY / archive_name, cluster_type=ArchivedCluster) as cluster:
        [mount] = cluster.mounts
        expected = json.loads((cluster.directory / STATE_FILE_NAME).read_text())
        assert len(expected["files"]) > 70
        assert describe_files(mount) == expected["files"]
        assert describe_settings(mount) == expected["settings"]
        report = cluster.run_fsck()
        assert (report["degraded_segments"], report["problems"]) == (0, [])
        assert get_codings(mount / "flushed/capacity/large") == {(6, 3)}
        assert get_codings(mount / "unflushed/archive/small9") == {(10, 4)}

        migrate_paths("capacity", mount / "flushed", mount / "unflushed")
        assert describe_files(mount) == expected["files"]
        (mount / "new.h5").write_bytes(b"raw")
        wait_until(lambda: get_codings(mount / "new.h5") == {(10, 4)}, 60, "the rule has applied")
        with act_as(QUOTA_USER), expect_errno(errno.EDQUOT):
            with open(mount / "flushed/mirror/large", "ab") as file:
                file.write(bytes(3 * MIB))
                os.fsync(file.fileno())
        for name in "flushed", "unflushed":
            shutil.rmtree(mount / name)
        assert cluster.run_fsck()["namespace_errors"] == 0
