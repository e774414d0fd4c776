"""The `directory` key of a rule."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import get_released_program
from support import check_precondition, create_directory_on_shard, make_depot_option, wait_until

RULES = """
[[rule]]
name = "keep"
directory = "{directory}"
exclude = true

[[rule]]
name = "rest"
policy = "capacity"
"""


@pytest.mark.parametrize("directory", ["/home/alice", "/users/alice"], ids=["symlink", "control"])
def test_exclusion_applies_or_is_reported(cluster, directory):
    """An exclusion whose path has a symbolic link works, or `rules apply` warns or refuses."""
    cluster.create("--no-throttle", make_depot_option(ssd=4, capacity=9))
    root = cluster.mounts[0]
    (root / "users/alice").mkdir(parents=True)
    (root / "home").symlink_to("users")
    (root / "home/alice/file").write_bytes(b"content")
    (root / "other").write_bytes(b"content")
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text(RULES.format(directory=directory))

    result = cluster.run_exnode("rules", "apply", rules_path, check=False)
    if directory == "/home/alice":
        assert result.returncode == 2 and "symbolic link" in result.stderr
        return
    check_precondition(
        wait_until(lambda: cluster.query_json("show", "other")["policy"] == "capacity", 20),
        "the rules moved no file within 20 s")
    time.sleep(2)
    policy = cluster.query_json("show", "home/alice/file")["policy"]
    assert policy == "mirror", f"a file below the excluded {directory} moved to {policy!r}"


def test_patterns_of_other_tools_are_refused(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    path = cluster.directory / "rules.toml"
    for condition, exit_code in [('directory = "/data/**"', 2), ('directory = "/{a,b}"', 2),
                                 ('pattern = "*.{h5,nc}"', 2), ('pattern = "*.h5, *.nc"', 2),
                                 ('pattern = "{a[,]b}"', 0), ('pattern = "a, b.*"', 0)]:
        path.write_text(f'[[rule]]\nname = "keep"\nexclude = true\n{condition}\n')
        result = cluster.run_exnode("rules", "apply", path, check=False)
        assert result.returncode == exit_code, f"{condition}: {result.stderr}"
        assert exit_code == 0 or "rules.toml:4" in result.stderr


def test_other_lists_and_regular_expressions_are_refused(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    path = cluster.directory / "rules.toml"

    def is_accepted(pattern):
        key = "directory" if pattern.startswith("/") else "pattern"
        path.write_text(f"[[rule]]\nname = 'keep'\nexclude = true\n{key} = '{pattern}'\n")
        result = cluster.run_exnode("rules", "apply", path, check=False)
        assert result.returncode == 0 or "rules.toml:4" in result.stderr
        return result.returncode == 0

    foreign_patterns = ["*.h5 *.nc", "*.h5;*.nc", "*.h5:*.nc", "a|b", "run{1..9}", "/a /b", "/a,/b",
                        "/a:/b", "^core", "h5$", r".*\.h5", "!*.h5", "*.!(h5)", "{," * 5000,
                        "*.h5 ", "/a ", "core* tmp*", "*~ *.bak", "*.h5 core", "a.txt b.txt",
                        "*.h5\t*.nc"]
    valid_patterns = ["report *.pdf", "* *", "a[|]b", r"a\|b", r"\!*", "[!a]*", ".*", "~$*",
                      "*(1).pdf", "*;1", "*,v", "/my data/*", "/{a}", "core*[ ]tmp*",
                      "v1.2 notes.txt", "* copy.txt", "/*/my data/*", "/run*/raw data*",
                      "*Annual Report*", "/data/*raw data*", "example.com invoice*.pdf"]
    assert [pattern for pattern in foreign_patterns + valid_patterns
            if is_accepted(pattern)] == valid_patterns


@pytest.mark.parametrize("link_count", [0, 1, 20])
def test_removed_hard_link_does_not_decide(cluster, link_count):
    """A pipeline links its inputs into a work directory, and later removes that."""
    cluster.create("--no-throttle", make_depot_option(ssd=4, capacity=9))
    root = cluster.mounts[0]
    for directory in ["keep", "work"]:
        (root / directory).mkdir()
    names = {"keep/input": "work", "keep/renamed": "work", "work/output": "keep"}
    for name, directory in names.items():
        first_path = root / name.replace("renamed", "old")
        first_path.write_bytes(b"content")
        links = [root / directory / f"link{index}" for index in range(link_count)]
        for link in links:
            link.hardlink_to(first_path)
        first_path.rename(root / name)
        for link in links:
            link.rename(link.with_suffix(".done")).unlink()
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text(RULES.format(directory="/keep"))

    cluster.run_exnode("rules", "apply", rules_path)
    wait_until(lambda: cluster.query_json("show", "work/output")["policy"] == "capacity", 20)
    time.sleep(2)
    assert {name: cluster.query_json("show", name)["policy"] for name in names} == {
        "keep/input": "mirror", "keep/renamed": "mirror", "work/output": "capacity"}


def list_moves(cluster):
    """Returns the output of a dry run of rules that exclude /keep."""
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text(RULES.format(directory="/keep"))
    return cluster.run_exnode("rules", "apply", rules_path, "--dry-run", "--list").stdout


def test_link_during_rename_keeps_both_names(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4, capacity=9), mount_count=2)
    first, second = cluster.mounts
    (first / "keep").mkdir()
    source = create_directory_on_shard(first / "keep", "source", 1) / "file"
    target_directory = create_directory_on_shard(first / "keep", "target", 2)
    create_directory_on_shard(first, "work", 1)
    with ThreadPoolExecutor() as executor:
        for index in range(300):
            source = source.with_name(str(index))
            source.touch()
            with open(second / source.relative_to(first)) as file:
                rename = executor.submit(source.rename, target_directory / source.name)
                time.sleep(index % 30 / 20000)
                os.link(f"/proc/self/fd/{file.fileno()}", second / "work/link",
                        src_dir_fd=file.fileno())
                rename.result()
            (second / "work/link").unlink()
    assert "/work/" not in list_moves(cluster)


def create_file_with_unrecorded_name(cluster, directory, link_directory):
    """Gives a file more names than its inode records, and removes the recorded ones."""
    cluster.create("--no-throttle", make_depot_option(ssd=4, capacity=9))
    root = cluster.mounts[0]
    for name in [directory, link_directory]:
        (root / name).mkdir()
    links = [root / link_directory / f"link{index}" for index in range(10)]
    links[0].touch()
    for link in [*links[1:-1], root / directory / "file", links[-1]]:
        link.hardlink_to(links[0])
    for link in links:
        link.unlink()


def test_unrecorded_hard_link_is_not_moved_against_an_exclusion(cluster):
    create_file_with_unrecorded_name(cluster, "keep", "work")
    (cluster.mounts[0] / "work/control").touch()
    moves = list_moves(cluster)
    assert "/work/control" in moves
    assert "/link" not in moves


def test_unrecorded_hard_link_is_moved_if_every_name_has_that_result(cluster):
    create_file_with_unrecorded_name(cluster, "work", "keep")
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text(
        RULES.format(directory="/keep").replace("exclude = true", 'policy = "capacity"'))
    cluster.run_exnode("rules", "apply", rules_path)
    assert wait_until(
        lambda: cluster.query_json("show", "work/file")["policy"] == "capacity", 20)


def test_unrecorded_hard_link_decides(cluster):
    create_file_with_unrecorded_name(cluster, "work", "keep")
    assert "/work/file" in list_moves(cluster)


def test_last_of_many_renamed_hard_links_decides(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=4, capacity=9))
    root = cluster.mounts[0]
    for name in ["work", "keep"]:
        (root / name).mkdir()
    generator = random.Random(1)
    for file_index in range(8):
        links = [root / f"keep/{file_index}-{index}" for index in range(40)]
        links[0].touch()
        for link in links[1:]:
            link.hardlink_to(links[0])
        links = [link.rename(f"{link}-renamed") if generator.random() < 0.5 else link
                 for link in links]
        generator.shuffle(links)
        links.pop().rename(root / f"work/file{file_index}")
        for link in links[20:]:
            link.rename(f"{link}-last")
        for link in links[:20] + [Path(f"{link}-last") for link in links[20:]]:
            link.unlink()
    moves = list_moves(cluster)
    assert [index for index in range(8) if f"/work/file{index}" not in moves] == []


@pytest.mark.upgrade
@pytest.mark.parametrize("format_version", [2, 3])
def test_names_that_an_earlier_format_version_did_not_record_decide(cluster, format_version):
    new_binary, cluster.binary = cluster.binary, get_released_program(format_version)
    create_file_with_unrecorded_name(cluster, "keep", "work")
    root = cluster.mounts[0]
    links = [root / f"keep/link{index}" for index in range(10)]
    links[0].touch()
    for link in [*links[1:-1], root / "work/moved", links[-1]]:
        link.hardlink_to(links[0])
    for link in links:
        link.unlink()
    cluster.stop()
    cluster.binary = new_binary
    cluster.start_all()
    wait_until(lambda: "/work/moved" in list_moves(cluster), 60)
    assert "/link" not in list_moves(cluster)
