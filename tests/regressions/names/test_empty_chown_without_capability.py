"""QM5: UID 0 without CAP_FOWNER must not clear another user's setuid bits by chown(-1, -1)."""

import stat

from small_cluster import create_small_cluster
from support import USER_ID, create_file, run_command


def test_chown_without_capability_keeps_bits(cluster):
    path = create_file(create_small_cluster(cluster)[0] / "program", b"content", USER_ID)
    path.chmod(0o6755)
    result = run_command("setpriv", "--bounding-set=-all", "--inh-caps=-all", "chown", ":", path,
                         check=False)
    outcome = result.returncode, oct(stat.S_IMODE(path.stat().st_mode))
    assert outcome == (1, "0o6755"), f"{outcome=}"
    run_command("chown", ":", path)
    assert stat.S_IMODE(path.stat().st_mode) == 0o755
