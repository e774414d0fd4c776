"""The clients that run `exnode` commands, delete cold files and audit the tree."""

import json
import os
import subprocess
import time
from contextlib import suppress

from harness.cluster import run_exnode
from harness.history.client import (EPOCH_FILES, LOCK_RECORD_COUNT, LOCK_RECORD_SIZES,
                                    NAME_DIRECTORY_COUNT, NAME_TREES, STREAM_FILES, Client)
from harness.history.log import Json

POLICIES = ("mirror", "capacity", "archive")
COMMAND_TIMEOUT = 180
COLD_EPOCH_COUNT = 4
SETTLING_LEASE_PERIODS = 4  # after the load, compaction must have ended within this many
RETAINED_EPOCH_INTERVAL = 12  # every epoch that is a multiple of this is never deleted


class CommandClient(Client):
    def run_command(self, kind: str, path: str, *arguments: str, **values: object) -> Json:
        """Log `exnode KIND PATH ARGUMENTS --json` and return its output."""
        with self.log.record_operation(kind, path, **values, **self.marker) as result:
            try:
                process = run_exnode(kind, self.options.root / path, *arguments, "--json",
                                     check=False, timeout=COMMAND_TIMEOUT)
            except subprocess.TimeoutExpired as error:
                raise OSError(f"timeout={COMMAND_TIMEOUT}s passed: {error.stderr!r}") from error
            # fsck exits with 1 when its report shows damage.
            if process.returncode != 0 and not (kind == "fsck" and process.stdout):
                raise OSError(process.stderr.strip()[-500:])
            output: Json = json.loads(process.stdout)
            result["output"] = summarize_exnode(output) if kind == "show" else output
        return output

    def migrate_tree(self, path: str, policy: str) -> None:
        self.run_command("migrate", path, "--policy", policy, "--recursive", "--wait",
                         policy=policy)


def summarize_exnode(exnode: Json) -> Json:
    """Keep the fields that are checked, as arrays, to bound the size of the log."""
    return {"inode": exnode["inode"], "size": exnode["size"], "policy": exnode["policy"],
            "compliant": exnode["compliant"],
            "extents": [[extent["offset"], extent["length"], extent["segment"]]
                        for extent in exnode["extents"]],
            "segments": [[segment["id"], segment["data_count"], segment["parity_count"],
                          [[fragment["depot"], fragment["tier"], fragment["room"]]
                           for fragment in segment["fragments"]]]
                         for segment in exnode["segments"]]}


class MigrationClient(CommandClient):
    """Migrates hot and cold files in a loop, and deletes old epochs. A cluster runs only one,
    because a second migration of a file supersedes the first."""

    def run_step(self) -> None:
        epochs = sorted(map(int, self.list_directory("data")))
        if not epochs:
            return
        expired = [epoch for epoch in epochs[:-1] if epoch % RETAINED_EPOCH_INTERVAL
                   and epoch < self.get_epoch() - COLD_EPOCH_COUNT]
        if expired:
            self.delete_epoch(expired[0])
            return
        choice = self.random.random()
        directory = f"data/{epochs[-1] if choice < 0.75 else self.random.choice(epochs)}"
        self.migrate_tree("names" if choice < 0.15 else directory, self.random.choice(POLICIES))
        if self.random.random() < 0.15:
            self.migrate_tree("locks", self.random.choice(POLICIES))
        names = sorted(self.list_directory(directory))
        for name in self.random.sample(names, min(2, len(names))):
            self.run_command("show", f"{directory}/{name}")

    def delete_epoch(self, epoch: int) -> None:
        for name in EPOCH_FILES + STREAM_FILES:
            path = f"data/{epoch}/{name}"
            self.audit_file(path)
            with suppress(FileNotFoundError), self.log.record_operation("unlink", path):
                os.unlink(path, dir_fd=self.root)
        with self.log.record_operation("rmdir", "data"):
            os.rmdir(f"data/{epoch}", dir_fd=self.root)


class FsckClient(CommandClient):
    def run_step(self) -> None:
        self.run_command("fsck", "")


class AuditClient(CommandClient):
    """Reads everything once, after all other clients have ended."""

    def audit_tree(self) -> None:
        self.open_root()
        for epoch in self.list_directory("data"):
            for name in EPOCH_FILES + STREAM_FILES:
                self.audit_file(f"data/{epoch}/{name}")
        for tree in NAME_TREES:
            self.audit_names(tree)
        for path, length in LOCK_RECORD_SIZES.items():
            handle = self.open_file(path, os.O_RDONLY)
            for index in range(LOCK_RECORD_COUNT):
                self.read_file(handle, index * length, length)
            self.close_file(handle)
        self.log.record_event("walk", "tree", paths=self.list_tree("tree"))
        self.close_root()

    def audit_names(self, tree: str) -> None:
        indexes = range(NAME_DIRECTORY_COUNT)
        groups = {group for index in indexes for group in self.list_directory(f"{tree}/{index}")}
        for group in groups:
            for index in indexes:
                self.look_up_name(tree, group, index)

    def wait_for_reclamation(self, lease_period: float) -> None:
        """Re-encode everything, and run fsck until it finds no orphan. Log those that it finds
        `lease_period` seconds after they were last known to be absent, or after the migration.

        Compaction releases further segments for some seconds, so the count alone proves nothing.
        """
        self.migrate_tree("", self.random.choice(POLICIES))
        with self.log.record_operation("reclaim", lease_period=lease_period) as result:
            absence_time = time.time()
            final_deadline = absence_time + SETTLING_LEASE_PERIODS * lease_period
            deadlines: dict[int | str, float] = {}
            while True:
                start_time = time.time()
                report = self.run_command("fsck", "")
                orphans = report["orphans"]
                is_complete = len(orphans) == report["orphan_allocations"]
                orphans += ["unlisted"] * (not is_complete)
                for orphan in orphans:
                    deadlines.setdefault(orphan, min(absence_time + lease_period, final_deadline))
                result["orphans"] = [key for key in orphans if start_time >= deadlines[key]]
                if result["orphans"] or not orphans:
                    return
                if is_complete:
                    absence_time = start_time
                time.sleep(max(0, min(0.5, min(deadlines[key] for key in orphans) - time.time())))
