"""The coordinator's calls of Agent.METHODS on every host, as lines of JSON over TCP.

Nothing is authenticated, so this suits only test clusters, as harness.deployment does.
"""

import json
import socket
from typing import Any

from bench.jobs import get_time
from bench.site.agent import Agent
from harness.cluster import wait_until

CONNECT_TIMEOUT_SECONDS = 300


class Connection:
    def __init__(self, peer: socket.socket, host: str) -> None:
        peer.settimeout(None)
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = peer.makefile("rwb")
        self.host = host

    def send_message(self, message: object) -> None:
        self.stream.write(json.dumps(message).encode() + b"\n")
        self.stream.flush()

    def receive_message(self) -> Any:
        if line := self.stream.readline():
            return json.loads(line)
        raise SystemExit(f"host {self.host} closed its connection; its output has the cause")

    def receive_result(self) -> Any:
        reply = self.receive_message()
        if "error" in reply:
            raise SystemExit(f"host {self.host} failed: {reply['error']}")
        return reply["result"]

    def measure_clock_offset(self) -> float:
        """Return the host's clock minus this one's, from the shortest of several round trips."""
        round_trips = []
        for _ in range(8):
            start_time = get_time()
            host_time: float = call_agents([self], "get_time")[0]
            round_trips.append((get_time() - start_time, host_time - start_time))
        duration, difference = min(round_trips)
        return 0 if 0 <= difference <= duration else difference - duration / 2


def call_agents(connections: list[Connection], method: str, *arguments: object) -> list[Any]:
    for connection in connections:
        connection.send_message([method, *arguments])
    return [connection.receive_result() for connection in connections]


def accept_agents(address: tuple[str, int], hosts: list[str]) -> list[Connection]:
    connections: dict[str, Connection] = {}
    with socket.create_server(address, backlog=len(hosts)) as listener:
        listener.settimeout(CONNECT_TIMEOUT_SECONDS)
        while missing_hosts := sorted(set(hosts) - set(connections)):
            try:
                peer, peer_address = listener.accept()
            except TimeoutError:
                raise SystemExit(f"hosts {missing_hosts} did not connect to {address}") from None
            connection = Connection(peer, peer_address[0])
            connection.host = connection.receive_message()
            connections[connection.host] = connection
    return [connections[host] for host in hosts]


def serve_coordinator(address: tuple[str, int], agent: Agent) -> None:
    """Answer the coordinator's calls until it sends null."""
    def try_connect() -> socket.socket | None:
        try:
            return socket.create_connection(address, CONNECT_TIMEOUT_SECONDS)
        except ConnectionRefusedError:
            return None

    peer = wait_until(try_connect, CONNECT_TIMEOUT_SECONDS, f"{address} accepts connections", 0.2)
    assert peer
    with peer, agent.cleanup:
        connection = Connection(peer, address[0])
        connection.send_message(agent.host)
        while message := connection.receive_message():
            method, *arguments = message
            if method not in Agent.METHODS:
                raise ValueError(f"method={method!r}, expected one of {Agent.METHODS}")
            try:
                reply = {"result": getattr(agent, method)(*arguments)}
            except (OSError, RuntimeError) as error:
                reply = {"error": str(error)}
            connection.send_message(reply)
