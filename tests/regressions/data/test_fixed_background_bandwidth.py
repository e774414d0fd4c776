"""Background work on depots that have the `background_bandwidth` setting."""

import os
import re

import pytest

from support import MIB, create_directory, make_depot_option

JOB_TIMEOUT_SECONDS = 150


def set_background_bandwidth(cluster, tier, rate):
    """Gives each depot of `tier` its own `rate`, as on hosts that share no device."""
    names = [name for name in cluster.get_processes() if name.startswith(f"{tier}-")]
    cluster.stop()
    for name in names:
        path = cluster.get_config_path(name)
        config = re.sub(r"pacing_state_file.*", "", path.read_text())
        path.write_text(f"{config}\nbackground_bandwidth = '{rate}'\n")
    cluster.start_all()


@pytest.mark.parametrize("tier, rate", [("ssd", "1MB/s"), ("capacity", "1MB/s")],
                         ids=["source", "destination"])
def test_job_ends_at_fixed_background_bandwidth(cluster, tier, rate):
    """A job of 256 MiB, which needs at most 67 s at the depots' rate, ends within 150 s."""
    cluster.create("--no-throttle", make_depot_option(ssd=4, capacity=12))
    set_background_bandwidth(cluster, tier, rate)
    for index in range(8):
        directory = create_directory(cluster.mounts[0] / f"directory{index}")
        (directory / "file").write_bytes(os.urandom(32 * MIB))

    cluster.run_exnode("migrate", ".", "--recursive", "--policy", "capacity", "--wait",
                       timeout=JOB_TIMEOUT_SECONDS, check=False)
    job = cluster.query_json("job", "list")["jobs"][0]
    state = job["state"]
    assert state == "succeeded", (
        f"{job['bytes'] // MIB} of 256 MiB after {job['seconds']:.0f} s: {job['reason']}")
