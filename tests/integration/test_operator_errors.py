"""A mistake in setting up a host is refused or harmless; it neither loses nor exposes data."""

import os
import shutil
import ssl
import subprocess
from pathlib import Path

import pytest
from support import needs_root

from harness.cluster import BIN_DIRECTORY, run_exnode, run_exnode_json, wait_until

DAEMON_USER = 4321


@pytest.fixture
def small_cluster(start_cluster):
    return start_cluster("--depots", "ssd=3,capacity=0,archive=0", "--no-throttle")


def copy_config(process, file_name, **replacements):
    """Write the configuration of `process` beside the original, with other values for some keys."""
    lines = [line for line in Path(process["config"]).read_text().splitlines()
             if line.split(" ")[0] not in replacements]
    path = Path(process["config"]).with_name(file_name)
    path.write_text("\n".join(lines + [f"{key} = {value!r}"
                                       for key, value in replacements.items()]))
    return path


def get_refusal(*arguments):
    result = run_exnode(*arguments, check=False, timeout=30)
    assert result.returncode != 0
    return result.stderr


def test_mismatched_configuration_is_refused(small_cluster):
    small_cluster.stop()
    nodes = small_cluster.list_processes(role="meta")
    swapped_disk = copy_config(nodes[0], "disk.toml", data_dir=nodes[1]["data_dir"])
    assert "belongs to node_id=2, not to node_id=1" in get_refusal("meta", "--config", swapped_disk)
    [mount] = small_cluster.list_processes(role="mount")
    renamed = copy_config(mount, "name.toml", name="node17")
    assert "is for 'mount0', but name='node17'" in get_refusal("mount", "--config", renamed)
    twin = copy_config(nodes[0], "twin.toml", node_id=3)
    assert "two nodes have name=meta0" in get_refusal(
        "init", small_cluster.directory / "ca", nodes[0]["config"], nodes[1]["config"], twin)


def test_copied_depot_configuration_does_not_replace_the_original(small_cluster, tmp_path):
    depot = small_cluster.list_processes(role="depot")[0]
    any_port = depot["address"].split(":")[0] + ":0"
    config = copy_config(depot, "copy.toml", data_dir=str(tmp_path / "disk"),
                         listen_address=any_port, metrics_address=any_port)
    (small_cluster.mounts[0] / "file").write_bytes(b"x")
    with subprocess.Popen([BIN_DIRECTORY / "exnode", "depot", "--config", config]) as process:
        try:
            wait_until(lambda: "belongs to the running depot" in small_cluster.read_logs("ssd-0"),
                       30, "the copy is refused")
        finally:
            process.terminate()

    def list_problems():
        """The refusal of the copy is reported for some seconds, and nothing else may be."""
        problems = run_exnode_json("status", "--mount", small_cluster.mounts[0])["problems"]
        assert all("That process is refused" in problem["action"] for problem in problems)
        return problems

    wait_until(lambda: not list_problems(), 60, "the health is ok")
    assert small_cluster.run_fsck()["degraded_segments"] == 0


@needs_root
def test_misspelt_client_is_not_reported_as_revoked(small_cluster):
    [mount] = small_cluster.mounts
    assert "no client named 'node71'" in get_refusal("client", "revoke", "node71", "--mount", mount)
    assert run_exnode_json("client", "list", cwd=mount)["clients"] == []
    for arguments in ["node71", "--offline"], ["node71", "--undo"], ["migrator0"]:
        run_exnode("client", "revoke", *arguments, cwd=mount)
    assert [row["name"] for row in run_exnode_json("client", "list", cwd=mount)["clients"]] == \
        ["migrator0"]


@needs_root
def test_rule_directory_that_includes_the_mount_point_is_refused(small_cluster, tmp_path):
    [mount] = small_cluster.mounts
    path = tmp_path / "rules.toml"
    path.write_text(f'[[rule]]\nname = "keep"\ndirectory = "{mount}/*/raw"\nexclude = true\n')
    assert "must not start with the mount" in get_refusal("rules", "apply", path, "--mount", mount)
    assert run_exnode_json("rules", "show", cwd=mount)["text"] == ""


@needs_root
def test_files_of_a_daemon_stay_private_and_its_own(small_cluster):
    small_cluster.stop()
    for role in "meta", "depot":
        process = small_cluster.list_processes(role=role)[0]
        assert os.stat(process["data_dir"]).st_mode & 0o077 == 0
        assert (small_cluster.directory / f"logs/{process['name']}.log").stat().st_mode & 0o007 == 0
        os.chown(process["data_dir"], DAEMON_USER, DAEMON_USER)
        assert f"belongs to user {DAEMON_USER}" in get_refusal(role, "--config", process["config"])


@needs_root
def test_certificate_that_root_issues_is_usable_by_the_daemon(tmp_path):
    authority, keys = tmp_path / "ca", tmp_path / "keys"
    run_exnode("certificate", "create-authority", authority)
    keys.mkdir()
    shutil.chown(keys, DAEMON_USER, DAEMON_USER)
    run_exnode("certificate", "issue", authority, keys, "--name", "ssd7", "--role", "depot")
    assert {path.stat().st_uid for path in keys.iterdir()} == {DAEMON_USER}
    context = ssl.create_default_context(cafile=keys / "ca.pem")
    assert context.get_ca_certs()[0]["notAfter"] == "Dec 31 23:59:59 9999 GMT"


def test_issue_never_overwrites_or_misuses_a_key(tmp_path):
    identity = ["--name", "ssd7", "--role", "depot"]
    for name in "old", "new":
        run_exnode("certificate", "create-authority", tmp_path / name)
    key = (tmp_path / "new/key.pem").read_bytes()
    assert "holds a CA's key" in get_refusal("certificate", "issue", tmp_path / "old",
                                             tmp_path / "new", *identity)
    assert (tmp_path / "new/key.pem").read_bytes() == key
    run_exnode("certificate", "issue", tmp_path / "old", tmp_path / "keys", *identity)
    assert "holds no CA" in get_refusal("certificate", "issue", tmp_path / "keys",
                                        tmp_path / "other", *identity)
