"""Runs recorders and random faults on a local cluster, then checks the history. Needs root."""

import argparse
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.backup import destroy_metadata, wait_for_restore_point
from harness.cluster import run_exnode
from harness.faults import FaultyCluster
from harness.history.checker import Report, check_history
from harness.history.log import Log, Violation
from harness.history.memory import sample_memory
from harness.history.scheduler import Scheduler

MOUNT_COUNT = 3
LEASE_PERIOD = 5
RECORDER_TIMEOUT = 240
REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


def start_recorder(cluster: FaultyCluster, index: int, log_directory: Path,
                   *options: object) -> "subprocess.Popen[bytes]":
    return subprocess.Popen(
        [sys.executable, "-m", "harness.history.recorder", cluster.mounts[index], log_directory,
         "--name", f"mount{index}", *map(str, options)], cwd=REPOSITORY_DIRECTORY)


def wait_for_recorders(recorders: "list[subprocess.Popen[bytes]]") -> None:
    for recorder in recorders:
        if recorder.wait(RECORDER_TIMEOUT) != 0:
            raise OSError(f"{recorder.args!r} exited with {recorder.returncode}")


def record_run(cluster: FaultyCluster, log_directory: Path, arguments: argparse.Namespace) -> None:
    scheduler = Scheduler(cluster, Log(log_directory, ""), arguments.seed, LEASE_PERIOD,
                          arguments.faults)
    start_time = time.monotonic()
    recorders = [start_recorder(cluster, index, log_directory, "--seed", arguments.seed,
                                "--seconds", arguments.duration + RECORDER_TIMEOUT,
                                "--epoch-seconds", min(20, arguments.duration / 6),
                                "--rate", arguments.rate, *["--migrate"][index:],
                                *["--snapshots"] * (arguments.snapshots and index == 1))
                 for index in range(MOUNT_COUNT)]
    try:
        with sample_memory(cluster, Log(log_directory, "")):
            time.sleep(2)
            while time.monotonic() - start_time < arguments.duration:
                scheduler.run_episode(arguments.combined)
    finally:
        for recorder in recorders:
            recorder.terminate()
        # Also after an error: the cluster's shutdown would show as failed calls and short mappings.
        wait_for_recorders(recorders)
    wait_for_recorders([start_recorder(cluster, 0, log_directory, "--audit", "--lease-period",
                                       LEASE_PERIOD)])
    with scheduler.record_fault("full restart", "power loss of all processes", "all", []):
        scheduler.restart_crashed_processes()
        cluster.cut_power(cluster.list_processes())
        cluster.start()
    if arguments.archiver:
        with scheduler.record_fault("restore", "loss of all metadata disks", "all", []):
            wait_for_restore_point(cluster)
            members = [node for node in cluster.list_processes(role="meta") if node["voter_of"]]
            destroy_metadata(cluster)
            for node in members:
                run_exnode("meta", "restore", node["config"], "--from",
                           cluster.get_data_directory("archiver0"))
            cluster.start()
            run_exnode("meta", "resume-reclamation", "--accept-data-loss", "--mount",
                       cluster.mounts[0])
    wait_for_recorders([start_recorder(cluster, index, log_directory, "--audit")
                        for index in range(MOUNT_COUNT)])


def run_fault_test(directory: Path, arguments: argparse.Namespace) -> Report:
    """A run that cannot finish is a violation, and its history is checked all the same."""
    log_directory = directory / "history"
    violations = []
    with FaultyCluster(directory / "cluster", "--mounts", MOUNT_COUNT, "--lease-period",
                       f"{LEASE_PERIOD}s", "--no-throttle",
                       *["--archiver"] * arguments.archiver) as cluster:
        try:
            if arguments.segment_swaps:
                cluster.add_setting([node["name"] for node in cluster.list_processes(role="meta")],
                                    "segment_swap_min_files = 1")
            record_run(cluster, log_directory, arguments)
        except (OSError, RuntimeError, subprocess.TimeoutExpired) as error:
            violations.append(Violation("availability", f"the run ended early: {error!r}"))
    report = check_history(log_directory)
    report.violations[:0] = violations
    return report


def parse_duration(text: str) -> float:
    if not (match := re.fullmatch(r"(\d+)([smh])", text)):
        raise argparse.ArgumentTypeError(f"duration={text!r} is not like 30s, 10m or 1h")
    return int(match[1]) * {"s": 1, "m": 60, "h": 3600}[match[2]]


def parse_arguments(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=parse_duration, default="1h")
    parser.add_argument("--seed", default="1", help="fixes the faults and each client's choices")
    parser.add_argument("--rate", type=float, default=40, help="steps per second and client")
    parser.add_argument("--combined", type=float, default=0.4, metavar="PROBABILITY",
                        help="of an episode with several faults at once")
    parser.add_argument("--faults", type=lambda text: text.split(","), metavar="KIND,...",
                        help="only these kinds, such as 'kill,pause,room loss'")
    parser.add_argument("--archiver", action="store_true",
                        help="also run an archiver under faults, and end with a restore")
    parser.add_argument("--snapshots", action="store_true",
                        help="also create snapshots, and restore from them and from the trash")
    parser.add_argument("--segment-swaps", action="store_true",
                        help="migrate segments as a whole, however few files they have")
    parser.add_argument("--keep", action="store_true", help="keep the logs of a run that passes")
    return parser.parse_args(words)


def main() -> int:
    arguments = parse_arguments(sys.argv[1:])
    directory = Path(tempfile.mkdtemp(prefix="exnode-faults-"))
    print(f"Running in {directory}, which is kept if a check fails", flush=True)
    # SIGTERM ends the load after the current episode; the audit and the check still run.
    signal.signal(signal.SIGTERM, lambda *_: setattr(arguments, "duration", 0))
    report = run_fault_test(directory, arguments)
    print(report.format_text())
    if not report.violations and not arguments.keep:
        shutil.rmtree(directory)
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
