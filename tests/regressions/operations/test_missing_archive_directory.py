"""GS2: an archiver whose data_dir disappears starts no second archive at that path."""

import pytest

from backups import ARCHIVER, get_status, wait_for_restore_point
from support import make_depot_option, wait_until


@pytest.mark.parametrize("is_replaced", [pytest.param(False, id="removed"),
                                         pytest.param(True, id="replaced_as_by_an_unmount")])
def test_backup_lags_while_its_directory_is_missing(cluster, is_replaced):
    cluster.create("--no-throttle", "--archiver", "--migrators=0", "--meta-nodes=1",
                   "--meta-shards=1", make_depot_option(3))
    wait_for_restore_point(cluster)
    directory = cluster.get_data_directory(ARCHIVER)
    directory.rename(cluster.directory / "archive")
    if is_replaced:
        directory.mkdir(exist_ok=True)
    assert wait_until(lambda: get_status(cluster)["backup"]["state"] == "lagging", 60)
    assert not list(directory.glob("restore_point"))
