"""The metadata nodes crash while a rollback is reported, and one of them stays down."""

import shutil
import time

from support import check_precondition, format_result, make_depot_option, run_command, wait_until

META_NAMES = ("meta0", "meta1", "meta2")


def test_majority_serves_after_crash_during_rollback(cluster):
    """Two nodes whose logs hold the committed rollback mark elect a leader."""
    cluster.create("--no-throttle", "--meta-shards", 1, "--migrators", 0, make_depot_option(ssd=3))
    path = cluster.mounts[0] / "file"
    path.write_text("saved")
    cluster.stop()
    directories = [cluster.get_data_directory(name) for name in META_NAMES]
    for directory in directories:
        run_command("cp", "-a", directory, directory.with_suffix(".backup"))
    cluster.start_all()
    for index in range(300):
        (cluster.mounts[0] / f"lost{index}").touch()
    time.sleep(2)
    cluster.stop()
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".backup").rename(directory)
    cluster.start_all()
    check_precondition(wait_until(lambda: cluster.get_health() == "critical", 20),
                       "the rollback was not reported")
    time.sleep(3)

    cluster.kill_by_name(*META_NAMES)
    for name in META_NAMES[:2]:
        cluster.run_exnode("cluster", "start", cluster.directory, name, timeout=10, check=False)
    result = run_command("cat", path, timeout=20, check=False)
    assert result.stdout == "saved", (
        f"a read gave {format_result(result)}; log: {cluster.read_logs('meta0')[-400:]}")
