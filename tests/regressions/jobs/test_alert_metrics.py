"""The metrics on which the rules of packaging/alerts.yml depend."""

import re
from pathlib import Path

from harness.cluster import fetch_metrics, sum_samples
from support import make_depot_option, wait_until

ALERTS_PATH = Path(__file__).resolve().parents[3] / "packaging/alerts.yml"


def test_metrics_are_exported_before_first_event(cluster):
    """increase() is 0 for a series whose first sample already includes the event."""
    cluster.create("--no-throttle", "--archiver", make_depot_option(ssd=3))
    expected_names = set(re.findall(r"exnode_\w+", ALERTS_PATH.read_text()))

    def list_absent_names():
        metrics = "".join(fetch_metrics(process["metrics_address"])
                          for process in cluster.get_processes().values())
        return expected_names - set(re.findall(r"(?m)^\w+", metrics))

    assert wait_until(lambda: not list_absent_names(), 20), list_absent_names()


def test_depot_reports_metadata_outage_at_its_start(cluster):
    """ExnodeShardUnreachable has a series after a power loss that leaves no metadata majority."""
    cluster.create(make_depot_option(ssd=3))
    address = cluster.get_processes()["ssd-0"]["metrics_address"]

    def wait_for_value(expected_value):
        return wait_until(lambda: sum_samples(
            fetch_metrics(address), "exnode_depot_unregistered") == expected_value, 20)

    cluster.kill_by_name("meta1", "meta2", "ssd-0")
    cluster.start_process("ssd-0")
    assert wait_for_value(1)
    cluster.start_all()
    assert wait_for_value(0)
