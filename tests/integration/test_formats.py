"""Each format of docs/formats.md refuses a newer version, names it, and modifies nothing."""

import struct
from pathlib import Path

import pytest
from rpc_client import Connection
from support import generate_bytes, hash_file

from harness.cluster import run_exnode, wait_until

NEWER_VERSION = 200


@pytest.fixture
def stopped_cluster(start_cluster):
    cluster = start_cluster("--depots", "ssd=3,capacity=0,archive=0", "--no-throttle")
    (cluster.mounts[0] / "file").write_bytes(generate_bytes(100_000, 1))
    cluster.stop()
    return cluster


def hash_tree(directory):
    return {path: path.is_file() and hash_file(path) for path in directory.rglob("*")}


def raise_map_version(contents):
    magic, _, rest = contents.split(b" ", 2)
    return b"%s %d %s" % (magic, NEWER_VERSION, rest)


def check_refusal(path, change, directory, *arguments):
    """While `change` is applied to `path`, the command fails and leaves `directory` as it was."""
    original = path.read_bytes()
    path.write_bytes(change(original))
    hashes = hash_tree(directory)
    result = run_exnode(*arguments, check=False, timeout=30)
    assert result.returncode == 1
    assert f"version {NEWER_VERSION}; this program supports" in result.stderr
    assert hash_tree(directory) == hashes
    path.write_bytes(original)


def test_newer_stored_formats_are_refused_unmodified(stopped_cluster, tmp_path):
    root = stopped_cluster.directory
    nodes = stopped_cluster.list_processes(role="meta")
    depot = stopped_cluster.list_processes(role="depot")[0]
    check_refusal(Path(nodes[0]["data_dir"], "cluster_map"), raise_map_version, root / "data",
                  "meta", "--config", nodes[0]["config"])
    check_refusal(Path(depot["data_dir"], "identity"),
                  lambda contents: contents[:4] + struct.pack("<I", NEWER_VERSION) + contents[8:],
                  root / "data", "depot", "--config", depot["config"])
    check_refusal(root / "cluster.json", lambda _: b'{"format_version": %d}' % NEWER_VERSION, root,
                  "cluster", "up", root)
    run_exnode("init", tmp_path, *(node["config"] for node in nodes))
    check_refusal(tmp_path / "founding.map", raise_map_version, root / "data",
                  "meta", "--config", nodes[0]["config"], "--format", tmp_path / "founding.map")
    stopped_cluster.start()
    assert (stopped_cluster.mounts[0] / "file").read_bytes() == generate_bytes(100_000, 1)


def test_newer_protocol_version_is_refused(start_cluster):
    cluster = start_cluster("--depots", "ssd=1,capacity=0,archive=0", "--mounts", 0)
    for server in [cluster.list_processes(role=role)[0] for role in ("meta", "depot")]:
        with Connection(server["address"], cluster.directory / "config/migrator0",
                        version=NEWER_VERSION) as connection:
            with pytest.raises(OSError):
                connection.call_method(202, b"")
        wait_until(lambda: f"protocol version {NEWER_VERSION}" in cluster.read_logs(server["name"]),
                   30, "the server has logged the peer's version")
