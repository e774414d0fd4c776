"""Private namespaces, a DNS server, and access to configuration files and metrics."""

import fcntl
import os
import socket
import struct
import threading
import tomllib

from support import check_precondition, libc, run_command, wait_until

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
SIOCSIFFLAGS, IFF_UP = 0x8914, 1
DNS_PORT, DNS_HEADER_SIZE, DNS_TYPE_A = 53, 12, 1
DOMAIN = "exnode.test"


def enter_private_namespaces():
    """Moves this process to new mount and network namespaces, which have only loopback."""
    check_precondition(libc.unshare(CLONE_NEWNS | CLONE_NEWNET) == 0, "unshare failed")
    run_command("mount", "--make-rprivate", "/")
    with socket.socket() as control_socket:
        fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def override_file(cluster, path, content):
    """Replaces the content of `path` in the mount namespace from enter_private_namespaces."""
    source_path = cluster.directory / os.path.basename(path)
    source_path.write_text(content)
    run_command("mount", "--bind", source_path, path)


class NameServer:
    """Answers each A query with `host_address`, unless `is_down` is set."""

    def __init__(self, listen_address):
        self.is_down = False
        self.host_address = "127.0.0.1"
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((listen_address, DNS_PORT))
        threading.Thread(target=self._serve_queries, daemon=True).start()

    def _serve_queries(self):
        while True:
            query, client_address = self._socket.recvfrom(512)
            if not self.is_down:
                self._socket.sendto(self._make_reply(query), client_address)

    def _make_reply(self, query):
        question = query[DNS_HEADER_SIZE:query.index(0, DNS_HEADER_SIZE) + 5]
        has_answer = struct.unpack(">H", question[-4:-2])[0] == DNS_TYPE_A
        header = query[:2] + struct.pack(">5H", 0x8580, 1, has_answer, 0, 0)
        answer = struct.pack(">3HIH", 0xC00C, DNS_TYPE_A, 1, 3600, 4)
        return header + question + (answer + socket.inet_aton(self.host_address)) * has_answer


def start_name_servers(cluster):
    """Returns the two name servers of /etc/resolv.conf, which has glibc's default options."""
    addresses = ("127.0.0.2", "127.0.0.3")
    override_file(cluster, "/etc/resolv.conf",
                  "".join(f"nameserver {address}\n" for address in addresses))
    return [NameServer(address) for address in addresses]


def read_config(cluster, name):
    return tomllib.loads(cluster.get_config_path(name).read_text())


def set_config_value(cluster, name, key, value):
    """Sets `key` to the string `value` in the configuration of process `name`."""
    path = cluster.get_config_path(name)
    lines = [line for line in path.read_text().splitlines() if not line.startswith(f"{key} ")]
    path.write_text("\n".join([*lines, f"{key} = '{value}'\n"]))


def split_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def advertise_host_names(cluster, names, name_servers):
    """Restarts the depots `names` with a host name in `advertised_address`."""
    cluster.stop_processes(*names)
    for name in names:
        host, port = split_address(read_config(cluster, name)["listen_address"])
        for name_server in name_servers:
            name_server.host_address = host
        set_config_value(cluster, name, "advertised_address", f"{name}.{DOMAIN}:{port}")
        cluster.start_process(name)
    # A depot registers a new address only once its former one counts as lost.
    have_registered = wait_until(
        lambda: all(f" at {name}.{DOMAIN}" in cluster.read_logs(name) for name in names), 30)
    check_precondition(have_registered, f"{names} did not register their host names within 30 s")


def scrape_metrics(address, timeout=10):
    """Returns the value of each series at `address`. The default is Prometheus's scrape_timeout."""
    with socket.create_connection(split_address(address), timeout) as connection:
        connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        body = connection.makefile("rb").read().decode().split("\r\n\r\n", 1)[1]
    samples = (line.rsplit(" ", 1) for line in body.splitlines() if not line.startswith("#"))
    return {series: float(value) for series, value in samples}
