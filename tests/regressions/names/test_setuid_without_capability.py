"""A write by a process without CAP_FSETID clears the setuid and setgid bits, whatever its UID."""

import stat

import pytest

from small_cluster import create_small_cluster
from support import USER_ID, create_file, run_command


@pytest.mark.parametrize("capabilities, expected_mode", [("-all", 0o777), ("-chown", 0o6777)])
@pytest.mark.parametrize("command", ['echo changed >> "$0"', 'truncate --size 1 "$0"'],
                         ids=["write", "truncate"])
def test_root_keeps_bits_only_with_fsetid(cluster, command, capabilities, expected_mode):
    directory = create_small_cluster(cluster)[0]
    path = create_file(directory / "program", b"content", USER_ID)
    path.chmod(0o6777)
    run_command("setpriv", f"--bounding-set={capabilities}", "--inh-caps=-all", "sh", "-c",
                command, path)
    assert stat.S_IMODE(path.stat().st_mode) == expected_mode
