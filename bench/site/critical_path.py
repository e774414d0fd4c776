"""Finds what a call waited for, by following the kernel's wake-ups and packets back from its end.

A request that finds its server's thread already running causes no wake-up. The path then follows
that thread's earlier work, which is right for the wait, but can be wrong before the request came.
"""

import bisect
import re
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

# The tracepoints to record, with their filters.
TRACEPOINTS = {
    "sched:sched_switch": "", "sched:sched_waking": "",
    "net:net_dev_queue": 'name == "eth0"', "net:netif_receive_skb": 'name == "eth0"',
    "irq:softirq_exit": "vec == 3",  # NET_RX
    "timer:hrtimer_expire_entry": "", "timer:hrtimer_expire_exit": "",
    "syscalls:sys_enter_clock_nanosleep": "which_clock == 1 && flags == 1"}  # harness/disk_shim
SCRIPT_FIELDS = "pid,tid,cpu,time,event,trace"
EVENT_PATTERN = re.compile(r" *(-?\d+)/(-?\d+) +\[(\d+)\] +([\d.]+): +\w+:(\w+): (.*)")
SWITCH_PATTERN = re.compile(r"prev_comm=(.*) prev_pid=(\d+) .* next_pid=(\d+) ")
# A `wake-up` is the wait of a runnable thread for an idle core. A `stage` is a thread that runs.
KINDS = ("link", "disk", "run queue", "wake-up", "stage", "timer", "unknown")


@dataclass(eq=False)
class Thread:
    daemon: str = ""  # Empty for the jobs and for unrelated processes.
    name: str = ""
    last_segment: "Segment | None" = None
    is_waiting_for_disk: bool = False


class Segment(NamedTuple):
    """Starts where `previous` ends."""
    end_time: float
    kind: str
    thread: Thread
    previous: "Segment | None"


@dataclass
class Core:
    thread: Thread | None = None  # None while the core is idle.
    packet: Segment | None = None  # The one that it is delivering.
    is_in_timer: bool = False


@dataclass
class CriticalPaths:
    daemons: dict[int, str]  # Names by process ID.
    # The ends of the time slices of the jobs' threads, by their IDs in the PID namespace.
    time_slices: dict[int, list[Segment]]
    # By their IDs outside that namespace, which the tracepoints' own fields use.
    threads: dict[int, Thread] = field(default_factory=lambda: defaultdict(Thread))
    cores: dict[str, Core] = field(default_factory=lambda: defaultdict(Core))
    packets: dict[str, Segment | None] = field(default_factory=dict)

    def add_event(self, line: str) -> None:
        """Process the next line of `perf script --fields SCRIPT_FIELDS`."""
        match = EVENT_PATTERN.match(line)
        if not match:
            raise ValueError(f"the trace lost events, or has an unknown line: {line!r}")
        pid, thread_id, core_id, time_text, event, details = match.groups()
        core, time = self.cores[core_id], float(time_text)
        if event == "sched_switch":
            self.switch_threads(core, time, int(pid), int(thread_id), details)
        elif event == "sched_waking":
            thread = self.threads[int(details.rpartition(" pid=")[2].split()[0])]
            kind = "disk" if thread.is_waiting_for_disk else "timer"
            thread.last_segment = (self.find_cause(core, time)
                                   or Segment(time, kind, thread, thread.last_segment))
            thread.is_waiting_for_disk = False
        elif event == "net_dev_queue":
            self.packets[details.split()[1]] = self.find_cause(core, time)
        elif event == "netif_receive_skb":
            cause = self.packets.pop(details.split()[1], None)
            core.packet = Segment(time, "link", cause.thread if cause else Thread(), cause)
        elif event == "softirq_exit":
            core.packet = None
        elif event.startswith("hrtimer_expire"):
            core.is_in_timer = event.endswith("entry")
        elif event == "sys_enter_clock_nanosleep" and core.thread:
            core.thread.is_waiting_for_disk = int(pid) in self.daemons

    @staticmethod
    def find_cause(core: Core, time: float) -> Segment | None:
        """Return the path that leads to what `core` does now, or None for a timer."""
        if core.is_in_timer:
            return None
        if core.packet or not core.thread:
            return core.packet
        return Segment(time, "stage", core.thread, core.thread.last_segment)

    def switch_threads(self, core: Core, time: float, pid: int, thread_id: int,
                       details: str) -> None:
        match = SWITCH_PATTERN.match(details)
        assert match, details
        previous_id, next_id = int(match[2]), int(match[3])
        if previous_id:
            thread = self.threads[previous_id]
            thread.daemon, thread.name = self.daemons.get(pid, thread.daemon), match[1]
            thread.last_segment = Segment(time, "stage", thread, thread.last_segment)
            if thread_id in self.time_slices:
                self.time_slices[thread_id].append(thread.last_segment)
        core.thread = self.threads[next_id] if next_id else None
        if core.thread:
            core.thread.last_segment = Segment(time, "run queue" if previous_id else "wake-up",
                                               core.thread, core.thread.last_segment)

    def attribute_call(self, thread_id: int, start_time: float,
                       end_time: float) -> dict[tuple[str, str, str], float]:
        """Return milliseconds by kind, daemon and thread name; they add up to the latency."""
        time_slices = self.time_slices[thread_id]
        index = bisect.bisect_left(time_slices, end_time, key=lambda segment: segment.end_time)
        segment = time_slices[index] if index < len(time_slices) else None
        durations: dict[tuple[str, str, str], float] = defaultdict(float)
        while segment and segment.previous and end_time > start_time:
            boundary = max(segment.previous.end_time, start_time)
            if boundary < end_time:
                key = segment.kind, segment.thread.daemon or "other", segment.thread.name
                durations[key] += (end_time - boundary) * 1e3
                end_time = boundary
            segment = segment.previous
        if end_time > start_time:
            durations["unknown", "", ""] = (end_time - start_time) * 1e3
        return durations
