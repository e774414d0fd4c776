"""NT14: a directory that was removed and created again, and has since lost its new files."""

import pytest

from support import format_result, make_depot_option, run_command


@pytest.mark.parametrize("cleanup", [pytest.param("rm -r results; mkdir results", id="recreated"),
                                     pytest.param("rm results/*", id="control")])
def test_restore_puts_no_older_version_in_place(cluster, cleanup):
    """The restore after `rm results/*` brings back that version, or refuses as ambiguous."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", make_depot_option(3))
    cluster.run_exnode("trash", "enable", ".")
    root = cluster.mounts[0]
    run_command("sh", "-ec", f"mkdir results; echo old > results/table; {cleanup}; "
                "echo new > results/table; rm results/*", cwd=root)
    result = cluster.run_exnode("trash", "restore", "results", check=False)
    contents = [path.read_text() for path in root.glob("results/*")]
    assert contents in ([], ["new\n"]), f"{contents=}, {format_result(result)}"
