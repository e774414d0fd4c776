"""Functions for backups, restores and upgrades of a local cluster."""

import json
import shutil
import time

from harness.cluster import get_released_program
from support import check_precondition, make_content, run_command, wait_until

ARCHIVER = "archiver0"
FORMAT_VERSION = 5


def list_names(cluster, role):
    return [name for name, process in cluster.get_processes().items() if process["role"] == role]


def get_status(cluster):
    result = cluster.run_exnode("status", "--json", check=False)
    return json.loads(result.stdout) if result.stdout else {"health": "error", "problems": []}


def list_problems(cluster):
    return [problem["summary"] for problem in get_status(cluster)["problems"]]


def wait_until_healthy(cluster, timeout=60):
    check_precondition(wait_until(lambda: cluster.get_health() == "ok", timeout),
                       f"health is not ok after {timeout} s: {list_problems(cluster)}")


def wait_for_restore_point(cluster, timeout=40):
    """Waits until the backup contains every change that returned before this call."""
    start_time = time.monotonic()

    def has_later_restore_point():
        elapsed_seconds = time.monotonic() - start_time
        backup = get_status(cluster).get("backup", {})
        return backup.get("state") == "current" and backup["age_seconds"] < elapsed_seconds

    check_precondition(wait_until(has_later_restore_point, timeout),
                       f"no restore point within {timeout} s: {list_problems(cluster)}")


def erase_data_directory(cluster, name):
    for path in cluster.get_data_directory(name).iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def destroy_metadata(cluster):
    """Kills all metadata nodes, erases their disks, and stops the rest of the cluster."""
    nodes = list_names(cluster, "meta")
    cluster.kill_by_name(*nodes)
    cluster.kill_by_name(*(name for role in ("mount", "migrator", "archiver")
                           for name in list_names(cluster, role)))
    cluster.stop()
    for name in nodes:
        erase_data_directory(cluster, name)


def restore_cluster(cluster, *options):
    cluster.run_exnode("cluster", "restore", cluster.directory, *options)
    cluster.start_all()


def accept_rollback(cluster, *options, **command_options):
    return cluster.run_exnode("meta", "resume-reclamation", "--accept-data-loss", *options,
                              "--mount", cluster.mounts[0], **command_options)


def save_files(directory, file_count, size):
    """Creates files in subdirectories, which spread over the shards; returns contents by path."""
    contents = {}
    for index in range(file_count):
        path = directory / str(index) / "file"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content := make_content(path, size))
        contents[path] = content
    return contents


def create_released_cluster(cluster, format_version, *options, **create_options):
    """Starts the release of `format_version`. Later commands use the current program."""
    current_binary, cluster.binary = cluster.binary, get_released_program(format_version)
    try:
        cluster.create(*options, **create_options)
    finally:
        cluster.binary = current_binary


def run_released(format_version, *arguments, **options):
    return run_command(get_released_program(format_version), *arguments, **options)


def upgrade_processes(cluster, *names):
    for name in names:
        cluster.stop_processes(name)
        cluster.start_process(name)


def list_format_versions(cluster):
    return {int((cluster.get_data_directory(name) / "cluster_map").read_bytes().split()[1])
            for name in list_names(cluster, "meta")}


def wait_for_format_version(cluster):
    check_precondition(wait_until(lambda: list_format_versions(cluster) == {FORMAT_VERSION}, 30),
                       f"versions are {list_format_versions(cluster)}, expected {FORMAT_VERSION}")
