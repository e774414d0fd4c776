"""An nfs-ganesha server in a private network namespace, and an NFSv4.0 client (RFC 7530)."""

import os
import socket
import struct
import subprocess

from support import capture_error, check_precondition, libc, run_command, run_workers, wait_until

CLONE_NEWNET = 0x40000000
LAST_FRAGMENT = 1 << 31
NFS_PROGRAM, COMPOUND_PROCEDURE, AUTH_SYS = 100003, 1, 1
GETFH, LOOKUP, PUTFH, PUTROOTFH, READ = 10, 15, 22, 24, 25
NFS_PORT = 2049
GANESHA_CONFIG = """
NFS_CORE_PARAM {{ Bind_addr = 127.0.0.1; Protocols = 4; Enable_NLM = false;
                  Enable_RQUOTA = false; }}
NFSV4 {{ Graceless = true; RecoveryRoot = "{state_directory}"; Only_Numeric_Owners = true; }}
NFS_KRB5 {{ Active_krb5 = false; }}
EXPORT {{ Export_Id = 1; Path = "{mount}"; Pseudo = /export; Access_Type = RW; SecType = sys;
          Squash = No_Root_Squash; Protocols = 4; Transports = TCP; Attr_Expiration_Time = 0;
          FSAL {{ Name = VFS; fsid_type = Major64; }} }}
"""


def encode_words(*words):
    return struct.pack(f">{len(words)}I", *words)


def encode_bytes(value):
    return encode_words(len(value)) + value + bytes(-len(value) % 4)


def decode_bytes(message):
    return message[4:4 + int.from_bytes(message[:4])]


class NfsClient:
    """Keeps no state, so that a test can use its file handles with a later server."""

    def __init__(self):
        self.stream = socket.create_connection(("127.0.0.1", NFS_PORT), 30).makefile("rwb")

    def look_up(self, directory_handle, path):
        """Returns the handle of `path`, which starts at the root if `directory_handle` is None."""
        lookups = [encode_words(LOOKUP) + encode_bytes(name.encode()) for name in path.split("/")]
        return decode_bytes(self._send_compound(directory_handle, *lookups, encode_words(GETFH)))

    def read_file(self, handle):
        anonymous_state_id, offset = bytes(16), bytes(8)
        operation = encode_words(READ) + anonymous_state_id + offset + encode_words(4096)
        return decode_bytes(self._send_compound(handle, operation)[4:])

    def _send_compound(self, handle, *operations):
        """Returns the result of the last operation. The others must have only a status."""
        start = encode_words(PUTFH) + encode_bytes(handle) if handle else encode_words(PUTROOTFH)
        root_credentials = encode_words(AUTH_SYS) + encode_bytes(bytes(20)) + encode_words(0, 0)
        call = (encode_words(int.from_bytes(os.urandom(4)), 0, 2, NFS_PROGRAM, 4,
                             COMPOUND_PROCEDURE)
                + root_credentials + encode_words(0, 0, 1 + len(operations)) + start
                + b"".join(operations))
        self.stream.write(encode_words(LAST_FRAGMENT | len(call)) + call)
        self.stream.flush()
        reply = self.stream.read(int.from_bytes(self.stream.read(4)) - LAST_FRAGMENT)
        status, = struct.unpack_from(">24xI", reply)
        assert status == 0, f"the server replied with nfsstat4 {status}"
        return reply[36 + 8 * (1 + len(operations)):]


def run_with_nfs_server(cluster, function):
    """Exports mount 0 as /export, and returns `function(client)` from a child process."""
    state_directory = cluster.directory / "ganesha"
    state_directory.mkdir(exist_ok=True)
    config_path = state_directory / "ganesha.conf"
    config_path.write_text(
        GANESHA_CONFIG.format(state_directory=state_directory, mount=cluster.mounts[0]))
    # This address keeps the server off the host's message bus.
    environment = os.environ | {"DBUS_SYSTEM_BUS_ADDRESS": f"unix:path={state_directory}/no-bus"}

    def run_client(_):
        check_precondition(libc.unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
        run_command("ip", "link", "set", "lo", "up")
        # With 127.0.0.1 as the only address, getaddrinfo refuses Bind_addr (AI_ADDRCONFIG).
        run_command("ip", "address", "add", "127.0.0.2/8", "dev", "lo")
        with subprocess.Popen(["ganesha.nfsd", "-F", "-f", config_path, "-p",
                               state_directory / "pid", "-L", cluster.directory / "logs/nfs.log"],
                              env=environment) as server:
            try:
                check_precondition(wait_until(lambda: not capture_error(NfsClient), 30, 0.05),
                                   f"ganesha.nfsd did not listen on port {NFS_PORT} within 30 s")
                return function(NfsClient())
            finally:
                server.kill()

    return run_workers(run_client, 1)[0]
