"""Prints, as Markdown tables, where the time went in the records of bench.breakdown.host."""

import argparse
import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from bench.breakdown.counters import CORE_STATES, PACE_METRIC
from bench.breakdown.phases import (SWAPPED_BYTES, HostRecord, Phase, estimate_quantile,
                                    read_records)
from bench.breakdown.windows import format_curve
from bench.report import format_table
from bench.site.ratios import get_quantile

# The least bytes for each byte from mirror to 6+3: the encoder's host has a copy and a fragment.
NETWORK_BYTES, WRITTEN_BYTES, READ_BYTES = 8 / 6, 9 / 6, 1
ACTIVITY_PREFIX = 'exnode_migrator_copy_seconds_total{activity="'
DEPOT_HISTOGRAM = 'depot:exnode_depot_request_seconds_bucket{{operation="{}",priority="migration"'
META_HISTOGRAM = 'meta:exnode_meta_request_seconds_bucket{{operation="{}"'
HISTOGRAMS = {"Order": "migrator:exnode_migrator_claim_seconds_bucket",
              **{f"Depot: {name}": DEPOT_HISTOGRAM.format(name) for name in ["read", "append"]},
              **{f"Metadata: {name}": META_HISTOGRAM.format(name)
                 for name in ["take_claim", "reserve", "swap_claim"]}}
MIN_PROCESS_SHARE = 0.01
LAST_HOST_COUNT = 5


def format_columns(title: str, columns: list[tuple[str, dict[str, str]]]) -> str:
    row_names = dict.fromkeys(name for _, column in columns for name in column)
    return format_table([title, *(name for name, _ in columns)],
                        [[name, *(column.get(name) for _, column in columns)]
                         for name in row_names])


def list_host_rates(phase: Phase) -> dict[str, float]:
    return {host.name: host.record["bytes"] / host.seconds for host in phase.hosts if host.seconds}


def compute_limits(hardware: dict[str, Phase]) -> dict[str, float]:
    """Return the bytes of files a second that each resource allows."""
    rates = {name: sum(list_host_rates(phase).values()) for name, phase in hardware.items()}
    # Senders share the receivers, so only the time in which all of them send counts.
    seconds = min(hardware["network"].list_finish_times().values())
    return {"network": hardware["network"].sum_increases(seconds)["sent"] / seconds / NETWORK_BYTES,
            "disks": 1 / (WRITTEN_BYTES / rates["disk write"] + READ_BYTES / rates["disk read"]),
            "arithmetic": rates["coding"]}


def summarize_migration(phase: Phase, limits: dict[str, float]) -> dict[str, str]:
    byte_count, totals = phase.byte_count, phase.sum_increases(phase.seconds)
    job, = (host.record for host in phase.hosts if "job_states" in host.record)
    scan_times = [state["time"] - phase.start_time for state in job["job_states"]
                  if state["found_files"] == job["job_states"][-1]["found_files"]]
    bounds = [phase.seconds * index / 10 for index in range(11)]
    rates = [sum(host.get_increase(SWAPPED_BYTES, end, start) for host in phase.select_hosts())
             / (end - start) for start, end in itertools.pairwise(bounds)]
    paces = [sample[PACE_METRIC] / 1e6 for host in phase.hosts for sample in host.samples
             if sample[PACE_METRIC] and 0 < sample["time"] < phase.seconds]
    return {"Depots": str(sum(host.record["depot_count"] for host in phase.hosts)),
            "Files; GB": f"{job['files']:,}; {byte_count / 1e9:.1f}",
            "Duration, s": f"{phase.seconds:.1f}",
            "GB/s": f"{byte_count / phase.seconds / 1e9:.2f}",
            "GB/s in each tenth": " ".join(f"{rate / 1e9:.1f}" for rate in rates),
            "Migrators' median limit, MB/s": f"{statistics.median(paces):.0f}" if paces else "None",
            "Scan done within, s": f"{scan_times[0]:.1f}" if scan_times else "",
            **{f"Limit of the {name}, s": f"{byte_count / rate:.1f}"
               for name, rate in limits.items()},
            "Duration over the limit": f"{phase.seconds * min(limits.values()) / byte_count:.2f}",
            **{f"Bytes {name} for each byte": f"{totals[key] / byte_count:.2f}"
               for name, key in [("sent", "sent"), ("read", "disk_read"),
                                 ("written", "disk_written")]}}


def format_phases(phases: list[Phase]) -> str:
    rows = []
    for phase in phases:
        half, most, last = (phase.find_finish_time(share) for share in (0.5, 0.9, 1))
        rows.append([phase.name, f"{phase.byte_count / 1e9:.1f}",
                     *(f"{seconds:.1f}" for seconds in (half, most, last, last - most))])
    return format_table(["Phase", "GB", "50% of hosts, s", "90%", "Last", "Tail"], rows)


def sum_core_seconds(totals: dict[str, float]) -> float:
    return sum(totals[f"core:{state}"] for state in CORE_STATES)


def divide_core_time(phase: Phase, role: str = "storage") -> dict[str, str]:
    """Return the shares of the hosts' cores until 90% have finished, and their devices' load."""
    end_time = phase.find_finish_time(0.9)
    totals = phase.sum_increases(end_time, role)
    core_seconds, host_seconds = sum_core_seconds(totals), end_time * len(phase.select_hosts(role))
    seconds: dict[str, float] = defaultdict(float)
    for key, value in sorted(totals.items()):
        mode, _, name = key.partition(":")
        if mode in ("user", "system"):
            seconds[f"{name}, {mode}" if name.startswith("exnode") else name] += value
    seconds = {name: value for name, value in seconds.items()
               if value >= MIN_PROCESS_SHARE * core_seconds}
    seconds |= {"Stolen by the hypervisor": totals["core:steal"],
                "Idle, waiting for the disk": totals["core:iowait"], "Idle": totals["core:idle"]}
    seconds["Remainder"] = core_seconds - sum(seconds.values())
    return {**{name: f"{value / core_seconds:.0%}" for name, value in seconds.items()},
            "Disk: busy": f"{totals['disk_busy'] / host_seconds:.0%}",
            **{f"Each host: {name}, MB/s": f"{totals[key] / host_seconds / 1e6:.0f}"
               for name, key in [("sent", "sent"), ("read", "disk_read"),
                                 ("written", "disk_written")]}}


def divide_worker_time(phase: Phase) -> dict[str, str]:
    """Return the shares of the migrators' workers until 90% of the hosts have finished."""
    end_time = phase.find_finish_time(0.9)
    totals = phase.sum_increases(end_time)
    worker_seconds = end_time * sum(host.samples[0]["worker_count"] for host in phase.hosts)
    seconds = {key.removeprefix(ACTIVITY_PREFIX).removesuffix('"}'): value
               for key, value in sorted(totals.items()) if key.startswith(ACTIVITY_PREFIX)}
    seconds["without an order"] = worker_seconds - sum(seconds.values())
    seconds["on a core, in any activity"] = totals["worker_cpu"]
    return {name: f"{value / worker_seconds:.1%}" for name, value in seconds.items()}


def summarize_requests(phase: Phase) -> dict[str, str]:
    def format_quantile(buckets: list[tuple[float, float]], quantile: float) -> str:
        if buckets[-2][1] < quantile * buckets[-1][1]:
            return f"over {buckets[-2][0] * 1e3:,.0f}"
        return f"{estimate_quantile(buckets, quantile) * 1e3:,.1f}"

    return {name: "; ".join(format_quantile(buckets, quantile) for quantile in (0.5, 0.99))
            for name, prefix in HISTOGRAMS.items() if (buckets := phase.sum_buckets(prefix))}


def summarize_calls(phase: Phase, calls: list[tuple[str, float, float]]) -> dict[str, str]:
    latencies = defaultdict(list)
    end_time = phase.start_time + phase.seconds
    for class_name, scheduled_time, latency in sorted(calls, key=lambda call: (call[0], call[2])):
        if phase.start_time <= scheduled_time < end_time:
            latencies[class_name].append(latency * 1e3)
    return {name: "; ".join(f"{get_quantile(values, quantile):,.1f}" for quantile in (0.5, 0.99, 1))
            + f" ({len(values):,})" for name, values in latencies.items()}


def format_last_hosts(phase: Phase, hardware: dict[str, Phase]) -> str:
    """Compare the last hosts with the median of all, in each possible cause."""
    finish_times = phase.list_finish_times()
    rates = {name: list_host_rates(hardware[name]) for name in ["coding", "network", "disk write"]}

    def describe_host(host: HostRecord) -> dict[str, float]:
        end_time = finish_times[host.name]
        totals = {key: host.get_increase(key, end_time) for key in host.record["samples"]}
        core_seconds = sum_core_seconds(totals) or 1
        return {"Finished, s": end_time,
                "Swapped, MB": totals.get(SWAPPED_BYTES, 0) / 1e6,
                "Sent, MB": totals["sent"] / 1e6, "Received, MB": totals["received"] / 1e6,
                "Idle, %": 100 * (totals["core:idle"] + totals["core:iowait"]) / core_seconds,
                "Stolen, %": 100 * totals["core:steal"] / core_seconds,
                "Stalled appends": sum(count for key, count in host.record["metrics"].items()
                                       if key.endswith(":exnode_client_append_stalls_total")),
                **{f"Its {name}, MB/s": values[host.name] / 1e6 for name, values in rates.items()}}

    hosts = {host.name: describe_host(host) for host in phase.select_hosts()}
    names = sorted(hosts, key=finish_times.__getitem__, reverse=True)[:LAST_HOST_COUNT]
    median = {key: statistics.median(host[key] for host in hosts.values())
              for key in hosts[names[0]]}
    return format_table([f"Last hosts of {phase.name}", *median], [
        [name, *(f"{value:,.1f}" for value in row.values())]
        for name, row in [("Median", median), *((name, hosts[name]) for name in names)]])


def format_tables(phases: list[Phase], calls: list[tuple[str, float, float]]) -> Iterator[str]:
    hardware = {phase.name.removeprefix("hardware/"): phase for phase in phases
                if phase.name.startswith("hardware/")}
    if "disk read" not in hardware:
        raise SystemExit("the records lack the step `hardware`")
    migrations = [phase for phase in phases if phase.is_migration]
    transfers = [phase for phase in phases if phase.byte_count]
    limits = compute_limits(hardware)
    yield format_columns("Migration", [(phase.name, summarize_migration(phase, limits))
                                       for phase in migrations])
    yield format_phases(transfers)
    yield format_columns("Storage hosts' cores", [(phase.name, divide_core_time(phase))
                                                  for phase in [hardware["network"], *migrations]])
    yield format_columns("Metadata hosts' cores", [(phase.name, divide_core_time(phase, "meta"))
                                                   for phase in migrations
                                                   if phase.select_hosts("meta")])
    yield format_columns("Workers' time", [(phase.name, divide_worker_time(phase))
                                           for phase in migrations])
    yield format_columns("p50; p99, ms", [(phase.name, summarize_requests(phase))
                                          for phase in migrations])
    yield format_columns("Jobs' p50; p99; longest, ms (calls)", [
        (phase.name, column) for phase in phases if (column := summarize_calls(phase, calls))])
    if cycle_phases := [phase for phase in phases if phase.name.endswith("/cycles")]:
        yield format_curve(cycle_phases, calls)
    for phase in transfers:
        if phase.name.endswith(("/write", "/migrate", "/verify")):
            yield format_last_hosts(phase, hardware)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds every host's --output, at any depth")
    print(*format_tables(*read_records(parser.parse_args().directory)), sep="\n\n")


if __name__ == "__main__":
    main()
