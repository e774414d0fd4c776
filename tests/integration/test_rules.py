"""The policy engine, through `exnode rules` on running clusters."""

import os
import threading
import time
from contextlib import contextmanager

import pytest
from support import CODINGS, MIB, generate_bytes, get_identity

from harness.cluster import get_exnode, migrate_paths, run_exnode, run_exnode_json, wait_until

TIERS = {"mirror": "ssd", "capacity": "capacity", "archive": "archive"}
TIERING_RULES = """
[[rule]]
name = "hot"
accessed_within = "2s"
policy = "mirror"

[[rule]]
name = "cold"
unaccessed_for = "4s"
policy = "capacity"
"""


def run_rules(cluster, *arguments):
    return run_exnode_json("rules", *arguments, "--mount", cluster.mounts[0])


def apply_rules(cluster, text, *options):
    path = cluster.directory / "rules.toml"
    path.write_bytes(text.encode())
    return run_rules(cluster, "apply", path, *options)


def is_stored_as(path, policy):
    exnode = get_exnode(path)
    layouts = {((segment["data_count"], segment["parity_count"]), fragment["tier"])
               for segment in exnode["segments"] for fragment in segment["fragments"]}
    return exnode["policy"] == policy and layouts == {(CODINGS[policy], TIERS[policy])}


def wait_for_policy(paths, policy):
    wait_until(lambda: all(is_stored_as(path, policy) for path in paths), 90,
               f"{len(paths)} files are stored as {policy}", 0.2)


def wait_for_passes(cluster):
    """Wait until every shard has evaluated the current rules, and no migration is pending."""
    def is_settled():
        status = run_rules(cluster, "status")
        return status["evaluated_shards"] == status["shards"] and not status["backlog"]["files"]
    wait_until(is_settled, 90, "the rules are evaluated", 0.2)


def create_file(path, size=1000, age=0, owner=0, group=0):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(generate_bytes(size, path.name))
    os.chown(path, owner, group)
    os.utime(path, (time.time() - age,) * 2)
    return path


@contextmanager
def repeat_in_background(function):
    stop = threading.Event()
    errors = []

    def run():
        try:
            while not stop.wait(0.02):
                function()
        except Exception as error:
            errors.append(error)
    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()
    assert not errors


@pytest.fixture
def rules_cluster(shared_cluster):
    yield shared_cluster
    run_rules(shared_cluster, "clear")


@pytest.mark.sanitizer
def test_data_cools_stays_pinned_and_reheats_under_live_io(cluster):
    writer, reader = cluster.mounts
    apply_rules(cluster, TIERING_RULES)
    (writer / "pinned").mkdir()
    run_exnode("policy", "set", writer / "pinned", "archive")
    pinned = create_file(writer / "pinned/data", 4 * MIB)
    fresh = [create_file(writer / f"run{index}/data{index}", 3 * MIB) for index in range(4)]
    # This read uses up the one update that relatime would allow today.
    assert (reader / "run0/data0").read_bytes() == generate_bytes(3 * MIB, "data0")
    identity = get_identity(fresh[1])
    records = []

    def append_and_verify():
        records.append(generate_bytes(5000, len(records)))
        with open(writer / "log", "ab") as file:
            file.write(records[-1])
        assert (reader / "log").read_bytes() == b"".join(records)
        assert (reader / "pinned/data").read_bytes() == generate_bytes(4 * MIB, "data")

    def read_reheated_file():
        assert (reader / "run0/data0").read_bytes() == generate_bytes(3 * MIB, "data0")

    with repeat_in_background(append_and_verify):
        wait_for_policy(fresh, "capacity")
        with repeat_in_background(read_reheated_file):
            wait_for_policy(fresh[:1], "mirror")
        wait_for_policy([pinned], "archive")
    assert all(is_stored_as(path, "capacity") for path in fresh[1:])
    assert get_identity(fresh[1]) == identity
    wait_for_policy(fresh[:1] + [writer / "log"], "capacity")
    assert is_stored_as(pinned, "archive")

    run_exnode("policy", "unset", writer / "pinned", "--recursive")
    wait_for_policy([pinned], "capacity")
    assert pinned.read_bytes() == generate_bytes(4 * MIB, "data")
    assert fresh[3].read_bytes() == generate_bytes(3 * MIB, "data3")


def test_each_condition_selects_its_files_and_a_dry_run_changes_nothing(rules_cluster):
    root = rules_cluster.mounts[0] / "conditions"
    expected = {
        "directory": [create_file(root / f"p{index}/raw/a/b/c/file") for index in range(4)],
        "pattern": [create_file(root / "x.h5"), create_file(root / "other/renamed")],
        "owner": [create_file(root / "owned", owner=5001)],
        "group": [create_file(root / "shared", group=5002)],
        "size": [create_file(root / "large", 2 * MIB)],
        "age": [create_file(root / "old", age=40 * 86400)],
    }
    expected["pattern"][1] = expected["pattern"][1].rename(root / "p0/y.nc")
    create_file(root / "moved/in/file").parent.rename(root / "p1/raw/in")
    expected["directory"].append(root / "p1/raw/in/file")
    unmatched = [create_file(root / name) for name in ("p0/rawer/file", "keep/z.h5", "pinned.h5")]
    unmatched += [create_file(root / "larger", 4 * MIB), create_file(root / "young", age=86400)]
    migrate_paths("mirror", root / "pinned.h5")
    conditions = {
        "directory": 'directory = "/conditions/p*/raw/"', "pattern": 'pattern = ["*.h5", "*.nc"]',
        "owner": "owner = 5001", "group": 'group = ["5002"]',
        "size": 'min_size = "1 MiB"\nmax_size = "3MB"', "age": 'unmodified_for = "30 days"'}
    text = '[[rule]]\nname = "keep"\ndirectory = "/conditions/keep"\nexclude = true\n' + "".join(
        f'[[rule]]\nname = "{name}"\n{condition}\npolicy = "capacity"\n'
        for name, condition in conditions.items())
    counts = [{"files": 0, "bytes": 0}] + [
        {"files": len(paths), "bytes": sum(path.stat().st_size for path in paths)}
        for paths in expected.values()]

    for variant in (text, "\ufeff" + text.replace("\n", "\r\n").replace("30 days", "720H")):
        preview = apply_rules(rules_cluster, variant, "--dry-run")
        assert [rule["would_move"] for rule in preview["rules"]] == counts
    listing = run_exnode("rules", "apply", rules_cluster.directory / "rules.toml", "--dry-run",
                         "--list", cwd=root).stdout
    assert "directory\t1000\t/conditions/p1/raw/in/file\n" in listing
    assert run_rules(rules_cluster, "show")["text"] == ""
    assert get_exnode(root / "x.h5")["policy"] == "mirror"

    apply_rules(rules_cluster, text)
    assert run_rules(rules_cluster, "show")["text"] == text
    wait_for_passes(rules_cluster)
    wait_for_policy(sum(expected.values(), []), "capacity")
    assert [rule["moved"] for rule in run_rules(rules_cluster, "status")["rules"]] == counts
    assert all(is_stored_as(path, "mirror") for path in unmatched)


@pytest.mark.parametrize("line, cause", [
    ('policy = "tape"', "no policy is named 'tape'"),
    ('unacessed_for = "3d"', "unknown key 'unacessed_for'"),
    ("unaccessed_for = 30", "key 'unaccessed_for'"),
    ('min_size = "12 parsecs"', "key 'min_size'"),
    ('directory = "relative"', "expected a path from the file system's root"),
    ('pattern = "a/*.h5"', "a name has no '/'"),
    ('owner = "no-such-user"', "neither a user name nor a numeric ID"),
    ("owner = []", "non-empty"),
    ('name = "again"', "cannot redefine"),
])
def test_a_bad_file_is_rejected_whole_with_line_and_cause(rules_cluster, line, cause):
    good = '[[rule]]\nname = "none"\npattern = "none"\npolicy = "archive"\n'
    apply_rules(rules_cluster, good)
    path = rules_cluster.directory / "bad.toml"
    policy = "" if line.startswith("policy") else 'policy = "capacity"\n'
    path.write_text(f'{good}[[rule]]\nname = "bad"\n{line}\n{policy}')
    result = run_exnode("rules", "apply", path, cwd=rules_cluster.mounts[0], check=False)
    assert result.returncode == 2
    assert "bad.toml:7: " in result.stderr and cause in result.stderr
    assert run_rules(rules_cluster, "show")["text"] == good


def test_rules_continue_after_every_metadata_node_restarts(cluster):
    apply_rules(cluster, 'scan_interval = "200ms"\n[[rule]]\nname = "old"\n'
                         'unmodified_for = "1d"\npolicy = "capacity"\n')
    for index, node in enumerate(cluster.list_processes(role="meta")):
        cluster.kill_processes([node])
        paths = [create_file(cluster.mounts[0] / f"d{index}-{count}/file", age=2 * 86400)
                 for count in range(4)]
        wait_for_policy(paths, "capacity")
        cluster.start_processes([node])
    moved = run_rules(cluster, "status")["rules"][0]["moved"]
    assert moved["files"] == 4 * (index + 1)


def get_ssd_tier(cluster):
    tiers = run_exnode_json("status", cwd=cluster.mounts[0])["tiers"]
    return next(tier for tier in tiers if tier["name"] == "ssd")


def format_watermark(cluster, high_bytes, low_bytes):
    wait_until(lambda: get_ssd_tier(cluster)["used_bytes"] > high_bytes, 60, "the tier is full")
    percent_bytes = get_ssd_tier(cluster)["capacity_bytes"] / 100
    return (f'[[watermark]]\ntier = "ssd"\nhigh = "{high_bytes / percent_bytes}%"\n'
            f'low = "{low_bytes / percent_bytes} %"\npolicy = "capacity"\n')


def test_a_watermark_evicts_the_coldest_files_which_then_stay_away(start_cluster):
    cluster = start_cluster("--lease-period", "5s", "--no-throttle", "--depot-capacity", "256MiB")
    root = cluster.mounts[0]
    run_exnode("policy", "set", root, "capacity")
    pinned = create_file(root / "pinned", 2 * MIB)
    # Neither the restored times nor the order of creation are the order of the accesses.
    paths = [create_file(root / f"d{index}/file", 2 * MIB, age=3600 * 1.5 ** index)
             for index in range(12)]
    for path in paths + [pinned]:
        migrate_paths("mirror", path)  # Gives each file a segment of its own.
    for path in paths:
        run_exnode("policy", "unset", path)
    cold_paths, hot_paths = paths[3:10], paths[:3] + paths[10:]
    for path in hot_paths:
        os.utime(path)
        os.utime(path, (0, 0))
    file_bytes = 3 * 2 * MIB
    text = ('scan_interval = "200ms"\nmin_residence = 0\n'
            '[[rule]]\nname = "all"\npolicy = "mirror"\n' +
            format_watermark(cluster, 12.5 * file_bytes, 6.5 * file_bytes))
    assert apply_rules(cluster, text, "--dry-run")["watermarks"][0]["would_move"]["files"] == 7
    apply_rules(cluster, text)
    wait_for_policy(cold_paths, "capacity")
    wait_until(lambda: get_ssd_tier(cluster)["used_bytes"] < 6.5 * file_bytes, 60,
               "the space is freed")

    assert cold_paths[0].read_bytes() == generate_bytes(2 * MIB, "file")
    wait_for_policy(cold_paths[:1], "mirror")
    assert all(is_stored_as(path, "capacity") for path in cold_paths[1:])
    assert all(is_stored_as(path, "mirror") for path in hot_paths + [pinned])
    status = run_rules(cluster, "status")
    assert status["rules"][0]["moved"]["files"] == 1
    assert status["watermarks"][0]["moved"]["files"] == 7


def test_a_watermark_frees_space_although_files_share_segments(start_cluster):
    cluster = start_cluster("--lease-period", "5s", "--no-throttle", "--depot-capacity", "256MiB")
    paths = [create_file(cluster.mounts[0] / str(index), MIB // 4) for index in range(40)]
    for index in sorted(range(40), key=lambda index: index * 7 % 40, reverse=True):
        os.utime(paths[index])
        time.sleep(0.05)
    time.sleep(4)  # Keeps paths[0] in an age bucket of its own, which is 4.4% of its age wide.
    os.utime(paths[0])
    high_bytes = 3 * 9 * MIB
    apply_rules(cluster, 'scan_interval = "200ms"\n' +
                format_watermark(cluster, high_bytes, 3 * 6.5 * MIB))
    wait_until(lambda: get_ssd_tier(cluster)["used_bytes"] < high_bytes, 120,
               "the tier is below its high watermark", 0.5)
    assert get_exnode(paths[0])["policy"] == "mirror"


def test_a_policy_that_cannot_be_placed_is_deferred_and_writes_continue(cluster):
    path = create_file(cluster.mounts[0] / "file")
    depots = cluster.list_processes(tier="archive")[:4]
    cluster.kill_processes(depots)
    wait_until(lambda: not run_exnode_json("policy", "explain", "archive",
                                           cwd=path.parent)["placeable"], 30, "depots are down")
    apply_rules(cluster, 'scan_interval = "200ms"\n[[rule]]\nname = "all"\npolicy = "archive"\n')
    wait_until(lambda: run_rules(cluster, "status")["rules"][0]["deferred"]["files"] == 1, 30,
               "the move is deferred")
    assert "archive" in run_rules(cluster, "status")["delays"][0]
    path.write_bytes(b"still writable")
    cluster.start_processes(depots)
    wait_for_policy([path], "archive")
