"""Clients whose calls keep being interrupted by a handled signal, which must fail none."""

import signal
from multiprocessing.synchronize import Event

from harness.history.client import Client
from harness.history.name_workloads import NameClient
from harness.history.workloads import FileClient

SIGNAL_INTERVAL_SECONDS = 0.005


class SignalledClient(Client):
    """Python repeats a call after EINTR, so one that had taken effect shows as a duplicate."""

    def run_until_stopped(self, stop: Event) -> None:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, SIGNAL_INTERVAL_SECONDS, SIGNAL_INTERVAL_SECONDS)
        super().run_until_stopped(stop)
        signal.setitimer(signal.ITIMER_REAL, 0)


class SignalledFileClient(SignalledClient, FileClient):
    pass


class SignalledNameClient(SignalledClient, NameClient):
    pass
