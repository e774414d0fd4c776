"""The statistics of bench.breakdown, on synthetic records."""

import pytest

from bench.breakdown.phases import SWAPPED_BYTES, HostRecord, Phase, estimate_quantile
from bench.breakdown.report import ACTIVITY_PREFIX, divide_worker_time

START_TIME = 1000


def create_migration(finish_times):
    """Each storage host swaps, and computes on one of its four workers, until its finish time."""
    def create_record(name, role, samples, **fields):
        return HostRecord({"host": name, "role": role, "start_time": START_TIME, **fields,
                           "samples": {"time": [START_TIME + time for time in times], **samples}})

    times = range(-2, max(finish_times) + 3)
    hosts = [create_record("client", "client", {}, end_time=START_TIME + max(finish_times))]
    for index, finish_time in enumerate(finish_times):
        counts = [7 + min(max(time, 0), finish_time) for time in times]
        hosts.append(create_record(f"storage{index}", "storage", {
            SWAPPED_BYTES: counts, f'{ACTIVITY_PREFIX}compute"}}': counts,
            "worker_count": [4] * len(times)}))
    return Phase("alone/migrate", START_TIME, hosts)


def test_a_host_finishes_a_migration_with_its_last_swap():
    phase = create_migration([30, *range(1, 10)])

    assert [phase.find_finish_time(share) for share in (0.5, 0.9, 1)] == [5, 9, 30]
    assert list(phase.list_finish_times())[-1] == "storage0"


def test_shares_of_workers_exclude_the_tail():
    shares = divide_worker_time(create_migration([10] * 9 + [40]))

    assert (shares["compute"], shares["without an order"]) == ("25.0%", "75.0%")


def test_quantile_is_interpolated_within_its_bucket():
    buckets = [(1, 0), (2, 50), (4, 50), (8, 100), (float("inf"), 100)]

    assert estimate_quantile(buckets, 0.5) == 2
    assert estimate_quantile(buckets, 0.75) == pytest.approx(32 ** 0.5)
