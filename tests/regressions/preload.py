"""Restarts a mount with a library that changes its system calls."""

from support import run_command


def restart_with_library(cluster, source_path, *environment):
    """Preloads the C file `source_path` into mount0."""
    library = cluster.directory / "preload.so"
    run_command("cc", "-shared", "-fPIC", "-o", library, source_path)
    cluster.stop_processes("mount0")
    run_command("env", f"LD_PRELOAD={library}", *environment, cluster.binary,
                "cluster", "start", cluster.directory, "mount0")
