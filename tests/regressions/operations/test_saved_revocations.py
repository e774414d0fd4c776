"""The file `revoked_serials` beside a metadata node that has an older cluster map."""

import shutil
import time

import pytest

from credentials import SMALL_CLUSTER, get_credentials_directory, get_serial, read_revoked_serials
from support import check_precondition, wait_until


@pytest.mark.parametrize("name", ["meta2", "ssd-1", "migrator0"])
@pytest.mark.parametrize("misses_revocation", [pytest.param(True, id="stopped_node"),
                                               pytest.param(False, id="control")])
def test_restart_keeps_revoked_serial(cluster, misses_revocation, name):
    """A process that starts with a serial in `revoked_serials` keeps it until an `--undo`."""
    cluster.create(*SMALL_CLUSTER)
    serial = get_serial(cluster, "meta0")
    time.sleep(2)
    if misses_revocation:
        cluster.stop_processes("meta2")
    # The revoked certificate is no longer in use, so the other two nodes keep their majority.
    cluster.run_exnode("certificate", "issue", cluster.directory / "authority",
                       get_credentials_directory(cluster, "meta0"), "--name", "meta0", "--role",
                       "meta")
    cluster.run_exnode("certificate", "revoke", serial)
    check_precondition(
        wait_until(lambda: all(serial in read_revoked_serials(cluster, process)
                               for process in ("meta1", "ssd-1", "migrator0")), 30),
        f"serial {serial} was not saved within 30 s")
    time.sleep(2)
    cluster.stop()
    # docs/security.md: "copy `revoked_serials` to a stopped one".
    shutil.copy(get_credentials_directory(cluster, "meta1") / "revoked_serials",
                get_credentials_directory(cluster, "meta2"))
    for process in ("meta2", "ssd-1", "migrator0"):
        cluster.start_process(process)
    is_erased = wait_until(lambda: serial not in read_revoked_serials(cluster, name), 5)
    assert not is_erased, f"{name} has removed serial {serial} from revoked_serials"
