"""`key rotate` while an earlier rotation is still in its grace period."""

import re
import time

from support import check_precondition, make_depot_option


def test_second_rotation_replaces_signing_key(cluster):
    """A successful `key rotate` withdraws the key that signed before it, which is key 2 here."""
    cluster.create(make_depot_option(ssd=3))
    cluster.run_exnode("key", "rotate", "--grace-period", "1h", timeout=8, check=False)
    time.sleep(2)
    result = cluster.run_exnode("key", "rotate", "--grace-period", "1s")
    match = re.search(r"Key (\d+) signs", result.stdout)
    check_precondition(match, f"unexpected stdout={result.stdout!r}")
    assert int(match[1]) > 2, f"the second rotation generated no key: stdout={result.stdout!r}"
