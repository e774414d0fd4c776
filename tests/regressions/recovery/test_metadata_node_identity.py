"""Metadata nodes that restart with a foreign or missing data_dir, or at another address."""

import contextlib
import re
import shutil
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster
from support import (KIB, create_directory, format_result, make_content,
                     make_depot_option, run_command, wait_until)

CLUSTER_OPTIONS = ("--no-throttle", "--migrators", 1, make_depot_option(ssd=3))
FILE_COUNT = 12


def create_tree(cluster):
    """Writes each file to its own directory, which spreads the files over the shards."""
    for index in range(FILE_COUNT):
        directory = create_directory(cluster.mounts[0] / f"directory{index}")
        (directory / "file").write_bytes(make_content(index, 64 * KIB))


def check_tree_is_usable(cluster, phase):
    """Asserts that each file can be copied within its directory."""
    script = 'for name in "$0"/directory*; do cp "$name/file" "$name/copy" || exit 1; done'
    result = run_command("sh", "-c", script, cluster.mounts[0], timeout=30, check=False)
    status = cluster.run_exnode("status", check=False)
    assert result.returncode == 0, (
        f"{phase}: copying files gave {format_result(result)}; status: {format_result(status)}")


def copy_foreign_data_directory(cluster, name, output_directory):
    """Copies the data_dir of node `name` from a stopped cluster that has its own ID and CA."""
    other_cluster = Cluster.make_temporary(cluster.directory)
    try:
        other_cluster.create(*CLUSTER_OPTIONS)
        for index in range(3000):
            (other_cluster.mounts[0] / f"foreign{index}").touch()
        other_cluster.stop()
        run_command("cp", "-a", other_cluster.get_data_directory(name), output_directory)
    finally:
        other_cluster.destroy()


def test_foreign_data_directory_on_one_node_leaves_majority_in_service(cluster):
    """Two intact nodes serve after the third was started once on another cluster's backup."""
    backup_directory = cluster.directory / "backup"
    data_directory = cluster.get_data_directory("meta0")
    copy_foreign_data_directory(cluster, "meta0", backup_directory)
    cluster.create(*CLUSTER_OPTIONS)
    create_tree(cluster)
    cluster.stop_processes("meta0")
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    cluster.start_process("meta0", check=False)  # The node may refuse the directory.
    time.sleep(5)
    cluster.stop_processes("meta0")
    shutil.rmtree(data_directory)
    data_directory.mkdir(0o700)
    cluster.start_process("meta0")
    for name in ("meta1", "meta2"):
        wait_until(lambda: cluster.get_health() == "ok", 10)
        cluster.stop_processes(name)
        cluster.start_process(name)
    check_tree_is_usable(cluster, "after meta0 was emptied and all nodes were restarted")


def change_address(cluster, name):
    """Writes a free address into the configuration of `name`, and returns that file's path."""
    old_address = cluster.get_processes()[name]["address"]
    new_address = find_free_address(old_address.split(":")[0])
    config_path = cluster.get_config_path(name)
    config_path.write_text(config_path.read_text().replace(old_address, new_address))
    return config_path


def test_changed_address_of_running_leader_fails_no_call(cluster):
    cluster.create(*CLUSTER_OPTIONS, lease_seconds=20)
    create_tree(cluster)
    stop_event = threading.Event()

    def change_files(directory):
        while not stop_event.is_set():
            (directory / "old").write_text("saved")
            (directory / "old").rename(directory / "new").unlink()

    with ThreadPoolExecutor(FILE_COUNT) as executor:
        results = executor.map(change_files, cluster.mounts[0].glob("directory*"))
        try:
            cluster.run_exnode("meta", "add", change_address(cluster, "meta2"), "--mount",
                               cluster.mounts[0])
            time.sleep(2)
            cluster.stop_processes("meta2")
            cluster.start_process("meta2")
        finally:
            stop_event.set()
    assert len(list(results)) == FILE_COUNT


def test_changed_address_of_one_node_leaves_shards_available(cluster):
    """A node at an address that the cluster map lacks makes no shard unavailable."""
    cluster.create(*CLUSTER_OPTIONS)
    create_tree(cluster)
    cluster.stop_processes("meta2")
    config_path = change_address(cluster, "meta2")
    cluster.start_process("meta2", check=False)  # The node may refuse the address.
    time.sleep(15)  # Leaders are balanced about every 2 s.
    check_tree_is_usable(cluster, "15 s after the restart of meta2")
    cluster.run_exnode("meta", "add", config_path, "--mount", cluster.mounts[0])
    assert wait_until(lambda: cluster.get_health() == "ok", 30), "meta2 did not rejoin"


def test_intact_disks_serve_after_a_start_without_them(cluster):
    """Nodes that started once with their disks unmounted serve again with those disks."""
    missing_names = ("meta0", "meta1")
    cluster.create(*CLUSTER_OPTIONS)
    create_tree(cluster)
    cluster.stop()
    directories = [cluster.get_data_directory(name) for name in missing_names]
    for directory in directories:
        directory.rename(directory.with_suffix(".unmounted"))
    for name in ("meta0", "meta1", "meta2"):
        cluster.start_process(name, check=False)  # A node may refuse to start without its disk.
    time.sleep(5)
    for name, directory in zip(missing_names, directories):
        cluster.stop_processes(name)
        shutil.rmtree(directory, ignore_errors=True)
        directory.with_suffix(".unmounted").rename(directory)
        cluster.start_process(name)

    def list_led_shards():
        return [shard for process in cluster.get_processes().values()
                for shard in process["leader_of"]]

    assert wait_until(list_led_shards, 30), "no shard has a leader 30 s after all disks returned"
    cluster.start_all()
    check_tree_is_usable(cluster, "after all disks returned")


def find_free_address(host):
    with socket.socket() as listener:
        listener.bind((host, 0))
        return f"{host}:{listener.getsockname()[1]}"


@contextlib.contextmanager
def run_copied_daemon(cluster, source_name, **settings):
    """Runs a daemon on a copy of the configuration of `source_name`, changed by `settings`.

    The copy has its own address, host, certificate, log and empty data_dir.
    """
    source = cluster.get_processes()[source_name]
    config_path = cluster.get_config_path("copy")
    run_command(cluster.binary, "certificate", "issue", cluster.directory / "authority",
                config_path.parent, "--name", settings["name"], "--role", source["role"])
    cluster.get_data_directory("copy").mkdir(0o700)
    settings.update(data_dir="../../data/copy", log_file="../../logs/copy.log", host="copy",
                    listen_address=find_free_address(source["address"].split(":")[0]))
    text = re.sub(r"(?m)^metrics_address.*$", "", cluster.get_config_path(source_name).read_text())
    for key, value in settings.items():
        text = re.sub(rf"(?m)^{key} = .*$", f"{key} = {value!r}", text)
    config_path.write_text(text)
    process = subprocess.Popen([cluster.binary, source["role"], "--config", config_path])
    try:
        yield
    finally:
        process.terminate()
        process.wait(20)


@pytest.mark.parametrize("copy_name", ["meta3", "meta2"])
def test_duplicate_node_id_leaves_majority_in_service(cluster, copy_name):
    """Two intact nodes serve after the replacement of the third ran with one of their IDs."""
    cluster.create(*CLUSTER_OPTIONS)
    create_tree(cluster)
    cluster.kill_by_name("meta0")
    time.sleep(3)
    with run_copied_daemon(cluster, "meta2", name=copy_name, node_id=3):
        time.sleep(3)
    for name in ("meta1", "meta2"):
        time.sleep(3)
        cluster.stop_processes(name)
        cluster.start_process(name)
    check_tree_is_usable(cluster, "after the duplicate stopped")
