"""Real daemons refuse unauthorized peers, invalid capabilities and malformed messages."""

import ctypes
import errno
import fcntl
import hashlib
import os
import random
import socket
import ssl
import struct
import time
from pathlib import Path

import pytest

from rpc_client import HEADER, REQUEST, Connection, RpcError, decode_message, encode_message
from support import MIB, generate_bytes, list_allocations

pytestmark = pytest.mark.sanitizer

INVALID_ARGUMENT, PERMISSION_DENIED, CAPABILITY_EXPIRED = 2, 4, 16
DEPOT_APPEND, DEPOT_READ, RAFT_MESSAGES, EXECUTE, HEARTBEAT, GET_MAP = 1, 2, 100, 200, 201, 202
RELAY, SERVE_RELAYED = 205, 206
READ_RIGHT, WRITE_RIGHT = 1, 2
CLOSED_ERRORS = (ConnectionError, ssl.SSLError)
CONTROL_CHUNK = struct.Struct("<IIII8176s")
CONTROL_IOCTL = 3 << 30 | CONTROL_CHUNK.size << 16 | 0xE801
CONTROL_EXECUTE = 2


@pytest.fixture(autouse=True)
def check_cluster_health(shared_cluster, directories):
    """After each test, every process runs and the file system works."""
    contents = generate_bytes(MIB, 1)
    (directories[0] / "before").write_bytes(contents)
    yield
    (directories[0] / "after").write_bytes(contents)
    for name in ("before", "after"):
        assert (directories[1] / name).read_bytes() == contents
    assert shared_cluster.list_processes(running=False) == []


@pytest.fixture(params=["meta", "depot"])
def server(shared_cluster, request):
    return shared_cluster.list_processes(role=request.param)[0]


def connect_as(cluster, role, address):
    name = cluster.list_processes(role=role)[0]["name"]
    return Connection(address, cluster.directory / "config" / name)


def get_error_code(connection, method, message):
    with pytest.raises(RpcError) as error:
        connection.call_method(method, message)
    return error.value.code


def get_resident_bytes(process):
    page_count = int(Path(f"/proc/{process['pid']}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE")


def test_peer_without_a_certificate_is_refused(server):
    with pytest.raises(CLOSED_ERRORS):
        Connection(server["address"], None)
    host, port = server["address"].rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=20) as plain_socket:
        plain_socket.sendall(b"XRPC\1\0\1\0" + HEADER.pack(REQUEST, GET_MAP, 0, 0, 1))
        try:
            assert not plain_socket.makefile("rb").read().startswith(b"XRPC")
        except ConnectionResetError:
            pass


def test_certificate_of_another_cluster_is_refused(shared_cluster, start_cluster):
    other_cluster = start_cluster("--no-throttle")
    for role in ("meta", "depot"):
        address = shared_cluster.list_processes(role=role)[0]["address"]
        with pytest.raises(CLOSED_ERRORS):
            connect_as(other_cluster, "mount", address)


@pytest.mark.parametrize("role, server_role, method", [
    ("depot", "depot", DEPOT_READ), ("meta", "depot", DEPOT_APPEND),
    ("mount", "meta", RAFT_MESSAGES), ("migrator", "meta", RAFT_MESSAGES),
    ("mount", "meta", SERVE_RELAYED)])
def test_method_of_another_role_is_refused(shared_cluster, role, server_role, method):
    address = shared_cluster.list_processes(role=server_role)[0]["address"]
    with connect_as(shared_cluster, role, address) as connection:
        assert get_error_code(connection, method, b"") == PERMISSION_DENIED


@pytest.mark.parametrize("role, request_fields", [
    ("depot", {2: 100}),  # lookup
    ("migrator", {2: 202}),  # commit_write
    ("migrator", {2: 301, 9: 0}),  # start_job, for root
    ("mount", {2: 205}),  # swap
    ("mount", {2: 130}),  # advance_transaction
    ("mount", {2: 3, 9: 1000}),  # create_policy, for a user
    ("meta", {2: 253})])  # drop_segments
def test_operation_of_another_role_is_refused(shared_cluster, role, request_fields):
    with connect_as(shared_cluster, role, shared_cluster.find_leader(0)["address"]) as connection:
        reply, _ = connection.call_method(EXECUTE, encode_message(request_fields))
    assert RpcError(decode_message(reply)[1][0]).code == PERMISSION_DENIED


def test_relay_keeps_the_role_and_reaches_only_metadata_nodes(shared_cluster):
    relay, target, _ = shared_cluster.list_processes(role="meta")

    def encode_request(process, method, body=b""):
        return encode_message({1: process["address"].encode(), 2: method, 3: body, 4: 20000})

    with connect_as(shared_cluster, "mount", relay["address"]) as connection:
        cluster_map = decode_message(
            connection.call_method(RELAY, encode_request(target, GET_MAP))[1])
        assert 6 in cluster_map and 8 not in cluster_map, "expected depots but no keys"
        swap = encode_request(target, EXECUTE, encode_message({2: 205}))
        reply, _ = connection.call_method(RELAY, swap)
        assert RpcError(decode_message(reply)[1][0]).code == PERMISSION_DENIED
        for method in (RAFT_MESSAGES, RELAY, SERVE_RELAYED):
            code = get_error_code(connection, RELAY, encode_request(target, method))
            assert code == INVALID_ARGUMENT
        depot = shared_cluster.list_processes(role="depot")[0]
        with pytest.raises(RpcError, match="not a known metadata node"):
            connection.call_method(RELAY, encode_request(depot, GET_MAP))


def fetch_cluster_map(cluster, role):
    with connect_as(cluster, role, cluster.find_leader(0)["address"]) as connection:
        return decode_message(connection.call_method(GET_MAP, b"")[1])


def sign_capability(cluster_map, allocation, right, lifetime_seconds=3600, secret=None):
    """Follow src/exnode/capability.cpp: the claims, then their 128-bit SipHash."""
    key = decode_message(cluster_map[8][0])
    claims = struct.pack("<BBIq", 1, right, key[1][0], time.time_ns() + lifetime_seconds * 10**9)
    signed = claims + struct.pack("<QQ", cluster_map[2][0], allocation)
    tag, size = ctypes.create_string_buffer(16), ctypes.c_size_t
    assert ctypes.CDLL("libcrypto.so.3").EVP_Q_mac(
        None, b"SIPHASH", None, None, None, hashlib.sha256(secret or key[2][0]).digest(), size(16),
        signed, size(len(signed)), tag, size(16), None)
    return claims + tag.raw


def test_depot_checks_capabilities(shared_cluster):
    assert 8 not in fetch_cluster_map(shared_cluster, "mount"), "a mount received the keys"
    cluster_map = fetch_cluster_map(shared_cluster, "depot")
    allocation = min(list_allocations(shared_cluster, "ssd"))
    depot = next(depot for depot in shared_cluster.list_processes(tier="ssd")
                 if any(int(path.name, 16) == allocation for path
                        in Path(depot["data_dir"], "allocations").rglob("*") if path.is_file()))
    depot_id = next(info[1][0] for info in map(decode_message, cluster_map[6])
                    if info[2][0].decode() == depot["name"])
    valid = sign_capability(cluster_map, allocation, READ_RIGHT)

    def encode_request(capability):
        return encode_message({1: depot_id, 2: allocation, 3: capability, 6: 1})

    with connect_as(shared_cluster, "mount", depot["address"]) as connection:
        assert connection.call_method(DEPOT_READ, encode_request(valid))[1]
        for capability in (b"", valid[:-1], valid[:-1] + bytes([valid[-1] ^ 1]),
                           sign_capability(cluster_map, allocation, READ_RIGHT, secret=b"guess"),
                           sign_capability(cluster_map, allocation + 1, READ_RIGHT)):
            code = get_error_code(connection, DEPOT_READ, encode_request(capability))
            assert code == PERMISSION_DENIED
        with pytest.raises(RpcError, match="format version 200; this program supports"):
            connection.call_method(DEPOT_READ, encode_request(bytes([200]) + valid[1:]))
        expired = sign_capability(cluster_map, allocation, READ_RIGHT, lifetime_seconds=-3600)
        assert get_error_code(connection, DEPOT_READ, encode_request(expired)) == CAPABILITY_EXPIRED
        for capability in (valid, valid[:1] + bytes([WRITE_RIGHT]) + valid[2:]):
            request = encode_message({1: depot_id, 2: allocation, 3: capability})
            assert get_error_code(connection, DEPOT_APPEND, request) == PERMISSION_DENIED


@pytest.mark.parametrize("frame_type, message_size, payload_size", [
    (REQUEST, 2**32 - 1, 0), (REQUEST, 0, 64 * MIB + 1), (REQUEST, 1, 2**64 - 1), (99, 0, 0)])
def test_invalid_header_closes_the_connection_before_its_body(
        shared_cluster, server, frame_type, message_size, payload_size):
    with connect_as(shared_cluster, "mount", server["address"]) as connection:
        connection.socket.sendall(HEADER.pack(frame_type, 1, message_size, payload_size, 1))
        with pytest.raises(CLOSED_ERRORS):
            connection.receive_bytes(1)


def test_announced_bodies_take_no_memory_until_they_arrive(shared_cluster, server):
    initial_bytes = get_resident_bytes(server)
    connections = [connect_as(shared_cluster, "mount", server["address"]) for _ in range(8)]
    for connection in connections:
        connection.socket.sendall(HEADER.pack(REQUEST, 1, 64 * MIB, 64 * MIB, 1))
    with connect_as(shared_cluster, "mount", server["address"]) as connection:
        assert get_error_code(connection, 999, b"")
    # 1 GiB is announced; the shadow memory of a sanitizer takes a part of that.
    assert get_resident_bytes(server) - initial_bytes < 512 * MIB
    for connection in connections:
        connection.socket.close()


def generate_message(generator, depth=0):
    def generate_value():
        if depth < 2 and generator.random() < 0.3:
            return generate_message(generator, depth + 1)
        return generator.choice([0, 1, 1, 2, generator.getrandbits(16), 2**32 - 1, 2**48 + 1,
                                 2**63, 2**64 - 1, generator.randbytes(generator.randrange(20))])
    return encode_message({generator.randint(1, 7): generate_value()
                           for _ in range(generator.randrange(6))})


def test_malformed_messages_get_an_answer(shared_cluster, server):
    generator = random.Random(1)
    methods = [DEPOT_APPEND, DEPOT_READ, 3] if server["role"] == "depot" else [EXECUTE, HEARTBEAT]
    with connect_as(shared_cluster, "mount", server["address"]) as connection:
        for method in methods:
            assert get_error_code(connection, method, b"\xff" * 20) == INVALID_ARGUMENT
            for _ in range(300):
                try:
                    connection.call_method(method, generate_message(generator),
                                           generator.randbytes(generator.randrange(3)))
                except RpcError as error:
                    assert str(error)


def test_recovery_rank_without_the_cluster_id_fences_no_replica(shared_cluster):
    heartbeat = encode_message({5: encode_message({1: 0, 2: 2**16 + 1}), 20: b""})
    for node in shared_cluster.list_processes(role="meta"):
        with connect_as(shared_cluster, "mount", node["address"]) as connection:
            connection.call_method(HEARTBEAT, heartbeat)
    assert not any(node["fenced_shards"] for node in shared_cluster.list_processes(role="meta"))


def send_control_chunk(descriptor, step, data, version=1, length=None):
    chunk = bytearray(CONTROL_CHUNK.pack(version, step, length or len(data), 0, data))
    fcntl.ioctl(descriptor, CONTROL_IOCTL, chunk)
    _, _, reply_length, _, reply = CONTROL_CHUNK.unpack(chunk)
    return reply[:reply_length]


def send_invalid_control_requests(descriptor):
    for arguments, expected_errno in (({"step": 1, "version": 2}, errno.EPROTONOSUPPORT),
                                      ({"step": 0}, errno.EINVAL),
                                      ({"step": 1, "length": 2**32 - 1}, errno.EINVAL)):
        with pytest.raises(OSError) as error:
            send_control_chunk(descriptor, data=b"", **arguments)
        assert error.value.errno == expected_errno
    with pytest.raises(OSError) as error:
        for _ in range(200):
            send_control_chunk(descriptor, 1, bytes(8176))
    assert error.value.errno == errno.EMSGSIZE

    generator = random.Random(1)
    user_operations = [13, 31, 150, 152, 155, 156, 204, 300, 301, 302, 303, 304, 305, 314, 315, 360,
                       364]
    for operation in list(range(400)) + user_operations * 60:
        forward = encode_message({1: operation, 2: generator.choice([0, 0, 0, 1, 2**32 - 1]),
                                  3: generate_message(generator), 4: 200})
        reply = send_control_chunk(descriptor, CONTROL_EXECUTE, encode_message({1: forward}))
        if operation not in user_operations:
            assert RpcError(decode_message(reply)[1][0]).code == PERMISSION_DENIED
    for _ in range(200):
        assert send_control_chunk(descriptor, CONTROL_EXECUTE, generate_message(generator))


@pytest.mark.skipif(os.geteuid() != 0, reason="acting as another user needs root")
def test_control_ioctl_survives_invalid_requests_of_a_user(shared_cluster):
    descriptor = os.open(shared_cluster.mounts[0], os.O_RDONLY | os.O_DIRECTORY)
    os.seteuid(4321)
    try:
        send_invalid_control_requests(descriptor)
    finally:
        os.seteuid(0)
        os.close(descriptor)


def test_unfinished_control_requests_share_one_memory_limit(shared_cluster):
    descriptors = [os.open(shared_cluster.mounts[0], os.O_RDONLY) for _ in range(80)]
    try:
        with pytest.raises(OSError) as error:
            for descriptor in descriptors:
                for _ in range(120):
                    send_control_chunk(descriptor, 1, bytes(8176))
        assert error.value.errno == errno.ENOBUFS
        assert send_control_chunk(descriptors[-1], CONTROL_EXECUTE, b"")
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
