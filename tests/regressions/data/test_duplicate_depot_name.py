"""A second depot starts on an empty data_dir with a running depot's name."""

import contextlib
import os
import re
import signal
import socket
import subprocess
import time

from support import (MIB, check_precondition, create_directory, find_read_error,
                     make_content, make_depot_option, run_command, wait_until)

CLUSTER_OPTIONS = ("--no-throttle", "--migrators", 1, "--depot-capacity", "200MiB",
                   make_depot_option(ssd=3))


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


def create_single_copy_file(cluster):
    """Creates the cluster, and returns (path on mount 1, content) of a file that needs ssd-0."""
    cluster.create(*CLUSTER_OPTIONS, mount_count=2, lease_seconds=120)
    cluster.run_exnode("policy", "create", "scratch", "--copies", 1, "--tier", "ssd")
    cluster.run_exnode("policy", "set", ".", "scratch")
    for index in range(40):
        content = make_content(index, 4 * MIB)
        path = create_directory(cluster.mounts[0] / f"directory{index}") / "file"
        path.write_bytes(content)
        if cluster.list_fragment_depots(path) == ["ssd-0"]:
            return cluster.mounts[1] / path.relative_to(cluster.mounts[0]), content
    check_precondition(False, "ssd-0 stores no file")


def test_status_reports_refused_duplicate(cluster):
    """The warning names the depot, and ends with the second process."""
    cluster.create(*CLUSTER_OPTIONS)
    with run_copied_daemon(cluster, "ssd-0", name="ssd-0"):
        assert wait_until(lambda: "depot ssd-0: a process at" in
                          cluster.run_exnode("status", check=False).stdout, 20)
        assert cluster.get_health() != "ok"
    assert wait_until(lambda: cluster.get_health() == "ok", 20)


def test_duplicate_depot_name_does_not_replace_paused_depot(cluster):
    """A depot returns to service after a pause of 4 s, whatever other depots were started."""
    path, _ = create_single_copy_file(cluster)
    with run_copied_daemon(cluster, "ssd-0", name="ssd-0"):
        time.sleep(5)
        health_before_pause = cluster.get_health()
        pid = cluster.get_processes()["ssd-0"]["pid"]
        os.kill(pid, signal.SIGSTOP)
        time.sleep(4)
        os.kill(pid, signal.SIGCONT)
        time.sleep(3)
    is_readable = wait_until(lambda: cluster.query_json("show", path)["readable"], 15)
    assert is_readable, f"15 s after the second depot stopped; {health_before_pause=}"


def test_duplicate_depot_name_does_not_replace_restarted_depot(cluster):
    """A depot returns to service after a restart of 4 s, whatever other depots were started."""
    path, content = create_single_copy_file(cluster)
    with run_copied_daemon(cluster, "ssd-0", name="ssd-0"):
        time.sleep(5)
        cluster.stop_processes("ssd-0")
        time.sleep(4)
        cluster.start_process("ssd-0")
        is_readable = wait_until(lambda: cluster.query_json("show", path)["readable"], 10)
        error = find_read_error(path, content)
        assert is_readable and error is None, (
            f"show says {is_readable=}, a read gave {error=}, and health={cluster.get_health()!r}")
