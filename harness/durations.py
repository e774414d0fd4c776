"""A pytest plugin that orders and selects tests by their recorded durations."""

import collections
import json
from pathlib import Path

import pytest

TESTS_DIRECTORY = Path(__file__).resolve().parents[1] / "tests"
DURATIONS_PATH = TESTS_DIRECTORY / "durations.json"
MAX_SHORT_SECONDS = 10
UNRECORDED_SECONDS = 5.0


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--time-budget", type=float, metavar="SECONDS",
                     help="run only short tests, whose recorded durations sum to at most SECONDS")
    parser.addoption("--record-durations", action="store_true",
                     help=f"store the duration of each test in tests/{DURATIONS_PATH.name}")


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("record_durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder(config.rootpath))


def load_durations() -> dict[str, dict[str, float]]:
    """Return the seconds of each test, by file and test name."""
    return collections.defaultdict(dict, json.loads(DURATIONS_PATH.read_text()))


def parse_node_id(root_directory: Path, node_id: str) -> tuple[str, str]:
    """Return the file of a test, relative to TESTS_DIRECTORY, and its name."""
    path, _, name = node_id.partition("::")
    return str((root_directory / path).resolve().relative_to(TESTS_DIRECTORY)), name


def select_tests(tests: list[tuple[str, float]], budget_seconds: float) -> set[int]:
    """Return the indexes of short `tests`, which are (file, seconds), that fit `budget_seconds`.

    The Nth shortest test of a file ranks at N times its duration, so many files are covered.
    """
    test_counts: collections.Counter[str] = collections.Counter()
    ranked_tests = []
    for index, (file, seconds) in sorted(enumerate(tests), key=lambda test: test[1][1]):
        test_counts[file] += 1
        ranked_tests.append((test_counts[file] * seconds, index))
    selected_indexes = set()
    for _, index in sorted(ranked_tests):
        if (seconds := tests[index][1]) <= min(MAX_SHORT_SECONDS, budget_seconds):
            budget_seconds -= seconds
            selected_indexes.add(index)
    return selected_indexes


@pytest.hookimpl(trylast=True)  # type: ignore[misc]  # After -k and -m have deselected.
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    durations = load_durations()
    keys = [parse_node_id(config.rootpath, item.nodeid) for item in items]
    tests = [(file, durations[file].get(name, UNRECORDED_SECONDS)) for file, name in keys]
    indexes = set(range(len(items)))
    if (budget_seconds := config.getoption("time_budget")) is not None:
        indexes = select_tests(tests, budget_seconds)
        config.hook.pytest_deselected(
            items=[item for index, item in enumerate(items) if index not in indexes])
    # Long tests start first. Short ones keep their order, since a file's tests can share a cluster.
    order = sorted(indexes, key=lambda index: (-max(tests[index][1], MAX_SHORT_SECONDS), index))
    items[:] = [items[index] for index in order]


class DurationRecorder:
    def __init__(self, root_directory: Path) -> None:
        self.root_directory = root_directory
        self.seconds: dict[str, float] = collections.defaultdict(float)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self) -> None:
        durations = load_durations()
        for node_id, seconds in self.seconds.items():
            file, name = parse_node_id(self.root_directory, node_id)
            durations[file][name] = max(round(seconds, 1), 0.1)
        durations = {file: tests for file, tests in durations.items()
                     if (TESTS_DIRECTORY / file).exists()}
        DURATIONS_PATH.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")
