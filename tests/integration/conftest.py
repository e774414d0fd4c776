"""Fixtures that run real clusters. A crash or sanitizer report in any log fails the test."""

import os
import re
import shutil
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.faults import FaultyCluster

CRASH_PATTERN = re.compile(r".*(CHECK\(.*\) failed|Sanitizer|runtime error:|terminate called|"
                           r"\*\*\* SIG\w+ received).*")


@contextmanager
def run_cluster(*options, cluster_type=Cluster, parent=None):
    """Run a cluster under `parent` or TMPDIR; EXNODE_KEEP_CLUSTERS=1 keeps its directory."""
    directory = Path(tempfile.mkdtemp(prefix="exnode-test-", dir=parent))
    directory.chmod(0o755)
    try:
        with cluster_type(directory, *options) as running_cluster:
            yield running_cluster
    finally:
        crashes = []
        for path in sorted(directory.glob("logs/*")):
            text = path.read_text(errors="replace")
            crashes += [f"{path.name}: {text[match.start():][:3000]}"
                        for match in [CRASH_PATTERN.search(text)] if match]
            warnings = [line for line in text.splitlines() if "level=info" not in line]
            print(*warnings[-5:], sep="\n", end="\n" if warnings else "")
        if not os.environ.get("EXNODE_KEEP_CLUSTERS"):
            shutil.rmtree(directory)
    assert not crashes, "\n".join(crashes)


@pytest.fixture
def start_cluster(request):
    """Return a function that starts a private cluster with the given `cluster up` options."""
    parent = "/dev/shm" if request.node.get_closest_marker("in_memory") else None
    with ExitStack() as stack:
        yield lambda *options: stack.enter_context(run_cluster(*options, parent=parent))


@pytest.fixture
def cluster(start_cluster):
    """A private cluster for a test that injects faults: two mounts, a 5 s lease period."""
    return start_cluster("--mounts", 2, "--lease-period", "5s", "--no-throttle")


@pytest.fixture
def start_faulty_cluster():
    """Like start_cluster, for the faults of harness/faults.py."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces and tmpfs mounts need root")
    with ExitStack() as stack:
        yield lambda *options: stack.enter_context(
            run_cluster(*options, cluster_type=FaultyCluster))


@pytest.fixture(scope="module")
def shared_cluster():
    """A cluster with two mounts that the tests of a module share and must not damage."""
    with run_cluster("--mounts", 2, "--lease-period", "5s", "--no-throttle") as running_cluster:
        yield running_cluster


@pytest.fixture
def directories(shared_cluster):
    """One new directory of the shared cluster, as seen through each of its two mounts."""
    directory = Path(tempfile.mkdtemp(dir=shared_cluster.mounts[0]))
    directory.chmod(0o755)
    return [mount / directory.name for mount in shared_cluster.mounts]
