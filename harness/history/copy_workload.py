"""Adds and drops cached copies of the files that the other clients write, read and migrate."""

import json
import subprocess
from contextlib import suppress

from harness.cluster import run_exnode
from harness.history.client import Client

COMMAND_TIMEOUT = 3


class CopyClient(Client):
    """A copy changes no answer, so the checks of all reads cover it. These commands may fail, as
    files vanish meanwhile; the log has an event for each prefetch that made copies."""

    def run_step(self) -> None:
        epochs = sorted(map(int, self.list_directory("data")))
        if not epochs:
            return
        path = self.options.root / self.random.choice(
            ["locks", f"data/{self.random.choice(epochs)}", *[f"data/{epochs[-1]}"] * 4])
        arguments = self.random.choice((("prefetch", "--wait", "--for", "2s"),
                                        ("prefetch", "--wait", "--for", "20s"), ("evict",)))
        with suppress(subprocess.TimeoutExpired):
            output = run_exnode(*arguments, path, "--recursive", "--json", check=False,
                                timeout=COMMAND_TIMEOUT).stdout
            if byte_count := json.loads(output or "{}").get("bytes"):
                self.log.record_event("prefetch", "data", byte_count=byte_count)
