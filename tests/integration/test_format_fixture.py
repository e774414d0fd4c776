"""Opens the clusters that earlier versions wrote; docs/formats.md says when to add one."""

import errno
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from conftest import run_cluster
from support import MIB, act_as, expect_errno, get_codings, needs_root

from harness.cluster import (BIN_DIRECTORY, Cluster, get_exnode, migrate_paths, run_exnode,
                             run_exnode_json, wait_until)
from harness.faults import erase_disk
from harness.format_fixture import (COPY_DAYS, QUOTA_USER, STATE_FILE_NAME, TRASH_DAYS,
                                    describe_files, describe_settings, describe_version_4_settings,
                                    list_changes)

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[1] / "fixtures"


class ArchivedCluster(Cluster):
    """Gets new certificates, and its own network namespace, as its addresses are stored in it."""

    def start(self):
        self.extract_archive()
        self.start_daemons()

    def extract_archive(self):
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

    def start_daemons(self):
        subprocess.run(["unshare", "--net", "sh", "-ec", 'ip link set lo up; "$0" cluster up "$1"',
                        BIN_DIRECTORY / "exnode", self.directory], check=True, timeout=200)
        self.mounts = [self.directory / "mnt0"]


class RestoredCluster(ArchivedCluster):
    """Starts from the metadata backup in the archive, instead of the metadata nodes' disks."""

    def start(self):
        self.extract_archive()
        run_exnode("archiver", "verify", self.get_data_directory("archiver0"))
        for directory in self.directory.glob("data/meta*"):
            erase_disk({"data_dir": directory})
        run_exnode("cluster", "restore", self.directory)
        self.start_daemons()


def load_expected_state(cluster):
    return json.loads((cluster.directory / STATE_FILE_NAME).read_text())


def select_fields(files, *fields):
    return {name: [description.get(field) for field in fields]
            for name, description in files.items()}


@needs_root
@pytest.mark.parametrize("archive_name", [f"cluster-{version}.tar.xz" for version in (1, 2, 3, 4)])
def test_archived_cluster_is_intact_and_usable(archive_name):
    with run_cluster(FIXTURE_DIRECTORY / archive_name, cluster_type=ArchivedCluster) as cluster:
        [mount] = cluster.mounts
        expected = load_expected_state(cluster)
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


@needs_root
@pytest.mark.parametrize("cluster_type", [ArchivedCluster, RestoredCluster])
def test_archived_cluster_keeps_the_records_of_version_4(cluster_type, tmp_path):
    with run_cluster(FIXTURE_DIRECTORY / "cluster-4.tar.xz", cluster_type=cluster_type) as cluster:
        [mount] = cluster.mounts
        expected = load_expected_state(cluster)
        # Cached copies, the trash and the schedule's interval have a maximum period.
        age_days = (time.time() - expected["time"]) / 86_400 + 1
        assert describe_files(mount) == expected["files"]
        assert describe_settings(mount) == expected["settings"]
        assert describe_version_4_settings(mount) == expected["version_4_settings"]
        assert get_codings(mount / "packed/0") == {(10, 4)}
        if cluster_type is ArchivedCluster:  # A restore invalidates the cursors.
            assert list_changes(mount, expected["cursor"]) == expected["changes"]
        if age_days < TRASH_DAYS:
            assert run_exnode_json("snapshot", "list", cwd=mount) == expected["snapshots"]

        assert len(expected["earlier_files"]) == 2
        for name, files in expected["earlier_files"].items():
            root = mount / "projects" / name
            if age_days < COPY_DAYS:
                assert get_exnode(root / "cached")["cached_copy"]["bytes"] == 70_000 - 100
            run_exnode("snapshot", "restore", name, root, "--to", tmp_path / name)
            fields = "mode", "uid", "gid", "mtime_ns", "sha256"
            assert select_fields(describe_files(tmp_path / name), *fields) == select_fields(
                files["snapshot"], *fields)
            if age_days < TRASH_DAYS:
                assert "--removal unknown" in run_exnode("trash", "restore", root / "removed",
                                                         check=False).stderr
                run_exnode("trash", "restore", root / "removed", "--removal", "unknown")
                fields = "ino", "mode", "nlink", "sha256"
                assert select_fields(describe_files(root / "removed"), *fields) == select_fields(
                    files["trash"], *fields)
            with expect_errno(errno.EPERM):
                (root / "immutable").unlink()
            with expect_errno(errno.EDQUOT), open(root / "large", "wb") as file:
                file.write(bytes(3 * MIB))
                os.fsync(file.fileno())
            run_exnode("snapshot", "delete", name, cwd=mount)
        report = cluster.run_fsck()
        assert (report["degraded_segments"], report["problems"]) == (0, [])
