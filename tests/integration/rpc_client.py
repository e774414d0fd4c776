"""A minimal client of the wire format in docs/internals/rpc.md, for sending invalid requests."""

import socket
import ssl
import struct
from collections import defaultdict

HELLO = struct.pack("<4sHBB", b"XRPC", 1, 0, 0)
HEADER = struct.Struct("<HHIQQ")
REQUEST, REPLY, ERROR = 1, 2, 3


def encode_varint(number):
    encoded = b""
    while number > 127:
        encoded += bytes([number & 127 | 128])
        number >>= 7
    return encoded + bytes([number])


def encode_message(fields):
    """Serialize {field number: integer or bytes} as a protobuf message."""
    return b"".join(
        encode_varint(number << 3) + encode_varint(value) if isinstance(value, int)
        else encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
        for number, value in fields.items())


def decode_message(encoded):
    """Return {field number: list of values}; only length-delimited values are bytes."""
    stream = iter(encoded)
    fields = defaultdict(list)

    def read_varint(byte):
        return byte if byte < 128 else byte & 127 | read_varint(next(stream)) << 7

    for byte in stream:
        number, wire_type = divmod(read_varint(byte), 8)
        value = read_varint(next(stream)) if wire_type in (0, 2) else {1: 8, 5: 4}[wire_type]
        if wire_type != 0:
            value = bytes(next(stream) for _ in range(value))
        if wire_type in (1, 5):
            value = int.from_bytes(value, "little")
        fields[number].append(value)
    return fields


class RpcError(Exception):
    def __init__(self, encoded_error):
        fields = decode_message(encoded_error)
        super().__init__(fields[2][0].decode(errors="replace"))
        self.code = fields[1][0]


class Connection:
    """Presents the certificate in `credentials_directory`, or none. Raises OSError if refused."""

    def __init__(self, address, credentials_directory, timeout=20, version=None):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        if credentials_directory:
            context.load_cert_chain(credentials_directory / "certificate.pem",
                                    credentials_directory / "key.pem")
        host, port = address.rsplit(":", 1)
        self.socket = context.wrap_socket(socket.create_connection((host, int(port)), timeout))
        self.socket.sendall(HELLO if version is None else struct.pack("<4sHxx", b"XRPC", version))
        assert self.receive_bytes(len(HELLO))[:6] == HELLO[:6]

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.socket.close()

    def receive_bytes(self, size):
        received = b""
        while len(received) < size:
            if not (chunk := self.socket.recv(size - len(received))):
                raise ConnectionResetError("the server closed the connection")
            received += chunk
        return received

    def call_method(self, method, message, payload=b""):
        """Return the reply's message and payload, or raise RpcError."""
        self.socket.sendall(
            HEADER.pack(REQUEST, method, len(message), len(payload), 1) + message + payload)
        frame_type = None
        while frame_type not in (REPLY, ERROR):
            frame_type, _, message_size, payload_size, _ = HEADER.unpack(
                self.receive_bytes(HEADER.size))
        reply = self.receive_bytes(message_size), self.receive_bytes(payload_size)
        if frame_type == ERROR:
            raise RpcError(reply[0])
        return reply
