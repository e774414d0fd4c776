"""A local cluster started by `exnode cluster up`."""

import contextlib
import fcntl
import json
import os
import re
import signal
import struct
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

from harness import cleanup
from harness.commands import CommandResult, check_precondition, format_result, run_command

Json = dict[str, Any]
Value = TypeVar("Value")

BIN_DIRECTORY = Path(
    os.environ.get("EXNODE_BIN_DIR", Path(__file__).resolve().parents[1] / "build/release/bin"))
RELEASES_DIRECTORY = Path(
    os.environ.get("EXNODE_RELEASES_DIR", Path(__file__).resolve().parents[1] / "build/releases"))
# The released commit of each earlier metadata format version.
RELEASED_COMMITS = {1: "6163211", 2: "17f7a9b", 3: "1fbb2f0", 4: "cba6541"}
FS_IOC_SHUTDOWN, SHUTDOWN_NO_LOG_FLUSH = 0x8004587D, 2
LEASE_SECONDS = 5


def get_released_program(format_version: int) -> Path:
    """Return the `exnode` of the release with `format_version`, which `make releases` builds."""
    return RELEASES_DIRECTORY / RELEASED_COMMITS[format_version] / "build/release/bin/exnode"


def wait_until(predicate: Callable[[], Value], timeout: float, description: str,
               interval: float = 0.05) -> Value:
    """Return the first true value of `predicate`, or raise after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout={timeout}s passed while waiting until {description}")
        time.sleep(interval)
    return value


def run_exnode(*arguments: object, check: bool = True, timeout: float = 240,
               accepts_critical: bool = False,
               **options: Any) -> "subprocess.CompletedProcess[str]":
    """Run the exnode command; `options` go to subprocess.run.

    With `accepts_critical`, `check` accepts a `status --json` whose health is critical.
    """
    command = [str(BIN_DIRECTORY / "exnode"), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    is_critical_status = (
        accepts_critical and result.returncode == 1
        and result.stdout and json.loads(result.stdout).get("health") == "critical")
    if check and result.returncode != 0 and not is_critical_status:
        raise RuntimeError(f"{command[:8]} exited with {result.returncode}: {result.stderr}")
    return result


def run_exnode_json(*arguments: object, **options: Any) -> Json:
    result: Json = json.loads(run_exnode(*arguments, "--json", **options).stdout)
    return result


def poll_status(mount: Path) -> Json:
    """Return the report of `exnode status`, for a caller that expects that it may be critical."""
    return run_exnode_json("status", "--mount", mount, accepts_critical=True)


def get_exnode(path: Path) -> Json:
    return run_exnode_json("show", path)


def migrate_paths(policy: str, *paths: Path, timeout: float = 240) -> Json:
    """Migrate `paths` recursively and wait; return the counts of files, bytes and seconds."""
    return run_exnode_json("migrate", *paths, "--policy", policy, "--recursive", "--wait",
                           timeout=timeout)


def fetch_metrics(address: str, timeout: float = 10) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=timeout) as reply:
        return str(reply.read().decode())


def sum_samples(metrics: str, name: str) -> float:
    """Sum the samples of one metric in a Prometheus text, over its labels."""
    return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)$", metrics, re.M)))


class Cluster:
    """Use as a context manager, or call start and stop. `options` go to `exnode cluster up`."""

    def __init__(self, directory: Path, *options: object) -> None:
        self.directory = directory.absolute()
        self.options = options
        self.binary = (BIN_DIRECTORY / "exnode").resolve()
        self.mounts: list[Path] = []
        self.environment: dict[str, str] | None = None  # Of the daemons; None inherits it.
        self.start_timeout = self.stop_timeout = 240

    @classmethod
    def make_temporary(cls, parent_directory: Path) -> "Cluster":
        """Return a cluster with a new, empty directory. Call `create`, and finally `destroy`."""
        parent_directory.mkdir(parents=True, exist_ok=True)
        cluster = cls(Path(tempfile.mkdtemp(prefix="regression-", dir=parent_directory)).resolve())
        cluster.directory.chmod(0o755)
        cluster.start_timeout, cluster.stop_timeout = 60, 90
        return cluster

    def __enter__(self) -> "Cluster":
        self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def create(self, *options: object, mount_count: int = 1, lease_seconds: int = LEASE_SECONDS,
               check: bool = True) -> CommandResult:
        """Start the cluster for the first time, by default with the shortest lease period."""
        self.set_mount_count(mount_count)
        return self.start_all("--mounts", mount_count, "--lease-period", f"{lease_seconds}s",
                              *options, check=check)

    def start(self) -> None:
        """Call start_all with the constructor's options, and find the mounts."""
        self.start_all(*self.options)
        self.set_mount_count(len(self.list_processes(role="mount")))

    def start_all(self, *options: object, check: bool = True) -> CommandResult:
        """Start the cluster, or every dead process of an existing one.

        A new cluster has an archiver only with the option --archiver.
        """
        if (not (self.directory / "cluster.json").exists()
                and not {"--archiver", "--no-archiver"} & set(options)
                and "--no-archiver" in self.run_exnode("cluster", "up", "--help").stdout):
            options += ("--no-archiver",)
        return self.run_exnode("cluster", "up", self.directory, *options, check=check,
                               timeout=self.start_timeout, environment=self.environment)

    def set_mount_count(self, mount_count: int) -> None:
        self.mounts = [self.directory / f"mnt{index}" for index in range(mount_count)]

    def stop(self) -> None:
        self.run_exnode("cluster", "down", self.directory, timeout=self.stop_timeout)

    def destroy(self) -> None:
        """Remove all processes, mounts, loop devices and files, also if a mount hangs."""
        cleanup.unfreeze_disks(self.directory)
        self.run_exnode("cluster", "down", self.directory, timeout=20, check=False)
        cleanup.kill_daemons(self.directory)
        cleanup.detach_mounts(self.directory)
        try:
            wait_until(lambda: not cleanup.kill_daemons(self.directory), 90,
                       f"the killed processes of {self.directory} have exited", interval=0.2)
        finally:
            cleanup.detach_loop_devices(self.directory)
            run_command("rm", "-rf", "--one-file-system", self.directory, timeout=120)

    # Commands and reports

    def run_exnode(self, *arguments: object, **options: Any) -> CommandResult:
        """Run a subcommand with the `options` of run_command. Paths are relative to mount 0."""
        if arguments[0] == "status":
            arguments += ("--mount", self.mounts[0])
        elif arguments[0] not in ("cluster", "meta"):
            options["cwd"] = self.mounts[0]
        return run_command(self.binary, *arguments, **options)

    def query_json(self, *arguments: object, **options: Any) -> Json:
        """Return the JSON output of a subcommand, whatever its exit code."""
        result = self.run_exnode(*arguments, "--json", check=False, **options)
        check_precondition(result.stdout, f"{arguments}: no output; {format_result(result)}")
        output: Json = json.loads(result.stdout)
        return output

    def run_fsck(self) -> Json:
        return run_exnode_json("fsck", self.mounts[0], check=False)

    def get_health(self) -> str:
        """Return `health` from `exnode status`, or "error" if it exits with 1 and no JSON."""
        result = self.run_exnode("status", "--json", check=False)
        if result.stdout:
            return str(json.loads(result.stdout)["health"])
        check_precondition(result.returncode == 1, f"status: {format_result(result)}")
        return "error"

    def get_used_mib(self, tier_name: str) -> int:
        tiers = self.query_json("status")["tiers"]
        return next(int(tier["used_bytes"]) >> 20 for tier in tiers if tier["name"] == tier_name)

    def list_fragment_depots(self, path: Path) -> list[str]:
        """Return the names of the depots that store the first segment of `path`."""
        segment = self.query_json("show", path)["segments"][0]
        return [fragment["depot"] for fragment in segment["fragments"]]

    def read_logs(self, name_pattern: str) -> str:
        paths = sorted((self.directory / "logs").glob(f"{name_pattern}.log"))
        check_precondition(paths, f"no log of {self.directory} matches {name_pattern=}")
        return "".join(path.read_text(errors="replace") for path in paths)

    def sum_metric(self, metric: str, **expected: object) -> float:
        """Sum a Prometheus metric over its labels and the running processes that match."""
        return sum(sum_samples(fetch_metrics(process["metrics_address"]), metric)
                   for process in self.list_processes(running=True, **expected))

    # Processes

    def list_processes(self, **expected: object) -> list[Json]:
        """Return the rows of `exnode cluster status` whose fields equal `expected`."""
        processes = self.query_json("cluster", "status", self.directory)["processes"]
        return [process for process in processes
                if all(process[field] == value for field, value in expected.items())]

    def get_processes(self) -> dict[str, Json]:
        """Return the rows of `exnode cluster status` by process name."""
        return {process["name"]: process for process in self.list_processes()}

    def find_leader(self, shard: int) -> Json:
        return wait_until(lambda: [process for process in self.list_processes(role="meta")
                                   if shard in process["leader_of"]],
                          30, f"shard {shard} has a leader")[0]

    def kill_processes(self, processes: Iterable[Json]) -> None:
        """Send SIGKILL to all at once, and wait until they are gone."""
        pids = {process["pid"] for process in processes}
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not pids & {row["pid"] for row in self.list_processes(running=True)},
                   30, f"processes {pids} have exited")

    def start_processes(self, processes: Iterable[Json]) -> None:
        for process in processes:
            self.start_process(process["name"])

    def start_process(self, name: str, check: bool = True) -> None:
        self.run_exnode("cluster", "start", self.directory, name, check=check,
                        timeout=self.start_timeout, environment=self.environment)

    def stop_processes(self, *names: str, signal_number: int = signal.SIGTERM) -> None:
        """Signal those of `names` that are running, and wait until they have exited."""
        def list_pids() -> list[int]:
            processes = self.get_processes()
            return [processes[name]["pid"] for name in names if processes[name]["running"]]

        for pid in list_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        wait_until(lambda: not list_pids(), 20,
                   f"{names} have exited after signal {signal_number}", interval=0.2)

    def kill_by_name(self, *names: str) -> None:
        self.stop_processes(*names, signal_number=signal.SIGKILL)

    def get_config_path(self, name: str) -> Path:
        return self.directory / "config" / name / "config.toml"

    def add_setting(self, names: list[str], setting: str) -> None:
        """Restart the processes `names` with the TOML line `setting` in their configurations."""
        self.stop_processes(*names)
        for name in names:
            with self.get_config_path(name).open("a") as config_file:
                config_file.write(f"\n{setting}\n")
            self.start_process(name)
        wait_until(lambda: self.get_health() == "ok", 30,
                   f"health is ok after the restart of {names}", interval=0.2)

    # Disks

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def create_loop_device(self, name: str, file_system: str, sector_size: int = 512) -> str:
        """Return the path of a new loop device of 600 MiB, formatted with `file_system`."""
        image_path = self.directory / f"{name}.img"
        run_command("truncate", "--size", "600M", image_path)
        device = run_command("losetup", "--find", "--show", "--sector-size", sector_size,
                             image_path).stdout.strip()
        run_command(f"mkfs.{file_system}", "-q", device)
        return device

    def replace_disk(self, name: str, *mount_arguments: object) -> None:
        """Restart process `name` with a copy of its data_dir on a newly mounted file system."""
        self.stop_processes(name)
        data_directory = self.get_data_directory(name)
        saved_directory = data_directory.rename(f"{data_directory}.saved")
        data_directory.mkdir()
        run_command("mount", *mount_arguments, data_directory)
        run_command("cp", "-a", f"{saved_directory}/.", data_directory)
        self.start_process(name)

    def get_disk(self, name: str) -> Path:
        """Return the mount point from replace_disk, so that no fault reaches another disk."""
        data_directory = self.get_data_directory(name)
        check_precondition(data_directory.is_mount(), f"{data_directory} is not a mount point")
        return data_directory

    def fail_disk(self, name: str) -> None:
        """Make every later read and write on the disk of process `name` return EIO."""
        descriptor = os.open(self.get_disk(name), os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_NO_LOG_FLUSH))
        os.close(descriptor)
