"""Injects seeded random faults into a local cluster, within what the policies tolerate.

An episode applies one or more faults at once, reverts them, and waits until the cluster has healed,
so that the damage of two episodes never adds up.
"""

import json
import os
import random
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from harness import faults
from harness.cluster import Json, poll_status, run_exnode, wait_until
from harness.history import storage_faults
from harness.history.control import POLICIES
from harness.history.log import Log
from harness.history.system_calls import call_libc

TOLERATED_DEPOT_COUNTS = {"ssd": 2, "capacity": 3, "archive": 4}
# Never killed before the final restart, so that a leak in any role has time to show.
LONG_LIVED_NAMES = ("meta0", "migrator0", "mount0", "ssd-0", "capacity-0", "archive-0")
OWN_DISK_NAMES = ("meta1", "ssd-1", "capacity-1", "archive-1")
RESTARTING_KINDS = ("kill", "power loss", "empty disk", "old disk", "bit flips", "failed sync",
                    "full disk")
COMMON_KINDS = ("kill", "pause", "partition", "one-way partition", "flapping partition",
                "clock jump")
KINDS = {"depot": (*COMMON_KINDS, *RESTARTING_KINDS),
         "meta": (*COMMON_KINDS, *RESTARTING_KINDS, "partial partition"),
         "migrator": ("kill", *COMMON_KINDS), "mount": ("kill", "pause", *COMMON_KINDS)}
ARCHIVER_KINDS = (*COMMON_KINDS, "power loss", "empty disk", "old disk")
CLIENT_ROLES = ("depot", "migrator", "mount")
DESTRUCTIVE_KINDS = ("empty disk", "old disk", "bit flips", "failed sync")
RECOVERY_TIMEOUT = 180
FAILURE_DETECTION_SECONDS = 4  # an election, then 2 s of silence
FLIPPED_FILE_COUNT = 200
# Each follows the episodes whose number, divided by the interval, leaves the remainder.
PERIODIC_KINDS = {"eviction": (15, 0), "long room loss": (20, 10), "planned restart": (18, 6),
                  "drain": (18, 12), "key rotation": (18, 0), "disk errors": (24, 5),
                  "hung disk": (24, 13), "read-only disk": (24, 21), "full tier": (36, 8),
                  "room maintenance": (30, 17), "stutter": (12, 7), "packet loss": (12, 3),
                  "overload": (24, 9), "forced unmount": (24, 18), "lazy unmount": (24, 22),
                  "delayed commit": (24, 14), "membership": (16, 11)}
MOUNT_END_KINDS = ("forced unmount", "lazy unmount", "delayed commit")
MNT_FORCE, MNT_DETACH = 1, 2
MAX_SHARD_COUNT = 6
WRITE_TIMEOUT = 20  # the default of a mount
EVICTING_LEASE_PERIODS = 5  # a mount is evicted after four, and at least 20 s


@dataclass(frozen=True)
class Fault:
    kind: str
    role: str
    name: str


class Scheduler:
    """`kinds` restricts the faults to these kinds, which may include "room loss", "site power
    loss" and PERIODIC_KINDS."""

    def __init__(self, cluster: faults.FaultyCluster, log: Log, seed: str, lease_period: float,
                 kinds: list[str] | None = None) -> None:
        self.cluster = cluster
        self.log = log
        self.seed = seed
        self.lease_period = lease_period
        self.kinds = kinds
        self.episode_count = 0
        self.random = random.Random(seed)
        for process in cluster.list_processes():
            if (self.is_enabled("full disk") and process["name"] in OWN_DISK_NAMES) or (
                    self.is_enabled("full tier") and process["tier"] == storage_faults.FULL_TIER):
                cluster.move_to_own_disk(process, "4G")
                self.wait_for_recovery()
        self.processes = cluster.list_processes()

    def is_enabled(self, kind: str) -> bool:
        return not self.kinds or kind in self.kinds

    def get_process(self, name: str) -> Json:
        return self.cluster.list_processes(name=name)[0]

    def draw_faults(self, role: str, count: int) -> list[Fault]:
        """Return faults for up to `count` processes of `role`, and of one tier."""
        tier = self.random.choice(list(TOLERATED_DEPOT_COUNTS)) if role == "depot" else None
        kinds = list(filter(self.is_enabled, KINDS[role]))
        chosen: dict[str, Fault] = {}
        for _ in range(min(count, TOLERATED_DEPOT_COUNTS[tier] if tier else 1) if kinds else 0):
            kind = self.random.choice(kinds)
            name = self.random.choice([
                process["name"] for process in self.processes
                if process["role"] == role and process["tier"] == tier
                and (kind != "full disk" or process["name"] in OWN_DISK_NAMES)
                and (kind not in RESTARTING_KINDS or process["name"] not in LONG_LIVED_NAMES)])
            chosen[name] = Fault(kind, role, name)
        return list(chosen.values())

    def run_episode(self, combined_probability: float) -> None:
        # Each episode has its own generator, so that what one observes cannot change the next.
        self.episode_count += 1
        self.random = random.Random(f"{self.seed}/{self.episode_count}")
        seconds = self.random.uniform(0.3, 2.2) * self.lease_period
        wide_kinds = list(filter(self.is_enabled, ("room loss", "site power loss")))
        if wide_kinds and self.random.random() < (0.5 if self.kinds else 0.1):
            self.run_wide_fault(self.random.choice(wide_kinds), seconds)
        elif self.random.random() < combined_probability:
            roles = self.random.sample(list(KINDS), self.random.randint(2, len(KINDS)))
            self.run_faults([fault for role in roles for fault in self.draw_faults(
                role, self.random.randint(1, 4))], seconds)
        else:
            role = self.random.choice(("depot", "depot", "meta", "meta", "mount", "migrator"))
            self.run_faults(self.draw_faults(role, 1), seconds)
        time.sleep(self.random.uniform(0, 1.5))
        for kind in self.select_periodic_kinds():
            if kind == "eviction":
                name = self.random.choice([process["name"] for process in self.processes
                                           if process["role"] == "mount"])
                self.run_faults([Fault(self.random.choice(("pause", "partition")), "mount", name)],
                                EVICTING_LEASE_PERIODS * self.lease_period)
            elif kind in MOUNT_END_KINDS:
                name = self.random.choice([
                    process["name"] for process in self.processes
                    if process["role"] == "mount" and process["name"] not in LONG_LIVED_NAMES])
                self.run_faults([Fault(kind, "mount", name)], seconds)
            elif kind == "long room loss":
                self.run_wide_fault("room loss", WRITE_TIMEOUT + 2)
            elif kind in ("stutter", "packet loss"):
                role = self.random.choice(list(KINDS))
                name = self.random.choice([process["name"] for process in self.processes
                                           if process["role"] == role])
                self.run_faults([Fault(kind, role, name)], 2 * self.lease_period)
            elif kind == "overload":
                self.run_overload()
            elif kind == "membership":
                self.run_membership_change(seconds)
            elif kind == "room maintenance":
                self.run_room_maintenance()
            elif kind in storage_faults.DISK_KINDS:
                self.run_disk_failure(kind)
            elif kind == "full tier":
                with self.record_fault(kind, kind, "writes", [], delays_metadata=False):
                    storage_faults.run_full_tier(self.cluster, self.log)
            else:
                self.run_maintenance(kind, seconds)
        kind = self.random.choice(ARCHIVER_KINDS)
        self.run_faults([Fault(kind, "archiver", process["name"]) for process in self.processes
                         if process["role"] == "archiver" and self.is_enabled(kind)], seconds)

    def select_periodic_kinds(self) -> list[str]:
        return [kind for kind, (interval, remainder) in PERIODIC_KINDS.items()
                if self.episode_count % interval == remainder and self.is_enabled(kind)]

    def run_disk_failure(self, kind: str) -> None:
        """Fail the disk under a running depot, then replace it. No operation may fail."""
        path = storage_faults.create_cold_file(self.cluster.mounts[0], self.random.choice(POLICIES))
        name = self.random.choice([name for name in storage_faults.list_depots(path)
                                   if name not in LONG_LIVED_NAMES])
        with self.record_fault(kind, f"{kind} of {name}", "none", [], destroyed_disk_count=1,
                               delays_metadata=False):
            self.restart_crashed_processes()
            with storage_faults.use_loop_disk(self.cluster, self.get_process(name)):
                self.wait_for_recovery()
                storage_faults.run_disk_failure(self.log, kind, self.get_process(name), path)
                self.record_exits()

    def run_maintenance(self, kind: str, seconds: float) -> None:
        """Follow a procedure of the runbook, during which no operation may fail."""
        roles = ("meta", "depot", "migrator") if kind == "planned restart" else ("depot",)
        role = self.random.choice(roles)
        name = self.random.choice([
            process["name"] for process in self.processes
            if process["role"] == role and process["name"] not in LONG_LIVED_NAMES])
        mount_option = "--mount", self.cluster.mounts[0]
        with self.record_fault(kind, kind if kind == "key rotation" else f"{kind} of {name}",
                               "none", []):
            self.restart_crashed_processes()
            if kind == "key rotation":
                run_exnode("key", "rotate", "--grace-period", "0s", *mount_option)
            elif kind == "drain":
                run_exnode("depot", "drain", name, *mount_option)
                time.sleep(seconds)
                run_exnode("depot", "drain", name, "--cancel", *mount_option)
            else:
                os.kill(self.get_process(name)["pid"], signal.SIGTERM)
                wait_until(lambda: not self.get_process(name)["running"], 30, f"{name} has exited")
                self.cluster.start_processes([self.get_process(name)])

    def run_overload(self) -> None:
        """Make all servers stutter at once. No operation may fail."""
        with self.record_fault("overload", "overload of all servers", "none", []):
            self.restart_crashed_processes()
            with faults.stutter_processes(process for process in self.cluster.list_processes()
                                          if process["role"] in ("depot", "meta")):
                time.sleep(2 * self.lease_period)

    def run_membership_change(self, seconds: float) -> None:
        """Add a metadata node and a shard, and remove the node, often during its moves."""
        mount_option = "--mount", self.cluster.mounts[0]
        with self.record_fault("membership", "addition and removal of meta3", "none", []):
            self.restart_crashed_processes()
            self.cluster.start_all("--meta-nodes=4")
            run_exnode("meta", "add", self.cluster.get_config_path("meta3"), *mount_option)
            shard_count = poll_status(self.cluster.mounts[0])["shards"]
            run_exnode("meta", "shards", min(shard_count + 1, MAX_SHARD_COUNT), *mount_option)
            time.sleep(self.random.choice((0.1, 0.3, seconds)))
            run_exnode("meta", "remove", "meta3", *mount_option)

    def run_room_maintenance(self) -> None:
        """Stop the depots of room b within a maintenance window, for over the repair delay."""
        mount_option = "--mount", self.cluster.mounts[0]
        with self.record_fault("room maintenance", "room maintenance", "all", []):
            self.restart_crashed_processes()
            run_exnode("maintenance", "start", "--room", "b", "--for", "1h", *mount_option)
            depots = [depot for depot in self.cluster.list_processes(role="depot", room="b")
                      if depot["name"] not in LONG_LIVED_NAMES]
            self.cluster.stop_processes(*(depot["name"] for depot in depots))
            time.sleep(2 * self.lease_period)
            self.cluster.start_processes(depots)
            run_exnode("maintenance", "stop", *mount_option)

    @contextmanager
    def record_fault(self, label: str, description: str, errors: str, mounts: list[str],
                     destroyed_disk_count: int = 0,
                     delays_metadata: bool = True) -> Iterator[None]:
        print(f"{time.time():.3f} episode {self.episode_count}: {description}", flush=True)
        with self.log.record_operation("fault", label=label, description=description, errors=errors,
                                       mounts=mounts, destroys_fragments=destroyed_disk_count > 0,
                                       destroyed_disk_count=destroyed_disk_count,
                                       delays_metadata=delays_metadata):
            yield
            self.wait_for_recovery()

    def run_faults(self, chosen: list[Fault], seconds: float) -> None:
        if not chosen:
            return
        if any(fault.kind == "pause" for fault in chosen):
            seconds = max(seconds, 1.2 * self.lease_period)
        depots = [fault for fault in chosen if fault.role == "depot"]
        # Each tier has one spare depot; with two lost, P4 can require that a write is refused.
        with self.record_fault(
                f"{chosen[0].role} {chosen[0].kind}" if len(chosen) == 1 else "combined",
                ", ".join(f"{fault.kind} of {fault.name}" for fault in chosen),
                "writes" if len(depots) > 1 else "none",
                [fault.name for fault in chosen
                 if fault.role == "mount" and fault.kind != "clock jump"],
                sum(fault.kind in DESTRUCTIVE_KINDS for fault in depots),
                any(fault.role in ("meta", "mount") for fault in chosen)), ExitStack() as stack:
            self.restart_crashed_processes()
            for fault in chosen:
                stack.enter_context(self.inject_fault(fault.kind, self.get_process(fault.name)))
            time.sleep(seconds)

    def run_wide_fault(self, kind: str, seconds: float) -> None:
        """Exceed every policy for a while: errors are allowed, wrong bytes are not."""
        room = self.random.choice("ab")
        with self.record_fault(kind, kind, "all", []), ExitStack() as stack:
            self.restart_crashed_processes()
            targets = [process for process in self.cluster.list_processes()
                       if process["role"] in ("depot", "meta")
                       and (kind == "site power loss" or process["room"] == room)]
            if kind == "room loss" and room == "a":
                stack.enter_context(self.cluster.partition_network(targets))
            else:
                targets = [target for target in targets if target["name"] not in LONG_LIVED_NAMES]
                self.cluster.cut_power(targets)
                stack.callback(self.cluster.start)
            if kind == "room loss" and seconds < FAILURE_DETECTION_SECONDS:
                time.sleep(seconds)
                return
            # Until the cluster knows of the loss, it may stage a write with all its copies.
            time.sleep(FAILURE_DETECTION_SECONDS if kind == "room loss" else 0)
            with self.log.record_operation("outage"):
                time.sleep(seconds if kind == "room loss" else 0.2)

    def inject_fault(self, kind: str, process: Json) -> AbstractContextManager[None]:
        cluster = self.cluster
        match kind:
            case "pause":
                return faults.pause_processes([process])
            case "stutter":
                return faults.stutter_processes([process])
            case "packet loss":
                return cluster.partition_network([process], is_lossy=True)
            case "partition":
                return cluster.partition_network([process])
            case "one-way partition":
                return cluster.partition_network(
                    [process], directions=self.random.choice(("incoming", "outgoing")))
            case "partial partition":
                roles = self.random.sample(CLIENT_ROLES, self.random.randint(1, len(CLIENT_ROLES)))
                return cluster.partition_network(
                    [process], [other for other in self.processes if other["role"] in roles])
            case "flapping partition":
                return cluster.flap_network([process])
            case "clock jump":
                return cluster.shift_clocks([process], self.random.choice((-86400, -60, 60, 86400)))
            case "forced unmount" | "lazy unmount":
                return self.unmount_file_system(process, is_forced=kind == "forced unmount")
            case "delayed commit":
                return self.kill_mount_with_unread_requests(process)
            case "failed sync":
                return self.allow_metadata_exit(process, cluster.fail_syncs([process]))
            case "full disk":
                return self.allow_metadata_exit(process, cluster.fill_disk(process))
            case "bit flips" if process["role"] == "depot":
                return self.flip_bits(Path(process["data_dir"], "allocations"))
            case "bit flips":
                return self.corrupt_metadata_disk(process)
            case "empty disk" | "old disk":
                return self.replace_disk(process, is_old=kind == "old disk")
        return self.stop_process(process, is_power_lost=kind == "power loss")

    @contextmanager
    def stop_process(self, process: Json, is_power_lost: bool) -> Iterator[None]:
        with self.log.record_operation("kill", process["name"]):
            (self.cluster.cut_power if is_power_lost else self.cluster.kill_processes)([process])
        try:
            yield
        finally:
            self.cluster.start_processes([process])

    @contextmanager
    def unmount_file_system(self, process: Json, is_forced: bool) -> Iterator[None]:
        """After a lazy unmount, the process serves its open handles until it gets SIGTERM."""
        mount_point = self.cluster.mounts[int(process["name"].removeprefix("mount"))]
        with self.log.record_operation("kill", process["name"], is_aborted=is_forced):
            call_libc("umount2", bytes(mount_point), MNT_DETACH | (MNT_FORCE if is_forced else 0))
            time.sleep(0 if is_forced else 2)
            self.cluster.stop_processes(process["name"])
        try:
            yield
        finally:
            self.cluster.start_processes([process])

    @contextmanager
    def kill_mount_with_unread_requests(self, process: Json) -> Iterator[None]:
        """The metadata nodes read the mount's last commits only after its death."""
        with ExitStack() as stack:
            with faults.pause_processes(self.cluster.list_processes(role="meta")):
                time.sleep(0.3)
                stack.enter_context(self.stop_process(process, is_power_lost=False))
            yield

    @contextmanager
    def replace_disk(self, process: Json, is_old: bool) -> Iterator[None]:
        copy_path = self.cluster.directory / f"{process['name']}.old"
        if is_old:
            with faults.pause_processes([process]):
                wait_until(lambda: is_stopped(process["pid"]), 30, f"{process['name']} has stopped")
                faults.copy_disk(process, copy_path)
            time.sleep(self.random.uniform(0.5, 3))
        with self.stop_process(process, is_power_lost=False):
            if is_old:
                faults.restore_disk(process, copy_path)
                shutil.rmtree(copy_path)
            else:
                faults.erase_disk(process)
        yield

    @contextmanager
    def allow_metadata_exit(self, process: Json,
                            fault: AbstractContextManager[None]) -> Iterator[None]:
        """A metadata node that cannot write its log may exit, and is then restarted."""
        with fault:
            yield
        if process["role"] == "meta":
            time.sleep(1)
            self.cluster.start_processes(
                self.cluster.list_processes(name=process["name"], running=False))

    @contextmanager
    def flip_bits(self, directory: Path) -> Iterator[None]:
        """Flip a bit in many files, and back at the end, since fsck cannot tell when the last
        corrupt fragment has been rebuilt."""
        paths = sorted(directory.rglob("*"))
        with ExitStack() as stack:
            for path in self.random.sample(paths, min(len(paths), FLIPPED_FILE_COUNT)):
                with suppress(FileNotFoundError, IsADirectoryError):
                    file = stack.enter_context(open(path, "r+b", buffering=0))
                    offset = self.random.randrange(os.fstat(file.fileno()).st_size or 1)
                    if original := os.pread(file.fileno(), 1, offset):
                        flipped = bytes([original[0] ^ 1 << self.random.randrange(8)])
                        os.pwrite(file.fileno(), flipped, offset)
                        stack.callback(restore_byte, file.fileno(), offset, flipped, original)
            yield

    @contextmanager
    def corrupt_metadata_disk(self, process: Json) -> Iterator[None]:
        """The node may refuse to start or exit, but not answer wrongly. Its disk is replaced."""
        self.cluster.kill_processes([process])
        paths = [path for path in sorted(Path(process["data_dir"]).rglob("*"))
                 if path.suffix in (".sst", ".log") and path.stat().st_size]
        for path in self.random.sample(paths, min(2, len(paths))):
            data = bytearray(path.read_bytes())
            data[self.random.randrange(len(data.rstrip(b"\0")) or 1)] ^= 1
            path.write_bytes(data)
        with suppress(RuntimeError):
            self.cluster.start_processes([process])
        yield
        with suppress(ProcessLookupError):
            self.cluster.kill_processes(
                self.cluster.list_processes(name=process["name"], running=True))
        faults.erase_disk(process)
        self.cluster.start_processes([process])

    def record_exits(self) -> list[Json]:
        processes = self.cluster.list_processes(running=False)
        for process in processes:
            self.log.record_event("exit", process["name"],
                                  log=self.cluster.read_logs(process["name"])[-3000:])
        return processes

    def restart_crashed_processes(self) -> None:
        for process in self.record_exits():
            self.cluster.start_processes([process])

    def wait_for_recovery(self) -> None:
        """Raise OSError, which is logged, unless status and fsck report full health in time."""
        with self.log.record_operation("recover") as result:
            deadline = time.monotonic() + RECOVERY_TIMEOUT
            while problem := self.find_problem():
                result["last_problem"] = problem[:190]
                if time.monotonic() > deadline:
                    raise OSError(f"not healed after timeout={RECOVERY_TIMEOUT}s: {problem}")
                time.sleep(0.3)

    def find_problem(self) -> str:
        self.restart_crashed_processes()
        mount = self.cluster.mounts[0]
        status = run_exnode("status", "--mount", mount, "--json", check=False)
        if not status.stdout:
            return status.stderr
        # The load cancels jobs, which leaves such files without any fault.
        if problems := [problem for problem in json.loads(status.stdout)["problems"]
                        if "cancelled or failed jobs" not in problem["summary"]]:
            return str(problems)
        fsck = run_exnode("fsck", mount, "--json", check=False)
        if not fsck.stdout:
            return fsck.stderr
        report = json.loads(fsck.stdout)
        keys = ("missing_allocations", "degraded_segments", "unreachable_depots")
        return str(report) if any(report[key] for key in keys) else ""


def is_stopped(pid: int) -> bool:
    """Return whether every thread has stopped; SIGSTOP takes effect asynchronously."""
    return all("\nState:\tT" in path.read_text()
               for path in Path(f"/proc/{pid}/task").glob("*/status"))


def restore_byte(descriptor: int, offset: int, flipped: bytes, original: bytes) -> None:
    if os.pread(descriptor, 1, offset) == flipped:
        os.pwrite(descriptor, original, offset)
