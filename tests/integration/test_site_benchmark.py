"""The statistics and the trace analysis of bench.site, on synthetic input."""

import random

import pytest

from bench.jobs import Call
from bench.site.critical_path import CriticalPaths
from bench.site.emulation import Host, assign_tier_cores, divide_cores, format_core_mask
from bench.site.pool import read_committed_rate, read_cycles, write_calls
from bench.site.ratios import Window, compare_uninterrupted, compare_windows, group_calls
from bench.site.report import list_void_reasons

PHASES = ("before", "running", "after")
VALID_WINDOWS = {"control": 1.1, "deferred_deletion_share": 0, "depot_reads_per_read": 1}


def make_cycle(*factors, name="read"):
    """Each phase has the latencies 1 to 100 ms, times its factor."""
    return {(phase, name): [factor * latency for latency in range(1, 101)]
            for phase, factor in zip(PHASES, factors)}


def test_call_belongs_to_the_window_of_its_scheduled_time():
    windows = [Window(0, "before", 1, 2), Window(0, "running", 3, 4), Window(1, "running", 4, 5)]
    calls = [Call("read", time, time, 0) for time in (0.5, 1.5, 1, 2, 3.5, 4, 5)]
    assert group_calls(calls, windows) == [
        {("before", "read"): [1000, 1500], ("running", "read"): [3500]},
        {("running", "read"): [4000]}]


def test_worst_class_sets_the_ratio():
    result = compare_windows([make_cycle(1, 1.5, 1) | make_cycle(10, 12, 10, name="create")] * 2)
    assert (result["worst_class"], result["ratio"], result["added_ms"]) == ("read", 1.5, 49.5)
    assert (result["interval"], result["control"]) == ([1.5, 1.5], 1)
    assert result["classes"]["create"]["sample_count"] == 200


def test_stall_while_draining_counts_only_as_the_longest_call():
    result = compare_windows([make_cycle(1, 1, 1) | {("draining", "read"): [900]}] * 2)
    assert (result["ratio"], result["longest_ms"], result["idle_longest_ms"]) == (1, 900, 100)


@pytest.mark.parametrize("even_factor, odd_factor", [(1, 1.2), (1.2, 1)])
def test_unequal_pauses_void_the_run(even_factor, odd_factor):
    result = compare_windows([make_cycle(even_factor, 1, odd_factor),
                              make_cycle(odd_factor, 1, even_factor)])
    assert list_void_reasons(VALID_WINDOWS | result) == ["control=1.200 exceeds 1.1"]


@pytest.mark.parametrize("key", ["deferred_deletion_share", "depot_reads_per_read"])
def test_deferred_deletion_and_cached_reads_void_the_run(key):
    assert list_void_reasons(VALID_WINDOWS) == []
    assert key in list_void_reasons(VALID_WINDOWS | {key: 0.5})[0]


def test_one_slow_window_widens_the_interval():
    result = compare_windows([make_cycle(1, 1, 1)] * 5 + [make_cycle(1, 3, 1)])
    assert result["interval"][0] == 1 and result["interval"][1] >= result["ratio"] > 2.8


@pytest.mark.parametrize("slowdown", [1, 1.25])
def test_resolves_a_slowdown_under_drift(slowdown):
    generator = random.Random(1)
    cycles = [{(phase, "read"): sorted(generator.expovariate(1) * (1 + index / 10) * factor
                                       for _ in range(count))
               for phase, factor, count in zip(PHASES, (1, slowdown, 1), (1000, 2000, 1000))}
              for index in range(10)]
    result = compare_windows(cycles)
    assert [result["ratio"], *result["interval"]] == pytest.approx([slowdown] * 3, rel=0.1)
    assert result["control"] < 1.1


def test_streams_are_compared_by_their_mean():
    scans = {("before", "scan"): [500], ("running", "scan"): [500, 1500], ("after", "scan"): [500]}
    result = compare_windows([make_cycle(1, 1, 1) | scans] * 2)
    assert (result["ratio"], result["longest_ms"]) == (2, 100)


def test_class_without_samples_is_an_error():
    with pytest.raises(ValueError, match="class 'read' has no sample"):
        compare_windows([make_cycle(1)] * 2)


def test_uninterrupted_job_is_compared_with_the_slower_tier():
    assert compare_uninterrupted(make_cycle(1, 6, 4))["ratio"] == 1.5


def test_roles_get_disjoint_cores():
    for core_count in range(3, 65):
        groups = divide_cores(list(range(core_count)))
        assert all(groups) and sum(groups, []) == list(range(core_count))


def test_tiers_get_disjoint_cores():
    hosts = [Host(index, "ssd" if index < 8 else "capacity") for index in range(20)]
    assign_tier_cores(hosts, list(range(10)))
    assert [host.cores for host in hosts] == [[0, 1, 2, 3]] * 8 + [[4, 5, 6, 7, 8, 9]] * 12


def test_core_mask_has_words_of_32_bits():
    assert [format_core_mask(cores) for cores in ([0, 31], [1, 32, 36])] == ["80000001", "11,2"]


def test_pooled_runs_keep_their_own_windows(tmp_path):
    for latency in 1, 2:
        write_calls(tmp_path / "calls", [Call("read", 5, latency, 0)], [Window(0, "running", 4, 6)],
                    committed_bytes=0)
    assert read_cycles(tmp_path / "calls") == [{("running", "read"): [1000]},
                                               {("running", "read"): [2000]}]


def test_pooled_rate_counts_committed_bytes_from_the_resume_to_the_pause(tmp_path):
    windows = [Window(0, "before", 0, 1), Window(0, "starting", 1, 2), Window(0, "running", 2, 5),
               Window(0, "draining", 5, 9)]
    for committed_bytes in 100e6, 300e6:
        write_calls(tmp_path / "calls", [], windows, committed_bytes)
    assert read_committed_rate(tmp_path / "calls") == 50


def test_critical_path_follows_packets_and_the_disk():
    def format_switch(previous_id, next_id):
        return (f"sched:sched_switch: prev_comm=t{previous_id} prev_pid={previous_id} prev_state=S "
                f"==> next_comm=t{next_id} next_pid={next_id} next_prio=120")

    def list_packet_events(core, sender_id, receiver_id, send_time, receive_time):
        return [(core, sender_id, send_time, "net:net_dev_queue: dev=eth0 skbaddr=0x1 len=9"),
                (core, sender_id, send_time, format_switch(sender_id, 0)),
                (2, 0, receive_time, "net:netif_receive_skb: dev=eth0 skbaddr=0x1 len=9"),
                (2, 0, receive_time, f"sched:sched_waking: comm=t pid={receiver_id} prio=120"),
                (2, 0, receive_time, "irq:softirq_exit: vec=3")]

    paths = CriticalPaths(daemons={8: "depot"}, time_slices={7: []})
    for core, thread_id, time, text in [
            (0, 0, 0, format_switch(0, 7)), *list_packet_events(0, 7, 8, 1, 4),
            (1, 9, 9, format_switch(9, 8)),
            (1, 8, 10, "syscalls:sys_enter_clock_nanosleep: flags: 1"),
            (1, 8, 10, format_switch(8, 9)), (1, 9, 30, "timer:hrtimer_expire_entry: now=1"),
            (1, 9, 30, "sched:sched_waking: comm=t pid=8 prio=120"),
            (1, 9, 30, "timer:hrtimer_expire_exit: now=1"), (1, 9, 31, format_switch(9, 8)),
            *list_packet_events(1, 8, 7, 32, 36), (0, 0, 37, format_switch(0, 7)),
            (0, 7, 45, format_switch(7, 0))]:
        paths.add_event(f" {thread_id}/{thread_id} [{core:03}] {time}.0: {text}")
    assert paths.attribute_call(7, 0, 39) == {
        ("stage", "other", "t7"): 3000, ("link", "other", "t7"): 3000,
        ("run queue", "depot", "t8"): 6000, ("stage", "depot", "t8"): 2000,
        ("disk", "depot", "t8"): 20000, ("link", "depot", "t8"): 4000,
        ("wake-up", "other", "t7"): 1000}
