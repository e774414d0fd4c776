"""Commands that cannot block their caller, also if a mount hangs."""

import contextlib
import os
import subprocess
from pathlib import Path

TIMEOUT_EXIT_CODE = 124

CommandResult = subprocess.CompletedProcess[str]


class SetupError(RuntimeError):
    """A precondition of a test failed, so the test has no verdict."""


def check_precondition(condition: object, message: str) -> None:
    if not condition:
        raise SetupError(message)


def run_command(*arguments: object, timeout: float = 60, check: bool = True,
                user: int | None = None, cwd: Path | str = "/",
                environment: dict[str, str] | None = None) -> CommandResult:
    """Run a command. Its `returncode` is TIMEOUT_EXIT_CODE if `timeout` seconds pass."""
    command = list(map(str, arguments))
    # Pipes, or the `cwd` parameter of Popen, would block this process if the mount hangs.
    with (open(os.memfd_create("stdout"), "w+", errors="replace") as stdout,
          open(os.memfd_create("stderr"), "w+", errors="replace") as stderr):
        process = subprocess.Popen(
            ["env", "-C", cwd, *command], stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr,
            env=environment, user=user, group=user, extra_groups=None if user is None else [])
        try:
            exit_code = process.wait(timeout)
        except subprocess.TimeoutExpired:
            exit_code = TIMEOUT_EXIT_CODE
            process.kill()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(5)
        stdout.seek(0)
        stderr.seek(0)
        result = subprocess.CompletedProcess(command, exit_code, stdout.read(), stderr.read())
    check_precondition(not check or exit_code == 0, f"{command[:8]}: {format_result(result)}")
    return result


def format_result(result: CommandResult) -> str:
    is_timeout = result.returncode == TIMEOUT_EXIT_CODE
    outcome = "timeout" if is_timeout else f"exit_code={result.returncode}"
    return f"{outcome}, stderr={result.stderr[-500:]!r}"
