"""Rules and watermarks with restored times and full tiers."""

import os
import time

from support import (KIB, MIB, capture_error, check_precondition, create_directory,
                     make_depot_option, wait_until, write_files)

DAY_SECONDS = 86400
SETTINGS = 'scan_interval = "200ms"\nmin_residence = "1s"\n'


def apply_rules(cluster, text, check=True):
    path = cluster.directory / "rules.toml"
    path.write_text(SETTINGS + text)
    return cluster.run_exnode("rules", "apply", path, check=check)


def format_rule(pattern, condition):
    return (f'[[rule]]\nname = "{pattern}"\npattern = "{pattern}"\n{condition}\n'
            'policy = "capacity"\n')


def is_demoted(path):
    return os.getxattr(path, "user.exnode.policy") == b"capacity"


def append_bytes(path, size):
    with open(path, "ab") as file:
        file.write(os.urandom(size))


def test_ages_with_restored_and_future_times(cluster):
    """`unaccessed_for` follows reads and writes, and `timestamps_older_than` restored times."""
    cluster.create("--no-throttle", make_depot_option(4, 9))
    mount, now = cluster.mounts[0], time.time()
    past, future = now - 90 * DAY_SECONDS, now + 3650 * DAY_SECONDS
    times = {"copied": (past, past), "imported": (past, past), "imported_new": (now, past),
             "future_idle": (future, future), "future_read": (future, future),
             "unmodified": (now, future)}
    for name, file_times in times.items():
        (mount / name).write_bytes(b"x")
        os.utime(mount / name, file_times)
    apply_rules(cluster, format_rule("copied", 'unaccessed_for = "30 days"')
                + format_rule("imported*", 'timestamps_older_than = "30 days"')
                + format_rule("future*", 'unaccessed_for = "5s"')
                + format_rule("unmodified", 'unmodified_for = "7s"'))

    def read_and_list_demoted_names():
        (mount / "future_read").read_bytes()
        return {name for name in times if is_demoted(mount / name)}

    expected_names = {"imported", "future_idle", "unmodified"}
    wait_until(lambda: read_and_list_demoted_names() >= expected_names, 20)
    assert read_and_list_demoted_names() == expected_names
    assert (mount / "future_read").stat().st_atime == future
    result = apply_rules(cluster, format_rule("*", 'unmodified_for = "6M"'), check=False)
    assert "ambiguous" in result.stderr


def test_rule_keeps_files_writable_when_destination_fills(cluster):
    """Files that do not fit on a rule's destination tier stay writable on their current tier."""
    cluster.create("--no-throttle", "--depot-capacity=48MiB", make_depot_option(18, 9))
    mount = cluster.mounts[0]
    cluster.run_exnode("policy", "set", create_directory(mount / "old"), "capacity")
    write_files(mount / "old/f", 20, 12 * MIB)
    write_files(create_directory(mount / "active") / "f", 20, 6 * MIB)
    paths = sorted((mount / "active").iterdir())
    apply_rules(cluster, format_rule("*", 'unmodified_for = "1s"'))
    check_precondition(wait_until(lambda: any(map(is_demoted, paths)), 20), "no file was moved")
    assert not wait_until(lambda: all(map(is_demoted, paths)), 5)
    errors = [capture_error(append_bytes, path, 3 * MIB) for path in paths]
    assert not any(errors), f"{errors=}, demoted_count={sum(map(is_demoted, paths))}"


def test_watermark_empties_full_tier(cluster):
    """A watermark that is applied to a tier at ENOSPC makes it writable again."""
    cluster.create("--no-throttle", "--depot-capacity=48MiB", make_depot_option(4, 9))
    mount = cluster.mounts[0]
    error = capture_error(write_files, mount / "f", 2000, 100 * KIB)
    check_precondition(error == "ENOSPC", f"{error=}")
    apply_rules(cluster,
                '[[watermark]]\ntier = "ssd"\nhigh = "60%"\nlow = "40%"\npolicy = "capacity"\n')
    assert wait_until(lambda: cluster.get_used_mib("ssd") < 0.6 * 192, 70)
    assert capture_error(write_files, mount / "new", 4, MIB) is None
