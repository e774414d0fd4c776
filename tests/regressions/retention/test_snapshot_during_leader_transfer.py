"""RC3: `snapshot create` while the leader of shard 0 restarts with SIGTERM, as in an upgrade."""

import os
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import check_precondition, make_depot_option, wait_until

CREATOR_COUNT, DURATION_SECONDS = 4, 60
SYNC_DELAY_MS, SYNC_DELAY_OFFSET = 20, 40  # The offset is in the control file of fault_shim.so.


@pytest.mark.parametrize("restarts_nodes", [pytest.param(True, id="rolling_restart"),
                                            pytest.param(False, id="control_no_restart")])
def test_snapshot_is_created_during_rolling_restart(cluster, restarts_nodes):
    """A node hands its shards over before it stops, so no shard is down and no creation fails."""
    def create_snapshots(creator_index):
        creation_count = 0
        while not is_done.is_set():
            name = f"snapshot-{creator_index}-{(creation_count := creation_count + 1)}"
            creation = cluster.run_exnode("snapshot", "create", name, check=False)
            deletion = cluster.run_exnode("snapshot", "delete", name, check=False)
            if creation.returncode != 0:
                message = creation.stderr.strip().replace(name, "NAME")
                errors.append(f"{message}; snapshot_exists={deletion.returncode == 0}")
        return creation_count

    # Slow syncs lengthen the transfer, which otherwise takes a few milliseconds.
    os.environ["LD_PRELOAD"] = str(cluster.binary.with_name("fault_shim.so"))
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3))
    for path in cluster.directory.glob("faults/meta*/control"):
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), struct.pack("q", SYNC_DELAY_MS), SYNC_DELAY_OFFSET)
    is_done, errors = threading.Event(), []
    with ThreadPoolExecutor(CREATOR_COUNT) as executor:
        creators = [executor.submit(create_snapshots, index) for index in range(CREATOR_COUNT)]
        try:
            deadline = time.monotonic() + DURATION_SECONDS
            while time.monotonic() < deadline and not errors:
                for name, process in cluster.get_processes().items():
                    if restarts_nodes and 0 in process["leader_of"]:
                        cluster.stop_processes(name)
                        cluster.start_process(name)
                check_precondition(wait_until(lambda: cluster.get_health() == "ok", 30),
                                   "health is not `ok` 30 s after a restart")
        finally:
            is_done.set()
    creation_count = sum(creator.result() for creator in creators)
    assert not errors, f"creation_count={creation_count}, errors={errors}"
