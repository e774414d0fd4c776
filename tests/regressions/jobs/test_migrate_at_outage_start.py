"""`exnode migrate` is starting its job when the metadata nodes stop answering."""

import os
import signal
import subprocess

from support import USER_ID, create_file, make_depot_option, wait_until

# Above the 60 s for which other commands wait for a reply.
OUTAGE_SECONDS = 63
JOB_SLOT_COUNT = 64


def test_migrate_waits_for_the_start_of_its_job(cluster):
    """Without a free job slot, the command keeps sending the request that starts the job."""
    cluster.create("--no-throttle", "--meta-shards", 1, make_depot_option(ssd=3))
    for index in range(JOB_SLOT_COUNT + 1):
        create_file(cluster.mounts[0] / str(index), b"content", USER_ID)
    # The tier of this policy has no depots, so the jobs stay active.
    jobs = [cluster.query_json("migrate", index, "--policy", "archive", user=USER_ID)["jobs"][0]
            for index in range(JOB_SLOT_COUNT)]
    pids = [process["pid"] for name, process in cluster.get_processes().items()
            if name.startswith("meta")]
    command = subprocess.Popen(
        [cluster.binary, "migrate", cluster.mounts[0] / str(JOB_SLOT_COUNT), "--policy", "mirror",
         "--wait"], stderr=subprocess.PIPE, text=True, user=USER_ID)
    assert "waiting for a job slot" in command.stderr.readline()
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: command.poll() is not None, OUTAGE_SECONDS)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    cluster.run_exnode("job", "cancel", jobs[0])
    assert command.wait() == 0, command.stderr.read()
