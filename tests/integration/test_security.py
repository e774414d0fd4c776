"""Key and certificate rotation, revocation and root squash on running clusters."""

import errno
import fcntl
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from support import MIB, generate_bytes

from bench.checked_load import run_checked_load
from harness.cluster import poll_status, run_exnode, run_exnode_json, wait_until

NOBODY = 65534


def get_errno(operation):
    try:
        operation()
    except OSError as error:
        return error.errno
    return 0


def wait_for_migrations(load, count=2):
    expected_count = load.migration_count + count
    wait_until(lambda: load.migration_count >= expected_count, 120, "the load has migrated")


def get_serial(cluster, name):
    return run_exnode_json("certificate", "show", cluster.directory / "config" / name)["serial"]


def issue_certificate(cluster, authority, process, *options):
    run_exnode("certificate", "issue", authority, cluster.directory / "config" / process["name"],
               "--name", process["name"], "--role", process["role"], *options,
               *(["--administer"] if process["role"] == "mount" else []))


def get_mount_names(cluster):
    return [process["name"] for process in cluster.list_processes(role="mount")]


@pytest.mark.sanitizer
def test_capability_key_rotates_under_load(cluster):
    content = generate_bytes(32 * MIB, 1)
    (cluster.mounts[0] / "old").write_bytes(content)
    with run_checked_load(cluster.mounts) as load, open(cluster.mounts[1] / "old", "rb") as file:
        assert file.read(4096) == content[:4096]
        for key_id, grace_period in ((2, "1s"), (3, "0")):
            result = run_exnode("key", "rotate", "--grace-period", grace_period,
                                cwd=cluster.mounts[0])
            assert f"Key {key_id} signs" in result.stdout
        wait_for_migrations(load)
        assert file.read() == content[4096:]


def test_certificates_and_their_authority_rotate_under_load(cluster):
    processes = cluster.list_processes()
    old_authority, new_authority = (cluster.directory / name for name in ("authority", "new-ca"))
    admin = {"name": "admin", "role": "admin"}
    old_serials = [get_serial(cluster, process["name"]) for process in processes]
    with run_checked_load(cluster.mounts) as load:
        run_exnode("certificate", "create-authority", new_authority)
        for authority, options in ((old_authority, ["--also-trust", new_authority / "ca.pem"]),
                                   (new_authority, ["--also-trust", old_authority / "ca.pem"]),
                                   (new_authority, [])):
            for process in processes + [admin]:
                issue_certificate(cluster, authority, process, *options)
        # This closes every connection, so each process must now use its new certificate.
        for serial in old_serials:
            run_exnode("certificate", "revoke", serial, cwd=cluster.mounts[0])
        wait_until(lambda: all(f"serial={get_serial(cluster, process['name'])}" in
                               cluster.read_logs(process["name"]) for process in processes),
                   60, "every process has loaded its certificate", 0.5)
        wait_for_migrations(load)
    assert [row["pid"] for row in cluster.list_processes(running=True)] == [
        process["pid"] for process in processes]
    restrictions = run_exnode_json("client", "list", cwd=cluster.mounts[0])
    assert restrictions["revoked_serials"] == sorted(old_serials)


def test_a_daemon_keeps_its_credentials_while_the_files_are_unusable(cluster):
    node = cluster.list_processes(role="meta")[0]
    (cluster.directory / "config" / node["name"] / "key.pem").write_text("truncated")
    assert cluster.find_leader(0)
    depot = cluster.list_processes(tier="ssd")[0]
    cluster.kill_processes([depot])
    cluster.start_processes([depot])
    wait_until(lambda: "keeping the previous credentials" in cluster.read_logs(node["name"]), 30,
               "the node reports the key")
    wait_until(lambda: poll_status(cluster.mounts[0])["health"] == "ok", 30,
               "the cluster is healthy")


def test_clients_refuse_a_revoked_depot_also_after_a_restart(cluster):
    content = generate_bytes(4 * MIB, 1)
    (cluster.mounts[0] / "data").write_bytes(content)
    depots = cluster.list_processes(tier="ssd")
    serials = sorted(get_serial(cluster, depot["name"]) for depot in depots)
    for serial in serials:
        run_exnode("certificate", "revoke", serial, cwd=cluster.mounts[0])
    clients = [process for process in cluster.list_processes() if process not in depots]
    lists = [cluster.directory / "config" / row["name"] / "revoked_serials" for row in clients]
    wait_until(lambda: all(path.exists() and path.read_text().split() == serials for path in lists),
               30, "every other process has saved the serial numbers")

    reader = cluster.list_processes(role="mount")[1]
    cluster.kill_processes([reader])
    cluster.start_processes([reader])
    with ThreadPoolExecutor() as executor:
        reading = executor.submit((cluster.mounts[1] / "data").read_bytes)
        assert not wait([reading], timeout=2).done
        for depot in depots:
            issue_certificate(cluster, cluster.directory / "authority", depot)
        assert reading.result(60) == content


def test_a_starting_mount_refuses_revoked_metadata_nodes(cluster):
    mount = cluster.list_processes(role="mount")[1]
    cluster.kill_processes([mount])
    nodes = cluster.list_processes(role="meta")
    path = cluster.directory / "config" / mount["name"] / "revoked_serials"
    path.write_text("".join(get_serial(cluster, node["name"]) + "\n" for node in nodes))
    with ThreadPoolExecutor() as executor:
        starting = executor.submit(cluster.start_processes, [mount])
        assert not wait([starting], timeout=2).done
        issue_certificate(cluster, cluster.directory / "authority", nodes[0])
        starting.result(60)
    wait_until(lambda: path.read_text() == "", 30, "the cluster map has replaced the list")
    (cluster.mounts[1] / "data").write_bytes(b"x")


def test_a_revoked_mount_loses_its_connections_sessions_and_locks(cluster):
    trusted, revoked = cluster.mounts
    own_name, name = get_mount_names(cluster)
    (trusted / "data").write_bytes(generate_bytes(MIB, 1))
    refusal = run_exnode("client", "revoke", own_name, cwd=trusted, check=False)
    assert "use another mount" in refusal.stderr

    with run_checked_load([trusted]) as load, open(trusted / "data", "r+b") as contender:
        holder = os.open(revoked / "data", os.O_RDWR)
        assert os.read(holder, MIB) == generate_bytes(MIB, 1)
        fcntl.flock(holder, fcntl.LOCK_EX)

        def take_lock():
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert get_errno(take_lock) == errno.EWOULDBLOCK
        run_exnode("client", "revoke", name, cwd=trusted)
        wait_until(lambda: get_errno(take_lock) == 0, 60, "the revoked mount's lock is released")
        assert get_errno(lambda: (revoked / "data").read_bytes()) == errno.EIO
        assert get_errno(lambda: (revoked / "new").touch()) == errno.EIO
        wait_until(lambda: any(f"of '{name}' is revoked" in cluster.read_logs(depot["name"])
                               for depot in cluster.list_processes(tier="ssd")),
                   30, "a depot has closed the mount's connection")
        get_errno(lambda: os.close(holder))
        wait_for_migrations(load, 1)
    assert not (trusted / "new").exists()

    run_exnode("client", "revoke", name, "--undo", cwd=trusted)
    wait_until(lambda: get_errno(lambda: (revoked / "new").write_bytes(b"x")) == 0, 60,
               "the mount works again")
    assert (revoked / "data").read_bytes() == generate_bytes(MIB, 1)


@pytest.mark.skipif(os.geteuid() != 0, reason="root squash applies to root")
def test_root_squash_applies_to_one_mount(cluster):
    trusted, squashed = cluster.mounts
    name = get_mount_names(cluster)[1]
    for directory, mode in (("private", 0o700), ("sticky", 0o1777), ("readable", 0o755)):
        (trusted / directory).mkdir()
        (trusted / directory).chmod(mode)
        (trusted / directory / "file").write_text("text")
        (trusted / directory / "file").chmod(0o644)
    os.chown(trusted / "private", 5001, 5001)
    (trusted / "secret").touch(0o600)

    with run_checked_load([trusted]):
        run_exnode("client", "squash-root", name, cwd=trusted)
        wait_until(lambda: get_errno((squashed / "secret").read_text), 30, "root is squashed")
        # The owner's access must not leave a cached path that root could follow.
        assert subprocess.check_output(["cat", "private/file"], cwd=squashed, user=5001,
                                       timeout=60) == b"text"
        file, own_file = squashed / "readable/file", squashed / "sticky/own"
        own_file.write_text("own")  # Also under Debian's fs.protected_regular.
        assert (own_file.stat().st_uid, own_file.stat().st_gid) == (NOBODY, NOBODY)
        assert file.read_text() == "text"
        denied = [(squashed / "private/file").read_text, lambda: os.listdir(squashed / "private"),
                  lambda: file.write_text("x"), lambda: os.truncate(file, 0), file.unlink,
                  lambda: os.utime(file), lambda: file.rename(own_file), (squashed / "new").mkdir,
                  lambda: own_file.rename(squashed / "moved"), (squashed / "new").touch,
                  lambda: os.link(own_file, squashed / "link"),
                  lambda: os.setxattr(file, "user.a", b"1")]
        assert [get_errno(operation) for operation in denied] == [errno.EACCES] * len(denied)
        forbidden = [lambda: file.chmod(0o666), lambda: os.chown(file, NOBODY, -1),
                     lambda: os.chown(own_file, 0, -1), lambda: os.chown(own_file, -1, 0),
                     (squashed / "sticky/file").unlink,
                     lambda: os.setxattr(own_file, "trusted.a", b"1"),
                     lambda: os.mknod(squashed / "sticky/null", 0o20666, os.makedev(1, 3))]
        assert [get_errno(operation) for operation in forbidden] == [errno.EPERM] * len(forbidden)
        own_file.chmod(0o600)
        own_file.unlink()
        for command in (["rules", "clear"], ["key", "rotate"], ["fsck", squashed],
                        ["client", "squash-root", name, "--undo"],
                        ["quota", "set", "--user", 1, "--bytes", "1GB"],
                        ["policy", "set", file, "archive"]):
            result = run_exnode(*command, cwd=squashed, check=False)
            assert result.returncode == 1
            assert "only root" in result.stderr or "permission denied" in result.stderr
        assert (trusted / "private/file").read_text() == "text"

    run_exnode("client", "squash-root", name, "--undo", cwd=trusted)
    wait_until(lambda: get_errno((squashed / "secret").read_text) == 0, 30, "root is restored")
