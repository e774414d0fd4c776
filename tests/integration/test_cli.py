"""The command line's contract: output fields, exit codes and error messages."""

import json
import os
import signal
from pathlib import Path

import pytest
from support import MIB, generate_bytes, get_codings, needs_root

from harness.cluster import get_exnode, migrate_paths, run_exnode, run_exnode_json, wait_until


@pytest.mark.parametrize("arguments,expected_text", [
    ([], "subcommand"),
    (["migrat"], "migrat"),
    (["migrate", "."], "--policy"),
    (["cluster", "up", "unused", "--lease-period", "1s"], "minimum of 5s"),
    (["cluster", "up", "unused", "--lease-period", "20"], "not a duration"),
    (["cluster", "up", "unused", "--depots", "ssd"], "TIER=N"),
    (["depot"], "--config"),
])
def test_invalid_usage_exits_with_2_and_changes_nothing(tmp_path, arguments, expected_text):
    result = run_exnode(*arguments, check=False, cwd=tmp_path)
    assert (result.returncode, result.stdout) == (2, "")
    assert expected_text in result.stderr
    assert not list(tmp_path.iterdir())


def test_failures_exit_with_1_and_name_the_cause(directories, tmp_path):
    for arguments, expected_text in [
        (["policy", "set", directories[0], "tape"], "mirror, capacity, archive"),
        (["show", directories[0] / "absent"], "No such file"),
        (["show", tmp_path], "not on an exnode mount"),
        (["cluster", "status", tmp_path], "holds no cluster"),
    ]:
        result = run_exnode(*arguments, check=False)
        assert (result.returncode, result.stdout) == (1, "")
        assert expected_text in result.stderr


def test_migrating_a_directory_requires_recursive(directories):
    result = run_exnode("migrate", directories[0], "--policy", "archive", "--wait", check=False)
    assert result.returncode == 2 and "--recursive" in result.stderr
    assert get_exnode(directories[0])["policy"] == "mirror"


def test_default_cluster_has_the_documented_shape(shared_cluster):
    for tier, count in {"ssd": 6, "capacity": 12, "archive": 16}.items():
        for room in "ab":
            assert len(shared_cluster.list_processes(tier=tier, room=room)) == count // 2
    nodes = shared_cluster.list_processes(role="meta")
    assert len(nodes) == 3
    assert len(shared_cluster.list_processes(role="migrator")) == 2
    assert all(Path(node["data_dir"]).is_dir() for node in nodes)
    wait_until(lambda: sorted(shard for node in shared_cluster.list_processes(role="meta")
                              for shard in node["leader_of"]) == [0, 1, 2, 3],
               10, "each shard has one leader")


def test_status_answers_while_processes_are_dead_or_stopped(cluster):
    stopped, killed, _ = cluster.list_processes(role="meta")
    os.kill(stopped["pid"], signal.SIGSTOP)
    cluster.kill_processes([killed])
    assert [row["name"] for row in cluster.list_processes(running=False)] == [killed["name"]]
    cluster.start_processes([killed])
    assert not cluster.list_processes(running=False)


def test_show_describes_extents_and_holes(directories):
    path = directories[0] / os.fsdecode(b"new\nline \xff")
    with open(path, "wb") as file:
        file.write(b"a" * 100)
        file.seek(MIB)
        file.write(b"b" * 50)
    exnode = get_exnode(path)
    assert (exnode["inode"], exnode["size"]) == (path.stat().st_ino, MIB + 50)
    assert (exnode["policy"], exnode["compliant"]) == ("mirror", True)
    assert [(row["offset"], row["length"]) for row in exnode["extents"]] == [(0, 100), (MIB, 50)]
    text = run_exnode("show", path).stdout
    assert r"new\x0aline \xff" in text and "3 copies" in text


def test_policy_is_inherited_and_migrates_a_file(directories):
    (directories[0] / "old").write_bytes(b"old")
    run_exnode("policy", "set", directories[0], "Capacity")
    (directories[1] / "sub").mkdir()
    (directories[1] / "sub/new").write_bytes(b"new")
    assert get_exnode(directories[0] / "old")["policy"] == "mirror"
    assert get_exnode(directories[0] / "sub/new")["policy"] == "capacity"
    run_exnode("policy", "set", directories[0] / "old", "archive")
    wait_until(lambda: get_codings(directories[1] / "old") == {(10, 4)}, 30, "the file migrated")


def test_explain_states_that_archive_does_not_survive_a_room(directories):
    text = run_exnode("policy", "explain", "archive", cwd=directories[0]).stdout
    assert "any 4 depots" in text and "does not survive the loss of a room" in text
    result = run_exnode("policy", "create", "claim", "--coding", "10+4", "--tier", "archive",
                        "--rooms", 2, "--survive-room-loss", cwd=directories[0], check=False)
    assert result.returncode == 1 and "was not created" in result.stderr


@needs_root
def test_created_policy_survives_the_loss_of_a_room(cluster):
    policy = run_exnode_json("policy", "create", "two-rooms", "--coding", "7+7",
                             "--tier", "archive", "--rooms", 2, "--survive-room-loss",
                             cwd=cluster.mounts[0])
    assert policy["survives_rooms"] == 1
    data = generate_bytes(9 * MIB, 1)
    (cluster.mounts[0] / "file").write_bytes(data)
    migrate_paths("two-rooms", cluster.mounts[0] / "file")
    cluster.kill_processes(cluster.list_processes(room="a"))
    assert (cluster.mounts[1] / "file").read_bytes() == data


def test_job_can_be_paused_resumed_and_limited(directories):
    for index in range(8):
        (directories[0] / f"file{index}").write_bytes(generate_bytes(8 * MIB, index))
    [job_id] = run_exnode_json("migrate", directories[0], "--policy", "capacity", "--recursive",
                               "--bandwidth-limit", "100 kB/s")["jobs"]

    def run_job_command(*arguments):
        output = run_exnode("job", *arguments, "--json", cwd=directories[1]).stdout
        return next(job for job in json.loads(output)["jobs"] if job["id"] == job_id)

    assert run_job_command("pause", job_id)["state"] == "paused"
    assert run_job_command("list")["bandwidth_limit"] == 100000
    run_job_command("limit", job_id, "0")
    run_job_command("resume", job_id)
    job = run_job_command("watch", job_id)
    assert (job["state"], job["files"], job["bytes"]) == ("succeeded", 8, 64 * MIB)
