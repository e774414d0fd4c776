"""Reads through the page cache and the `unaccessed_for` condition."""

import mmap
import os
import time

from support import MIB, check_precondition, make_depot_option, wait_until

RULES = '[[rule]]\nname = "cold"\nunaccessed_for = "8s"\npolicy = "two"\n'


def get_policy(path):
    return os.getxattr(path, "user.exnode.policy").decode()


def read_with_pread(descriptor):
    os.pread(descriptor, MIB, 0)


def read_with_sendfile(descriptor):
    with open(os.memfd_create("sink"), "wb") as sink:
        assert os.sendfile(sink.fileno(), descriptor, 0, MIB) == MIB


def read_with_mapping(descriptor):
    with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
        mapping.read()


def test_file_that_is_read_is_not_demoted(cluster):
    """read_with_pread is the control."""
    cluster.create("--no-throttle", "--migrators", 1, make_depot_option(ssd=3))
    mount, rules_path = cluster.mounts[0], cluster.directory / "rules.toml"
    cluster.run_exnode("policy", "create", "two", "--copies", 2, "--tier", "ssd")
    rules_path.write_text(RULES)
    cluster.run_exnode("rules", "apply", rules_path)
    readers = {mount / function.__name__: function
               for function in (read_with_pread, read_with_sendfile, read_with_mapping)}
    for path in (*readers, mount / "idle"):
        path.write_bytes(os.urandom(MIB))
    descriptors = {path: os.open(path, os.O_RDONLY) for path in readers}
    for _ in range(45):
        for path, function in readers.items():
            function(descriptors[path])
            previous, descriptors[path] = descriptors[path], os.open(path, os.O_RDONLY)
            os.close(previous)
        time.sleep(0.4)
    check_precondition(get_policy(mount / "idle") == "two", "the rule did not move the idle file")
    demoted_names = [path.name for path in readers if get_policy(path) != "mirror"]
    assert not demoted_names
    for descriptor in descriptors.values():
        os.close(descriptor)
    assert wait_until(lambda: all(get_policy(path) == "two" for path in readers), 60)


def test_noatime_reader_does_not_keep_open_file_hot(cluster):
    cluster.create("--no-throttle", "--migrators", 1, make_depot_option(ssd=3))
    path, rules_path = cluster.mounts[0] / "log", cluster.directory / "rules.toml"
    cluster.run_exnode("policy", "create", "two", "--copies", 2, "--tier", "ssd")
    rules_path.write_text(RULES)
    cluster.run_exnode("rules", "apply", rules_path)
    path.write_bytes(os.urandom(MIB))
    with open(path, "r+b"):
        read_with_sendfile(os.open(path, os.O_RDONLY | os.O_NOATIME))
        assert wait_until(lambda: get_policy(path) == "two", 60)
