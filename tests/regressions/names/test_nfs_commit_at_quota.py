"""NM1: at a quota, an NFS export confirms a COMMIT whose writes are lost."""

import struct
import time

import pytest

from names.nfs_export import NfsClient, capture_result, encode_bytes, encode_words, run_nfs_server
from support import KIB, USER_ID, create_file, make_depot_option

OPEN, OPEN_CONFIRM, SETCLIENTID, SETCLIENTID_CONFIRM, WRITE = 18, 20, 35, 36, 38
SHARE_ACCESS_WRITE = 2
RECORD = b"x" * 64 * KIB


def open_for_writing(client, client_name, directory_handle, handle):
    """Returns the state ID of an OPEN of "file" (RFC 7530, section 16.16)."""
    reply = client._send_compound(
        None, encode_words(SETCLIENTID, 0, 0) + encode_bytes(client_name) + encode_words(0)
        + encode_bytes(b"tcp") + encode_bytes(b"127.0.0.1.0.0") + encode_words(0))
    client._send_compound(None, encode_words(SETCLIENTID_CONFIRM) + reply[:16])
    state_id = client._send_compound(
        directory_handle, encode_words(OPEN, 0, SHARE_ACCESS_WRITE, 0) + reply[:8]
        + encode_bytes(b"owner") + encode_words(0, 0) + encode_bytes(b"file"))[:16]
    return client._send_compound(handle, encode_words(OPEN_CONFIRM) + state_id + encode_words(1))


@pytest.mark.parametrize("quota", [pytest.param("4KiB", id="quota"),
                                   pytest.param("1MiB", id="control")])
def test_commit_confirms_no_write_that_quota_refused(cluster, quota):
    """Two clients open one file, write their own ranges unstably, and then COMMIT."""
    cluster.create("--no-throttle", "--migrators=1", make_depot_option(ssd=3), mount_count=2)
    exported_mount, other_mount = cluster.mounts
    create_file(other_mount / "file", b"", USER_ID)
    cluster.run_exnode("quota", "set", "--user", USER_ID, "--bytes", quota)
    with run_nfs_server(exported_mount, cluster.directory / "ganesha") as root_client:
        directory = root_client.look_up(None, "export")
        handle = root_client.look_up(directory, "file")
        clients = [NfsClient(USER_ID), NfsClient(USER_ID)]
        state_ids = [open_for_writing(client, b"client%d" % index, directory, handle)
                     for index, client in enumerate(clients)]

        def write_record(index):
            return clients[index]._send_compound(
                handle, encode_words(WRITE) + state_ids[index]
                + struct.pack(">QI", index * len(RECORD), 0) + encode_bytes(RECORD))[-8:]

        write_results = [capture_result(write_record, index) for index in range(len(clients))]
        time.sleep(3)  # The background write-back starts after 0.8 s.
        results = [capture_result(client.commit_file, handle) for client in clients]
    content = (other_mount / "file").read_bytes()
    is_confirmed = write_results[1] != "NFS4ERR_DQUOT" and results[1] == write_results[1]
    is_saved = content[len(RECORD):] == RECORD
    assert is_confirmed == is_saved == (quota == "1MiB"), (
        f"{write_results=}, {results=}, {len(content)=}")
