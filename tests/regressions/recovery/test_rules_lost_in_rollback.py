"""J18: a rollback of shard 0 to a state before `exnode rules apply`."""

import pytest

from small_cluster import copy_data_directories, create_small_cluster, restore_data_directories
from support import check_precondition, wait_until


def get_saved_path(cluster):
    return next((cluster.directory / "config").glob("*/rules.1"), None)


def has_saved_rule(cluster, name):
    path = get_saved_path(cluster)
    return path is not None and name.encode() in path.read_bytes()


def apply_rule(cluster, name):
    """Applies a rule with a new policy, and waits until the node has saved it."""
    cluster.run_exnode("policy", "create", name, "--copies", 2, "--tier", "ssd")
    path = cluster.directory / "rules.toml"
    path.write_text(f'[[rule]]\nname = "{name}"\npattern = "*.dat"\npolicy = "{name}"\n')
    cluster.run_exnode("rules", "apply", path)
    assert wait_until(lambda: has_saved_rule(cluster, name), 30), f"name={name} was not saved"


def roll_back_rule(cluster, has_earlier_rule):
    """Leaves a stopped cluster whose data_dir lacks the rule "lost-rule"."""
    create_small_cluster(cluster, "--meta-nodes=1", mount_count=1)
    if has_earlier_rule:
        apply_rule(cluster, "earlier-rule")
    cluster.stop()
    copy_data_directories(cluster, "meta0")
    cluster.start_all()
    apply_rule(cluster, "lost-rule")
    cluster.stop()
    restore_data_directories(cluster, "meta0")


@pytest.mark.parametrize("has_earlier_rule", [False, True])
def test_lost_rules_return(cluster, has_earlier_rule):
    roll_back_rule(cluster, has_earlier_rule)
    cluster.start_all()
    assert wait_until(lambda: "lost-rule" in cluster.run_exnode("rules", "show").stdout, 30)


def test_lost_rules_wait_for_their_policy(cluster):
    """VD1: the node offers its rules while shard 0 still lacks their policy."""
    roll_back_rule(cluster, has_earlier_rule=True)
    get_saved_path(cluster).with_name("map_settings.1").unlink()
    cluster.start_all()
    assert wait_until(lambda: "lacks a policy" in cluster.read_logs("meta0*"), 30)
    cluster.run_exnode("policy", "create", "lost-rule", "--copies", 2, "--tier", "ssd")
    assert wait_until(lambda: "lost-rule" in cluster.run_exnode("rules", "show").stdout, 30)


def test_cleared_rules_do_not_return(cluster):
    create_small_cluster(cluster, "--meta-nodes=1", mount_count=1)
    apply_rule(cluster, "cleared-rule")
    cluster.stop()
    copy_data_directories(cluster, "meta0")
    cluster.start_all()
    cluster.run_exnode("rules", "clear")
    assert wait_until(lambda: not has_saved_rule(cluster, "cleared-rule"), 30)
    cluster.stop()
    restore_data_directories(cluster, "meta0")
    cluster.start_all()
    assert wait_until(lambda: "No rules" in cluster.run_exnode("rules", "show").stdout, 30)


def test_lost_rules_do_not_replace_later_ones(cluster):
    """The node with the lost rules returns only after others have been applied."""
    roll_back_rule(cluster, has_earlier_rule=True)
    saved_path = get_saved_path(cluster)
    lost_content = saved_path.read_bytes()
    saved_path.unlink()
    cluster.start_all()
    apply_rule(cluster, "later-rule")
    cluster.stop()
    saved_path.write_bytes(lost_content)
    cluster.start_all()
    check_precondition(wait_until(lambda: saved_path.read_bytes() != lost_content, 30),
                       "the node did not offer its rules")
    assert "later-rule" in cluster.run_exnode("rules", "show").stdout
