"""nfs-ganesha with the documented export block, and a stateless NFSv4.0 client (RFC 7530)."""

import contextlib
import os
import socket
import struct
import subprocess

from support import capture_error, check_precondition, libc, run_command, run_workers, wait_until

CLONE_NEWNET = 0x40000000
LAST_FRAGMENT = 1 << 31
NFS_PROGRAM, COMPOUND_PROCEDURE, AUTH_SYS = 100003, 1, 1
COMMIT, GETATTR, GETFH, LOOKUP, LOOKUPP, PUTFH, PUTROOTFH = 5, 9, 10, 15, 16, 22, 24
READ, READDIR, WRITE = 25, 26, 38
CHANGE_ATTRIBUTE, SIZE_ATTRIBUTE = 3, 4
STATUS_NAMES = {2: "NFS4ERR_NOENT", 5: "NFS4ERR_IO", 69: "NFS4ERR_DQUOT", 70: "NFS4ERR_STALE"}
NFS_PORT = 2049
ANONYMOUS_STATE_ID = bytes(16)
GANESHA_CONFIG = """
NFS_CORE_PARAM {{ Bind_addr = 127.0.0.1; Protocols = 4; Enable_NLM = false;
                  Enable_RQUOTA = false; }}
NFSV4 {{ Graceless = true; RecoveryRoot = "{state_directory}"; Only_Numeric_Owners = true; }}
NFS_KRB5 {{ Active_krb5 = false; }}
EXPORT {{ Export_Id = 1; Path = "{mount}"; Pseudo = /export; Access_Type = RW; SecType = sys;
          Squash = No_Root_Squash; Protocols = 4; Transports = TCP; Attr_Expiration_Time = 0;
          FSAL {{ Name = VFS; fsid_type = Major64; }} }}
MDCACHE {{ Dir_Chunk = 0; }}
{extra_config}
"""


class NfsError(Exception):
    """Its argument is the name or number of an nfsstat4."""


def encode_words(*words):
    return struct.pack(f">{len(words)}I", *words)


def encode_bytes(value):
    return encode_words(len(value)) + value + bytes(-len(value) % 4)


def decode_bytes(message):
    return message[4:4 + int.from_bytes(message[:4])]


class NfsClient:
    """Caches nothing, so every result is the server's."""

    def __init__(self, user_id=0):
        self.user_id = user_id
        self.stream = socket.create_connection(("127.0.0.1", NFS_PORT), 30).makefile("rwb")

    def look_up(self, directory_handle, path):
        """Returns the handle of `path`, which starts at the root if `directory_handle` is None."""
        lookups = [encode_words(LOOKUPP) if name == ".."
                   else encode_words(LOOKUP) + encode_bytes(name.encode())
                   for name in path.split("/")]
        return decode_bytes(self._send_compound(directory_handle, *lookups, encode_words(GETFH)))

    def get_attribute(self, handle, attribute):
        """Returns a 64-bit attribute, such as SIZE_ATTRIBUTE."""
        reply = self._send_compound(handle, encode_words(GETATTR, 1, 1 << attribute))
        return int.from_bytes(reply[-8:])

    def read_file(self, handle, offset=0, length=65536):
        operation = encode_words(READ) + ANONYMOUS_STATE_ID + struct.pack(">QI", offset, length)
        return decode_bytes(self._send_compound(handle, operation)[4:])

    def write_file(self, handle, offset, content, is_stable=False):
        """Returns the server's write verifier."""
        operation = (encode_words(WRITE) + ANONYMOUS_STATE_ID
                     + struct.pack(">QI", offset, 2 * is_stable) + encode_bytes(content))
        return self._send_compound(handle, operation)[-8:]

    def commit_file(self, handle):
        """Returns the server's write verifier. A client repeats the writes that had another one."""
        return self._send_compound(handle, encode_words(COMMIT) + bytes(12))[-8:]

    def list_directory(self, handle):
        names, cookie, verifier = [], bytes(8), bytes(8)
        while True:
            reply = self._send_compound(
                handle, encode_words(READDIR) + cookie + verifier + encode_words(8192, 8192, 1, 2))
            verifier, reply = reply[:8], reply[8:]
            while int.from_bytes(reply[:4]):
                cookie, name = reply[4:12], decode_bytes(reply[12:])
                names.append(name.decode())
                reply = reply[12 + len(encode_bytes(name)):]
                reply = reply[4 + 4 * int.from_bytes(reply[:4]):]
                reply = reply[len(encode_bytes(decode_bytes(reply))):]
            if int.from_bytes(reply[4:8]):
                return names

    def _send_compound(self, handle, *operations):
        """Returns the result of the last operation. The others must have only a status."""
        start = encode_words(PUTFH) + encode_bytes(handle) if handle else encode_words(PUTROOTFH)
        credentials = encode_bytes(encode_words(0, 0, self.user_id, self.user_id, 0))
        call = (encode_words(int.from_bytes(os.urandom(4)), 0, 2, NFS_PROGRAM, 4,
                             COMPOUND_PROCEDURE, AUTH_SYS)
                + credentials + encode_words(0, 0, 0, 0, 1 + len(operations)) + start
                + b"".join(operations))
        self.stream.write(encode_words(LAST_FRAGMENT | len(call)) + call)
        self.stream.flush()
        reply, is_last = b"", False
        while not is_last:
            is_last, length = divmod(int.from_bytes(self.stream.read(4)), LAST_FRAGMENT)
            check_precondition(length > 0, "the server closed the connection")
            reply += self.stream.read(length)
        status, = struct.unpack_from(">24xI", reply)
        if status != 0:
            raise NfsError(STATUS_NAMES.get(status, status))
        return reply[36 + 8 * (1 + len(operations)):]


def capture_result(function, *arguments):
    """Returns the result of `function`, or the status of its NfsError."""
    try:
        return function(*arguments)
    except NfsError as error:
        return error.args[0]


@contextlib.contextmanager
def run_nfs_server(mount, state_directory, extra_config=""):
    """Exports `mount` as /export, and moves this process into a private network namespace."""
    state_directory.mkdir(exist_ok=True)
    config_path = state_directory / "ganesha.conf"
    config_path.write_text(GANESHA_CONFIG.format(state_directory=state_directory, mount=mount,
                                                 extra_config=extra_config))
    # This address keeps the server off the host's message bus.
    environment = os.environ | {"DBUS_SYSTEM_BUS_ADDRESS": f"unix:path={state_directory}/no-bus"}
    check_precondition(libc.unshare(CLONE_NEWNET) == 0, "cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    # With 127.0.0.1 as the only address, getaddrinfo refuses Bind_addr (AI_ADDRCONFIG).
    run_command("ip", "address", "add", "127.0.0.2/8", "dev", "lo")
    with subprocess.Popen(["ganesha.nfsd", "-F", "-f", config_path, "-p", state_directory / "pid",
                           "-L", state_directory / "log"], env=environment) as server:
        try:
            check_precondition(wait_until(lambda: not capture_error(NfsClient), 30, 0.05),
                               f"ganesha.nfsd did not listen on port {NFS_PORT} within 30 s")
            yield NfsClient()
        finally:
            server.kill()


def run_with_nfs_server(cluster, function):
    """Exports mount 0, and returns `function(client)` from a child process."""
    def run_client(_):
        with run_nfs_server(cluster.mounts[0], cluster.directory / "ganesha") as client:
            return function(client)

    return run_workers(run_client, 1)[0]
