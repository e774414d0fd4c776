"""The clients that run `exnode` commands, delete cold files and audit the tree."""

import json
import os
import subprocess
import tempfile
import time
from contextlib import suppress

from harness.cluster import run_exnode, wait_until
from harness.history.client import (EPOCH_FILES, LOCK_RECORD_COUNT, LOCK_RECORD_SIZES,
                                    NAME_DIRECTORY_COUNT, NAME_TREES, POLICY_XATTR_NAME, QUOTA_USER,
                                    STREAM_FILES, Client, is_quota_file)
from harness.history.log import Json

POLICIES = ("mirror", "capacity", "archive")
# "created" has the layout of "capacity", but is stored by `exnode policy create`.
FILE_POLICIES = (*POLICIES, "created")
COMMAND_TIMEOUT = 180
COLD_EPOCH_COUNT = 4
SETTLING_LEASE_PERIODS = 4  # after the load, compaction must have ended within this many
RETAINED_EPOCH_INTERVAL = 12  # every epoch that is a multiple of this is never deleted
USAGE_TIMEOUT = 100  # a deleted file counts until a dead mount that had it open is evicted
# Recently written files without an explicit policy keep moving from each policy to the next.
RULES = 'scan_interval = "1s"\nmin_residence = "1s"\n' + "".join(f"""
[[rule]]
name = "from-{source}"
directory = "/history/data"
modified_within = "10s"
from_policy = "{source}"
policy = "{target}"
""" for source, target in zip(POLICIES, POLICIES[1:] + POLICIES[:1]))


class CommandClient(Client):
    def execute_command(self, *arguments: object) -> str:
        """Return the output of `exnode ARGUMENTS`, or raise OSError."""
        try:
            process = run_exnode(*arguments, check=False, timeout=COMMAND_TIMEOUT)
        except subprocess.TimeoutExpired as error:
            raise OSError(f"timeout={COMMAND_TIMEOUT}s passed: {error.stderr!r}") from error
        # fsck exits with 1 when its report shows damage.
        if process.returncode != 0 and not (arguments[0] == "fsck" and process.stdout):
            raise OSError(process.stderr.strip()[-500:])
        return process.stdout

    def execute_on_mount(self, *arguments: object) -> Json:
        """Return the JSON output of a command that names no path."""
        output: Json = json.loads(
            self.execute_command(*arguments, "--mount", self.options.root, "--json"))
        return output

    def run_command(self, kind: str, path: str, *arguments: str, **values: object) -> Json:
        """Log `exnode KIND PATH ARGUMENTS --json` and return its output."""
        with self.log.record_operation(kind, path, **values, **self.marker) as result:
            output: Json = json.loads(
                self.execute_command(kind, self.options.root / path, *arguments, "--json"))
            result["output"] = summarize_exnode(output) if kind == "show" else output
        return output

    def list_epoch_files(self, epoch: int | str) -> list[str]:
        """Return the paths that can exist, including any that the listing wrongly omits."""
        names = {*EPOCH_FILES, *STREAM_FILES, *self.list_directory(f"data/{epoch}")}
        return [f"data/{epoch}/{name}" for name in sorted(names)]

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
    """Changes the policies of hot and cold files by every route, and deletes old epochs. A cluster
    runs only one, because a second migration of a file supersedes the first."""

    has_applied_rules = False
    may_have_running_job = False

    def run_step(self) -> None:
        if not self.has_applied_rules:
            self.create_policy()
            self.apply_rules()
        try:
            self.change_policies()
        except OSError:
            self.may_have_running_job = True
            raise

    def create_policy(self) -> None:
        with self.log.record_operation("rules"):
            policies = self.execute_on_mount("policy", "list")["policies"]
            if all(policy["name"] != "created" for policy in policies):
                self.execute_on_mount("policy", "create", "created", "--coding=6+3",
                                      "--tier=capacity", "--staging-tier=ssd")

    def apply_rules(self) -> None:
        with tempfile.NamedTemporaryFile("w") as file, self.log.record_operation("rules"):
            file.write(RULES)
            file.flush()
            self.execute_on_mount("rules", "apply", file.name)
        self.has_applied_rules = True

    def change_policies(self) -> None:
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
        self.migrate_tree("names" if choice < 0.15 else directory,
                          self.random.choice(FILE_POLICIES))
        if self.random.random() < 0.15:
            self.migrate_tree("locks", self.random.choice(POLICIES))
        self.show_files(directory)
        while self.random.random() < 0.5:
            self.cancel_abandoned_jobs()
            self.random.choice((self.set_file_policies, self.set_file_policies, self.unset_policies,
                                self.start_and_cancel_job))(directory)
            self.show_files(directory)

    def sample_files(self, directory: str, count: int) -> list[str]:
        paths = [f"{directory}/{name}" for name in sorted(self.list_directory(directory))]
        return self.random.sample(paths, min(count, len(paths)))

    def show_files(self, directory: str) -> None:
        for path in self.sample_files(directory, 2):
            self.run_command("show", path)

    def set_file_policies(self, directory: str) -> None:
        for path in self.sample_files(directory, 5):
            kind = self.random.choice(("policy set", "policy attribute"))
            policy = self.random.choice(FILE_POLICIES)
            with self.log.record_operation(kind, path, policy=policy):
                if kind == "policy set":
                    self.execute_command("policy", "set", self.options.root / path, policy)
                else:
                    os.setxattr(self.get_absolute_path(path), POLICY_XATTR_NAME, policy.encode())

    def unset_policies(self, directory: str) -> None:
        with self.log.record_operation("policy unset", directory):
            self.execute_command("policy", "unset", self.options.root / directory, "--recursive")
        time.sleep(self.random.uniform(0, 2))

    def start_and_cancel_job(self, directory: str) -> None:
        policy = self.random.choice(POLICIES)
        with self.log.record_operation("job", directory, policy=policy):
            output = self.execute_command(
                "migrate", self.options.root / directory, "--policy", policy, "--recursive",
                "--bandwidth-limit", self.random.choice(("1MB/s", "100MB/s")), "--json")
        time.sleep(self.random.choice((0, 0.05, 0.5)))
        self.cancel_job(json.loads(output)["jobs"][0])

    def cancel_job(self, job_id: int) -> None:
        with self.log.record_operation("cancel", job=job_id) as result:
            try:
                self.execute_on_mount("job", "cancel", job_id)
            except OSError as error:
                if "already ended" not in str(error):
                    raise
                result["had_ended"] = True
            result["state"] = self.list_job_states().get(job_id)

    def list_job_states(self) -> dict[int, str]:
        return {job["id"]: job["state"] for job in self.execute_on_mount("job", "list")["jobs"]
                if f"/{self.options.root.name}/data/" in job["path"]}

    def cancel_abandoned_jobs(self) -> None:
        """The job of a failed command could reach a file after its next policy change."""
        if self.may_have_running_job:
            for job_id, state in self.list_job_states().items():
                if state == "running":
                    self.cancel_job(job_id)
            self.may_have_running_job = False

    def delete_epoch(self, epoch: int) -> None:
        for path in self.list_epoch_files(epoch):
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
            for path in self.list_epoch_files(epoch):
                self.audit_file(path)
        for tree in NAME_TREES:
            self.audit_names(tree)
        for path, length in LOCK_RECORD_SIZES.items():
            handle = self.open_file(path, os.O_RDONLY)
            for index in range(LOCK_RECORD_COUNT):
                self.read_file(handle, index * length, length)
            self.close_file(handle)
        self.log.record_event("walk", "tree", paths=self.list_tree("tree"))
        self.audit_usage()
        self.close_root()

    def audit_names(self, tree: str) -> None:
        indexes = range(NAME_DIRECTORY_COUNT)
        groups = {group for index in indexes for group in self.list_directory(f"{tree}/{index}")}
        for group in groups:
            for index in indexes:
                self.look_up_name(tree, group, index)

    def clear_rules(self) -> None:
        with self.log.record_operation("rules", **self.marker) as result:
            result["move_count"] = sum(rule["moved"]["files"] for rule
                                       in self.execute_on_mount("rules", "status")["rules"])
            self.execute_on_mount("rules", "clear")

    def audit_usage(self) -> None:
        """Log the bytes and inodes of QUOTA_USER, from `exnode usage` and from its files."""
        directories = ["quota", *(f"data/{epoch}" for epoch in self.list_directory("data"))]
        paths = [f"{directory}/{name}" for directory in directories
                 for name in self.list_directory(directory) if is_quota_file(name)]
        with self.log.record_operation("account", **self.marker) as result:
            paths = [path for path in paths if os.stat(path, dir_fd=self.root).st_uid == QUOTA_USER]
            result["expected"] = [[sum(extent["length"] for path in paths for extent
                                       in self.run_command("show", path)["extents"]), len(paths)]]

            def is_usage_equal() -> bool:
                rows = self.execute_on_mount("usage", "--user", QUOTA_USER)["usage"]
                result["reported"] = [[row["bytes"], row["inodes"]] for row in rows]
                return bool(result["reported"] == result["expected"])

            with suppress(TimeoutError):
                wait_until(is_usage_equal, USAGE_TIMEOUT, "the usage is equal", interval=1)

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
