"""Functions for the tests of certificates, revocations and limits."""

import contextlib
import json
import os
import subprocess
import tomllib

from support import check_precondition, make_depot_option, run_command, wait_until

SMALL_CLUSTER = ("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))


def get_credentials_directory(cluster, name):
    return cluster.directory / "config" / name


def load_config(cluster, name):
    return tomllib.loads(cluster.get_config_path(name).read_text())


def get_serial(cluster, name):
    output = run_command(cluster.binary, "certificate", "show",
                         get_credentials_directory(cluster, name), "--json").stdout
    return json.loads(output)["serial"]


def issue_certificate(cluster, name, role, *options, authority=None, output_directory=None):
    run_command(cluster.binary, "certificate", "issue",
                authority or cluster.directory / "authority",
                output_directory or get_credentials_directory(cluster, name), "--name", name,
                "--role", role, *options)


def read_revoked_serials(cluster, name):
    path = get_credentials_directory(cluster, name) / "revoked_serials"
    return path.read_text().split() if path.exists() else []


def run_on_mount(cluster, mount, *arguments, **options):
    return run_command(cluster.binary, *arguments, cwd=mount, **options)


@contextlib.contextmanager
def mount_snapshot(cluster, snapshot_name, client_name):
    """Mounts a snapshot with a new certificate for `client_name`, and yields the mount point."""
    directory = get_credentials_directory(cluster, client_name)
    issue_certificate(cluster, client_name, "mount")
    addresses = json.dumps(load_config(cluster, "mount0")["meta_addresses"])
    cluster.get_config_path(client_name).write_text(
        f"name = '{client_name}'\ncredentials_dir = '.'\nmeta_addresses = {addresses}\n"
        f"log_file = '../../logs/{client_name}.log'\n")
    mount_point = cluster.directory / f"mnt-{client_name}"
    mount_point.mkdir()
    process = subprocess.Popen([cluster.binary, "mount", "--config", directory / "config.toml",
                                "--mount-point", mount_point, "--snapshot", snapshot_name],
                               stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
                               stderr=subprocess.DEVNULL)
    try:
        check_precondition(wait_until(lambda: os.path.ismount(mount_point), 20),
                           f"{mount_point} was not mounted within 20 s")
        yield mount_point
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(10)
