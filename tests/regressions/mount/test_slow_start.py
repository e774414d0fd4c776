"""NW7: the start of a mount whose requests are slow."""

import pytest

from mount.test_stopping_mount import create_proxied_cluster


@pytest.mark.scale
def test_mount_starts_with_delayed_requests(cluster):
    """The round trips of the start take longer together than one attempt's timeout of 5 s."""
    create_proxied_cluster(cluster, delay_seconds=1.5)
    assert cluster.mounts[0].is_mount()
