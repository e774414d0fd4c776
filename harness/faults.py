"""Fault injection for a local cluster: network, disks, clocks and pauses. Needs root.

A FaultyCluster runs in a network namespace of its own, which has only a loopback device, and its
daemons load fault_shim.so. The machine's packet filter and clock are never changed.
Methods take processes as rows of Cluster.list_processes.
"""

import ctypes
import ipaddress
import itertools
import os
import shutil
import signal
import struct
import subprocess
import threading
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from harness.cluster import BIN_DIRECTORY, Cluster, Json, wait_until

CLONE_NEWNET = 0x40000000
# The int64 fields of Control in fault_shim/shim.h.
CONTROL_FIELDS = ("clock_offset_seconds", "is_sync_failing", "failed_sync_count", "is_power_lost",
                  "awaits_data_sync", "sync_delay_ms", "is_sync_blocked")
# The sets hold (client address, server port). Packets are dropped on input, so senders get no
# error, as in a real partition.
PACKET_FILTER = """
table ip faults {
  set to_server { type ipv4_addr . inet_service; }
  set to_client { type ipv4_addr . inet_service; }
  set lossy_to_server { type ipv4_addr . inet_service; }
  set lossy_to_client { type ipv4_addr . inet_service; }
  chain input {
    type filter hook input priority 0;
    ip saddr . tcp dport @to_server drop
    ip daddr . tcp sport @to_client drop
    ip saddr . tcp dport @lossy_to_server numgen random mod 100 < 15 drop
    ip daddr . tcp sport @lossy_to_client numgen random mod 100 < 15 drop
  }
}
"""


def get_source_address(name: str) -> str:
    """Return the address from which the shim makes process `name` connect."""
    digest = 0
    for byte in name.encode():
        digest = (digest * 257 + byte) % 16_777_213
    return str(ipaddress.IPv4Address("127.0.0.1") + digest)


@contextmanager
def enter_new_network_namespace() -> Iterator[str]:
    """Move the calling thread, and the threads and processes that it starts; yield the path."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original:
        if libc.unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create a network namespace")
        try:
            with open("/proc/thread-self/ns/net") as namespace:
                subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
                yield f"/proc/{os.getpid()}/fd/{namespace.fileno()}"
        finally:
            if libc.setns(original.fileno(), CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "cannot return to the original network namespace")


@contextmanager
def pause_processes(processes: Iterable[Json]) -> Iterator[None]:
    pids = [process["pid"] for process in processes]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def suspend_processes(pids: Iterable[int]) -> None:
    """Send SIGSTOP, and wait until every thread has stopped, which kill() does not."""
    def is_stopped(thread_directory: Path) -> bool:
        try:
            return "\nState:\tT" in (thread_directory / "status").read_text()
        except (FileNotFoundError, ProcessLookupError):  # The thread has exited.
            return True

    pids = list(pids)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(is_stopped(path) for pid in pids
                           for path in Path(f"/proc/{pid}/task").iterdir()),
               30, f"all threads of {pids=} have stopped", interval=0.001)


@contextmanager
def stutter_processes(processes: Iterable[Json], period: float = 0.2) -> Iterator[None]:
    """Keep `processes` stopped for nine tenths of each `period`, in seconds."""
    targets = list(processes)
    stop_event = threading.Event()

    def toggle_processes() -> None:
        while not stop_event.wait(period / 10):
            with pause_processes(targets):
                stop_event.wait(period * 9 / 10)

    thread = threading.Thread(target=toggle_processes)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def erase_disk(process: Json) -> None:
    """Empty the data_dir of a dead process."""
    for path in Path(process["data_dir"]).iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def copy_disk(process: Json, copy_path: Path) -> None:
    """Copy the data_dir of a dead or paused process."""
    subprocess.run(["cp", "-aT", process["data_dir"], copy_path], check=True)


def restore_disk(process: Json, copy_path: Path) -> None:
    erase_disk(process)
    subprocess.run(["cp", "-aT", copy_path, process["data_dir"]], check=True)


def wait_for_witnesses(cluster: Cluster) -> list[str]:
    """Wait until shard 0 has three witnesses, and return their names."""
    def list_full_set() -> list[str]:
        names = sorted(cluster.query_json("status")["witnesses"][0])
        return names if len(names) == 3 else []

    return wait_until(list_full_set, 30, "shard 0 has three witnesses")


def copy_witness_records(cluster: Cluster) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in cluster.directory.glob("data/*/witness_records")}


def restore_witness_records(copies: dict[Path, bytes]) -> None:
    """Make stopped depots forget what they have witnessed since copy_witness_records."""
    for path, contents in copies.items():
        path.write_bytes(contents)


def get_control_path(cluster: Cluster, process: Json) -> Path:
    """The file exists once `process` has started with fault_shim.so."""
    return cluster.directory / "faults" / str(process["name"]) / "control"


def set_control(cluster: Cluster, process: Json, field: str, value: int) -> None:
    with open(get_control_path(cluster, process), "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), struct.pack("q", value), 8 * CONTROL_FIELDS.index(field))


@contextmanager
def override_control(cluster: Cluster, processes: Iterable[Json], field: str,
                     value: int) -> Iterator[None]:
    with ExitStack() as stack:
        for process in processes:
            set_control(cluster, process, field, value)
            stack.callback(set_control, cluster, process, field, 0)
        yield


def block_syncs(cluster: Cluster, processes: Iterable[Json]) -> AbstractContextManager[None]:
    """Make each new sync of `processes`, which must have loaded fault_shim.so, wait for the end."""
    return override_control(cluster, processes, "is_sync_blocked", 1)


class FaultyCluster(Cluster):
    """Use as a context manager, from the thread that entered it or threads started within it."""

    def __enter__(self) -> "FaultyCluster":
        shim_path = BIN_DIRECTORY / "fault_shim.so"
        if not shim_path.exists():
            raise FileNotFoundError(f"{shim_path} is missing; build the target fault_shim")
        self.environment = {
            **os.environ, "LD_PRELOAD": str(shim_path),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
        self.blocked_links: list[list[tuple[Json, Json]]] = []
        self.lossy_links: list[list[tuple[Json, Json]]] = []
        self.filter_lock = threading.Lock()
        with ExitStack() as stack:
            self.namespace_path = stack.enter_context(enter_new_network_namespace())
            self.run_nft(PACKET_FILTER)
            self.start()
            self.cleanup = stack.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        with self.cleanup:
            self.stop()

    def run_nft(self, script: str) -> None:
        subprocess.run(["nsenter", f"--net={self.namespace_path}", "nft", "-f", "-"], input=script,
                       text=True, check=True)

    def update_packet_filter(self) -> None:
        """Replace all sets in one transaction. Requires filter_lock."""
        sets = {}
        for prefix, groups in [("", self.blocked_links), ("lossy_", self.lossy_links)]:
            links = sets[f"{prefix}to_server"] = list(itertools.chain(*groups))
            sets[f"{prefix}to_client"] = [(b, a) for a, b in links]
        script = ""
        for set_name, pairs in sets.items():
            elements = {f"{get_source_address(client['name'])} . {server['address'].split(':')[1]}"
                        for client, server in pairs if server["address"]}
            script += f"flush set ip faults {set_name}\n"
            if elements:
                script += f"add element ip faults {set_name} {{ {', '.join(elements)} }}\n"
        self.run_nft(script)

    @contextmanager
    def partition_network(self, side: Iterable[Json], other_side: Iterable[Json] | None = None,
                          directions: str = "both", is_lossy: bool = False) -> Iterator[None]:
        """Drop packets between `side` and `other_side` (default: all other processes).

        `directions` is "both", "outgoing" or "incoming", as seen from `side`. Partitions may
        overlap. The harness and its `exnode` commands still reach every process. With `is_lossy`,
        only 15% of the packets are dropped.
        """
        side = list(side)
        names = {process["name"] for process in side}
        others = [process for process in (self.list_processes() if other_side is None
                                          else other_side) if process["name"] not in names]
        outgoing = list(itertools.product(side, others))
        incoming = list(itertools.product(others, side))
        links = {"both": outgoing + incoming, "outgoing": outgoing,
                 "incoming": incoming}[directions]
        groups = self.lossy_links if is_lossy else self.blocked_links
        try:
            with self.filter_lock:
                groups.append(links)
                self.update_packet_filter()
            yield
        finally:
            with self.filter_lock:
                groups.remove(links)
                self.update_packet_filter()

    @contextmanager
    def flap_network(self, side: Iterable[Json], other_side: Iterable[Json] | None = None,
                     down_seconds: float = 0.7, up_seconds: float = 0.4) -> Iterator[None]:
        """Partition and reconnect the sides in turn, in the background."""
        sides = list(side), list(self.list_processes() if other_side is None else other_side)
        stop = threading.Event()

        def toggle_partition() -> None:
            while not stop.is_set():
                with self.partition_network(*sides):
                    stop.wait(down_seconds)
                stop.wait(up_seconds)

        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(toggle_partition)
            try:
                yield
            finally:
                stop.set()
                result.result()

    def count_failed_syncs(self, process: Json) -> int:
        values = memoryview(get_control_path(self, process).read_bytes()).cast("q")
        return int(values[CONTROL_FIELDS.index("failed_sync_count")])

    def shift_clocks(self, processes: Iterable[Json], seconds: int) -> AbstractContextManager[None]:
        """Make the wall clock of `processes` jump by `seconds`, and back at the end."""
        return override_control(self, processes, "clock_offset_seconds", seconds)

    def delay_syncs(self, processes: Iterable[Json], delay_ms: int) -> AbstractContextManager[None]:
        return override_control(self, processes, "sync_delay_ms", delay_ms)

    def fail_syncs(self, processes: Iterable[Json]) -> AbstractContextManager[None]:
        """Make each sync fail with EIO and lose its bytes. A metadata node exits on that."""
        return override_control(self, processes, "is_sync_failing", 1)

    @contextmanager
    def fail_data_syncs(self, processes: list[Json]) -> Iterator[None]:
        """Like fail_syncs, but a depot's first failure is of client data, not of its disk probe."""
        depots = [process for process in processes if process["role"] == "depot"]
        with override_control(self, depots, "awaits_data_sync", 1), self.fail_syncs(processes):
            yield

    def cut_power(self, processes: Iterable[Json]) -> None:
        """Kill `processes` at once. Their next start drops all that they had not synced."""
        processes = list(processes)
        self.kill_processes(processes)
        for process in processes:
            set_control(self, process, "is_power_lost", 1)

    def move_to_own_disk(self, process: Json, size: str = "2G") -> None:
        """Restart `process` with a tmpfs as its data_dir, which fill_disk requires."""
        self.kill_processes([process])
        copy_path = self.directory / "faults" / process["name"] / "disk"
        copy_disk(process, copy_path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "exnode-test-disk",
                        process["data_dir"]], check=True)
        self.cleanup.callback(subprocess.check_call, ["umount", "--lazy", process["data_dir"]])
        restore_disk(process, copy_path)
        shutil.rmtree(copy_path)
        self.start_processes([process])

    @contextmanager
    def fill_disk(self, process: Json, free_bytes: int = 0) -> Iterator[None]:
        """Shrink the tmpfs of move_to_own_disk to the space that is in use, plus `free_bytes`."""
        path = process["data_dir"]
        if not os.path.ismount(path):
            raise ValueError(f"data_dir={path} is not on its own disk; call move_to_own_disk")

        def resize_disk(size: int) -> bool:
            return subprocess.run(["mount", "-o", f"remount,size={size}", path],
                                  capture_output=True).returncode == 0

        original_size = shutil.disk_usage(path).total
        # The kernel refuses a size below the current use, which may grow meanwhile.
        margins = itertools.count(free_bytes, 1 << 16)
        wait_until(lambda: resize_disk(shutil.disk_usage(path).used + next(margins)), 30,
                   f"{path} has shrunk")
        try:
            yield
        finally:
            wait_until(lambda: resize_disk(original_size), 30, f"{path} has grown")
