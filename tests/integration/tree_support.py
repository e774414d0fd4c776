"""Trees and users for the tests of the trash and of snapshots."""

import os
import shutil
import subprocess

from support import generate_bytes

from harness.cluster import BIN_DIRECTORY


def create_tree(root, directory_count=6, file_count=5):
    for index in range(directory_count):
        directory = root / f"directory{index}" / "inner"
        directory.mkdir(parents=True)
        for file_index in range(file_count):
            data = generate_bytes(1000, f"{index}/{file_index}")
            (directory / f"file{file_index}").write_bytes(data)
    os.link(root / "directory0/inner/file0", root / "directory1/hard link")
    os.symlink("directory0", root / "symlink")
    os.mkfifo(root / "fifo")
    os.setxattr(root / "directory1/inner/file1", "user.name", b"value")
    os.chmod(root / "directory2/inner/file2", 0o640)
    os.chmod(root / "directory2", 0o750)


def describe_tree(root, has_inode_numbers=True):
    def describe_path(path):
        status = path.lstat()
        is_file = path.is_file() and not path.is_symlink()
        return (has_inode_numbers and status.st_ino, status.st_mode, status.st_uid, status.st_nlink,
                is_file and (status.st_mtime_ns, path.read_bytes(), os.listxattr(path)))

    return {path.relative_to(root): describe_path(path) for path in (root, *root.rglob("*"))}


def run_as_user(cluster, user, directory, script):
    """Run a shell script as `user`, who may be unable to reach `exnode` in the build tree."""
    program_directory = cluster.directory / "bin"
    if not program_directory.exists():
        program_directory.mkdir()
        shutil.copy(BIN_DIRECTORY / "exnode", program_directory)
    return subprocess.run(
        ["sh", "-ec", script], user=user, group=user, extra_groups=[], cwd=directory, timeout=60,
        env={"PATH": f"{program_directory}:/usr/bin:/bin"}, capture_output=True, text=True)
