"""What one host of a multi-host benchmark does: its CPU, network and migrator counters, and a plain
TCP transfer as the reference for them."""

import contextlib
import socket
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import Json, fetch_metrics, sum_samples

SAMPLE_INTERVAL = 0.5
MIGRATOR_COUNTERS = ["exnode_migrator_copied_bytes_total", "exnode_migrator_rebuilt_bytes_total"]
STREAM_COUNT = 8
BLOCK = bytes(1 << 20)
BLOCKS_PER_TURN = 4


def read_counters(interface: str, migrator_address: str | None) -> Json:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    directory = Path("/sys/class/net", interface, "statistics")
    metrics = fetch_metrics(migrator_address) if migrator_address else ""
    return {"time": time.time(), "ticks": sum(ticks), "busy_ticks": sum(ticks) - sum(ticks[3:5]),
            "sent": int((directory / "tx_bytes").read_text()),
            "received": int((directory / "rx_bytes").read_text()),
            "copied": sum(sum_samples(metrics, name) for name in MIGRATOR_COUNTERS)}


@contextlib.contextmanager
def record_samples(read_sample: Callable[[], Json]) -> Iterator[list[Json]]:
    """Yield a list that receives this host's counters until the context ends."""
    samples = [read_sample()]
    is_done = threading.Event()

    def append_samples() -> None:
        with contextlib.suppress(OSError):  # The migrator was killed.
            while not is_done.wait(SAMPLE_INTERVAL):
                samples.append(read_sample())

    thread = threading.Thread(target=append_samples)
    thread.start()
    try:
        yield samples
    finally:
        is_done.set()
        thread.join()


def get_increase(samples: list[Json], key: str, start_time: float, end_time: float) -> float:
    """Return the increase of a counter between two wall-clock times, interpolated linearly."""
    increase = 0.0
    for first, second in zip(samples, samples[1:]):
        overlap = min(second["time"], end_time) - max(first["time"], start_time)
        increase += (second[key] - first[key]) * max(overlap, 0) / (second["time"] - first["time"])
    return increase


def summarize_host(samples: list[Json], start_time: float, end_time: float) -> Json:
    """Return the host's mean rates, and its copy rate in each tenth of the interval."""
    seconds = end_time - start_time
    total = {key: get_increase(samples, key, start_time, end_time) for key in samples[0]}
    bounds = [start_time + seconds * index / 10 for index in range(11)]
    return {"cpu_percent": 100 * total["busy_ticks"] / max(total["ticks"], 1),
            **{f"{key}_mb_per_s": total[key] / seconds / 1e6
               for key in ["sent", "received", "copied"]},
            "timeline": [get_increase(samples, "copied", start, end) / (end - start) / 1e6
                         for start, end in zip(bounds, bounds[1:])]}


def summarize_hosts(hosts: list[Json]) -> Json:
    """Return [minimum, mean, maximum] over the hosts, and the cluster's copy rate over time."""
    columns = {key: [host[key] for host in hosts] for key in hosts[0]}
    timeline = [round(sum(rates)) for rates in zip(*columns.pop("timeline"))]
    return {"copied_mb_per_s_by_tenth": timeline,
            "working_migrator_count": sum(rate > 0 for rate in columns["copied_mb_per_s"]),
            **{f"host_{key}": [round(min(values)), round(statistics.fmean(values)),
                               round(max(values))]
               for key, values in columns.items()}}


def start_sink(host: str, port: int) -> tuple[str, int]:
    """Accept connections for good, and acknowledge each turn of each with one byte."""
    def discard_bytes(connection: socket.socket) -> None:
        buffer = bytearray(len(BLOCK))
        with connection:
            while all(connection.recv_into(buffer, 0, socket.MSG_WAITALL)
                      for _ in range(BLOCKS_PER_TURN)):
                connection.sendall(b"\0")

    def accept_connections() -> None:
        while True:
            threading.Thread(target=discard_bytes, args=[listener.accept()[0]], daemon=True).start()

    listener = socket.create_server((host, port), backlog=1024)
    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[0], port


def send_turns(peers: list[tuple[str, int]], turn_count: int) -> None:
    """Send BLOCKS_PER_TURN blocks to each of `peers` in rotation, `turn_count` times in all."""
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection(peer, 60))
                       for peer in peers[:turn_count]]
        for turn in range(turn_count):
            connection = connections[turn % len(connections)]
            for _ in range(BLOCKS_PER_TURN):
                connection.sendall(BLOCK)
            if not connection.recv(1):
                raise RuntimeError(f"peer {peers[turn % len(peers)]} closed the connection")


def send_to_sinks(addresses: list[tuple[str, int]], own_index: int, mebibytes: int) -> int:
    """Divide about `mebibytes` among all of `addresses` but this host's; return the byte count."""
    peers = [(host, port) for host, port in addresses[own_index + 1:] + addresses[:own_index]]
    stream_count = min(STREAM_COUNT, len(peers))
    turn_count = mebibytes // BLOCKS_PER_TURN // stream_count
    with ThreadPoolExecutor(stream_count) as executor:
        list(executor.map(send_turns, [peers[index::stream_count] for index in range(stream_count)],
                          [turn_count] * stream_count))
    return stream_count * turn_count * BLOCKS_PER_TURN * len(BLOCK)
