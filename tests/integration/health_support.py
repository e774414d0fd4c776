"""Helpers of the tests that check what `status` and `show` report."""

import re
from pathlib import Path

from fault_support import list_fragments

from harness.cluster import poll_status, wait_until

REBUILT_BYTES = "exnode_migrator_rebuilt_bytes_total"


def make_options(ssd_count, capacity_count=0):
    return ("--mounts", 2, "--lease-period", "5s", "--no-throttle",
            "--depots", f"ssd={ssd_count},capacity={capacity_count},archive=0")


def fetch_status(cluster):
    return poll_status(cluster.mounts[0])


def wait_for_health(cluster, health):
    return wait_until(lambda: (status := fetch_status(cluster))["health"] == health and status,
                      60, f"the health is {health}", 0.2)


def wait_for_causes(cluster, causes):
    """Wait until, for each depot name in `causes`, one problem has both the name and its cause."""
    def list_unreported():
        summaries = [problem["summary"] for problem in fetch_status(cluster)["problems"]]
        return [name for name, cause in causes.items()
                if not any(name in text and cause in text for text in summaries)]

    wait_until(lambda: not list_unreported(), 60, f"status reports {causes}", 0.2)


def list_used_depots(path):
    return {fragment["depot"] for fragment in list_fragments(path)}


def set_config(process, **values):
    """Change top-level keys in the configuration of `process`, for its next start."""
    path = Path(process["config"])
    text = path.read_text()
    for key, value in values.items():
        text = f"{key} = {value!r}\n" + re.sub(rf"(?m)^{key} = .*$", "", text)
    path.write_text(text)
