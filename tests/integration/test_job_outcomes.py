"""What jobs and `status` report when a migration cannot complete."""

import time

import pytest

from fault_support import (corrupt_fragment, get_allocation_path, keep_killed, list_fragments,
                           save_file)
from harness.cluster import get_exnode, migrate_paths, run_exnode, run_exnode_json, wait_until
from harness.faults import erase_disk
from health_support import fetch_status, make_options, wait_for_health
from support import CODINGS, MIB, generate_bytes, get_codings

FILE_SIZE = 256 * 1024  # A depot restores a smaller write from its journal.
PAUSE_SECONDS = 3


@pytest.mark.parametrize("loss", ["corrupt", "deleted", "erased"])
def test_job_migrates_the_rest_and_names_the_unreadable_file(start_cluster, loss):
    cluster = start_cluster(*make_options(3, 9))
    directory = cluster.mounts[0] / "outer/inner"
    directory.mkdir(parents=True)
    lost_path, *paths = [directory / name for name in ["lost", "second", "third"]]
    if loss == "corrupt":
        for path in [lost_path, *paths]:
            save_file(path, generate_bytes(FILE_SIZE, path.name))
        # These migrations pack the files into one segment, so that one read covers them all.
        for policy in ["capacity", "mirror"]:
            migrate_paths(policy, directory)
        assert list_fragments(lost_path) == list_fragments(paths[0])
        for fragment in list_fragments(lost_path):
            corrupt_fragment(cluster, fragment)
    else:
        save_file(lost_path, bytes(FILE_SIZE))
        fragments = list_fragments(lost_path)
        depots = cluster.list_processes(tier="ssd")
        with keep_killed(cluster, depots):
            for fragment in fragments:
                get_allocation_path(cluster, fragment).unlink()
            if loss == "erased":
                for depot in depots:
                    erase_disk(depot)
        for path in paths:
            save_file(cluster.mounts[1] / "outer/inner" / path.name,
                      generate_bytes(FILE_SIZE, path.name))

    result = run_exnode("migrate", directory.parent, "--policy", "capacity", "-r", "--wait",
                        check=False, timeout=60)

    assert result.returncode == 1 and result.stderr.endswith(f": {lost_path}\n")
    job = run_exnode_json("job", "list", cwd=directory)["jobs"][-1]
    assert (job["state"], job["files"], job["unreadable_inodes"]) == (
        "failed", 2, [lost_path.stat().st_ino])
    result = run_exnode("job", "watch", job["id"], cwd=directory, check=False)
    assert result.returncode == 1 and str(lost_path) in result.stderr
    assert not get_exnode(lost_path)["compliant"]
    for path in paths:
        assert get_codings(path) == {CODINGS["capacity"]}
        assert path.read_bytes() == generate_bytes(FILE_SIZE, path.name)
    assert fetch_status(cluster)["unfinished_files"] == 1
    [usage] = run_exnode_json("usage", "--user", lost_path.stat().st_uid, cwd=directory)["usage"]
    assert usage["tiers"]["ssd"]["bytes"] == FILE_SIZE


def test_status_reports_a_used_policy_whose_tier_has_no_depots(start_cluster, tmp_path):
    cluster = start_cluster(*make_options(3))
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    wait_for_health(cluster, "ok")

    run_exnode("policy", "set", directory, "archive")
    result = run_exnode("status", cwd=directory, check=False)
    assert result.returncode == 1 and "policy 'archive'" in result.stdout
    run_exnode("policy", "set", directory, "mirror")
    wait_for_health(cluster, "ok")

    (tmp_path / "rules.toml").write_text(
        '[[rule]]\nname = "large"\nmin_size = "1GB"\npolicy = "capacity"\n')
    run_exnode("rules", "apply", tmp_path / "rules.toml", cwd=directory)
    [problem] = wait_until(lambda: fetch_status(cluster)["problems"], 30, "status has a problem")
    assert "policy 'capacity'" in problem["summary"] and not problem["critical"]


def test_figures_of_a_paused_and_then_cancelled_job(start_cluster):
    cluster = start_cluster(*make_options(3, 9))
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    paths = [directory / str(index) for index in range(4)]
    for path in paths:
        save_file(path, bytes(32 * MIB))
    run_exnode("migrate", directory, "--policy", "capacity", "-r", "--bandwidth-limit", "2MB/s")

    def run_job_command(*arguments):
        return run_exnode_json("job", *arguments, cwd=directory)["jobs"][0]

    wait_until(lambda: run_job_command("list")["bytes"], 30, "the job has copied bytes")
    first = run_job_command("pause", 1)
    time.sleep(PAUSE_SECONDS)
    assert run_job_command("pause", 1)["running_seconds"] == first["running_seconds"]
    job = run_job_command("resume", 1)
    assert first["running_seconds"] <= job["running_seconds"] <= job["seconds"] - PAUSE_SECONDS
    expected_eta = (job["found_bytes"] / job["bytes"] - 1) * job["running_seconds"]
    assert job["eta_seconds"] == pytest.approx(expected_eta, rel=0.2, abs=1)

    run_job_command("cancel", 1)
    wait_until(lambda: not run_job_command("list")["settling"], 30, "the job has no task")
    expected_count = sum(not get_exnode(path)["compliant"] for path in paths)
    status = fetch_status(cluster)
    assert status["unfinished_files"] == expected_count > 0 and status["unfinished_files_exact"]
    assert f"{expected_count} files of cancelled" in run_exnode("status", cwd=directory).stdout
    assert status["health"] == "warning" and "weaker protection" in str(status["problems"])
    assert sum(get_exnode(path)["health"] == "underprotected" for path in paths) == expected_count
    migrate_paths("mirror", directory)
    assert fetch_status(cluster)["unfinished_files"] == 0
