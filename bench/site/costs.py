"""The network bytes and CPU time that a migration costs on an emulated site."""

from collections.abc import Callable
from pathlib import Path

from bench.measurement import get_cpu_seconds, get_received_bytes
from harness.cluster import Json


def measure_costs(site_directory: Path, migrate: Callable[[], Json]) -> Json:
    """Add `costs` to the result of `migrate`. They include what the daemons do for jobs."""
    daemons = [{"pid": int(path.read_text())} for path in site_directory.glob("*.pid")]

    def read_counters() -> tuple[int, float]:
        # Process 1 is in the switch's network namespace.
        return get_received_bytes(1, "port"), get_cpu_seconds(daemons)

    start_bytes, start_cpu_seconds = read_counters()
    result = migrate()
    end_bytes, end_cpu_seconds = read_counters()
    return {**result, "costs": {
        "network_bytes_per_byte": (end_bytes - start_bytes) / result["bytes"],
        "cpu_s_per_gb": (end_cpu_seconds - start_cpu_seconds) / result["bytes"] * 1e9}}


def format_costs(costs: Json) -> str:
    return ("{network_bytes_per_byte:.2f} network bytes for each byte, headers included; "
            "{cpu_s_per_gb:.2f} CPU seconds for each GB, with TLS").format(**costs)
