"""RT10 and RT11: hard-linked files in the trash, and at the boundary of a project."""

import os

import pytest

from support import (MIB, USER_ID, capture_error, create_directory, create_file, known_bug,
                     make_depot_option, run_command, wait_until)

NEW_OWNER_ID = 1002


def create_cluster(cluster):
    cluster.create("--no-throttle", "--depot-capacity=64MiB", make_depot_option(3))
    return cluster.mounts[0]


@pytest.mark.parametrize("removes_before_chown", [pytest.param(True, id="removal_before_chown"),
                                                  pytest.param(False, id="control")])
def test_former_owner_cannot_restore_file(cluster, removes_before_chown):
    """RT10: a user who neither owns a file nor has removed its name cannot restore it."""
    root = create_cluster(cluster)
    cluster.run_exnode("trash", "enable", ".", "--keep", "7d")
    home = create_directory(root / "home", USER_ID)
    lab = create_directory(root / "lab", USER_ID)
    os.link(create_file(lab / "notes", b"old", USER_ID), lab / "notes.link")
    if removes_before_chown:
        (lab / "notes.link").unlink()
    run_command("chown", "-R", f"{NEW_OWNER_ID}:{NEW_OWNER_ID}", lab)
    (lab / "notes.link").unlink(missing_ok=True)
    lab.chmod(0o700)
    run_command("sh", "-ec", "echo private > notes; rm notes", user=NEW_OWNER_ID, cwd=lab)
    cluster.run_exnode("trash", "purge", lab, user=NEW_OWNER_ID)
    cluster.run_exnode("trash", "restore", lab / "notes.link", "--to", home / "copy", user=USER_ID,
                       check=False)
    result = run_command("cat", home / "copy", user=USER_ID, check=False)
    assert result.returncode != 0, f"the former owner read {result.stdout!r}"


@pytest.mark.parametrize("has_project", [pytest.param(True, id="project"),
                                         pytest.param(False, id="control")])
def test_link_outside_project_can_be_restored(cluster, has_project):
    """RT11: a removed name returns although the file has another name inside a project."""
    root = create_cluster(cluster)
    cluster.run_exnode("trash", "enable", ".", "--keep", "7d")
    path = create_file(create_directory(root / "cache") / "package", b"content", USER_ID)
    os.link(path, create_directory(root / "lab") / "package")
    if has_project:
        cluster.run_exnode("project", "create", "lab", "lab")
    path.unlink()
    result = cluster.run_exnode("trash", "restore", path, check=False)
    assert path.exists(), result.stderr


@known_bug("RT11")
@pytest.mark.parametrize("unlinks_first", [pytest.param(False, id="unlink_after_creation"),
                                           pytest.param(True, id="control")])
def test_file_without_name_in_project_is_not_charged(cluster, unlinks_first):
    """RT11: a file whose last name in a project is removed leaves that project and its quota."""
    root = create_cluster(cluster)
    path = create_file(create_directory(root / "cache") / "package", bytes(MIB), USER_ID)
    os.link(path, create_directory(root / "lab") / "package")
    if unlinks_first:
        (root / "lab/package").unlink()
    cluster.run_exnode("project", "create", "lab", "lab")
    cluster.run_exnode("quota", "set", "--project", "lab", "--bytes", "2MiB")
    (root / "lab/package").unlink(missing_ok=True)
    wait_until(lambda: cluster.query_json("usage", "lab")["bytes"] == 0, 5)
    outcome = (cluster.query_json("usage", "lab")["bytes"],
               capture_error(os.link, path, root / "cache/link"),
               capture_error(path.write_bytes, bytes(3 * MIB)))
    assert outcome == (0, None, None), f"(project_bytes, link_error, write_error)={outcome}"


def test_entry_follows_the_owner_and_needs_the_access_of_its_remover(cluster):
    """RT10: the new owner lists and purges the entry, and its remover has lost the directory."""
    root = create_cluster(cluster)
    cluster.run_exnode("trash", "enable", ".")
    home = create_directory(root / "home", USER_ID)
    lab = create_directory(root / "lab", USER_ID)
    run_command("sh", "-ec", "touch notes; ln notes link; rm link", user=USER_ID, cwd=lab)
    run_command("chown", "-R", NEW_OWNER_ID, lab)
    lab.chmod(0o700)
    result = cluster.run_exnode("trash", "restore", lab, "--to", home / "copy", user=USER_ID,
                                check=False)
    assert result.returncode == 1 and not (home / "copy/link").exists(), result.stderr
    for user, purged_count in ((USER_ID, 0), (NEW_OWNER_ID, 1)):
        output = cluster.run_exnode("trash", "purge", root, user=user, check=False).stdout
        assert output.startswith(f"Purged {purged_count} "), output
