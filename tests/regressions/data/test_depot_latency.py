"""One depot of a tier answers every request late."""

from support import KIB, make_depot_option, wait_until, write_files


def test_depot_with_high_latency_is_reported(cluster):
    """`status` names a depot that adds 200 ms to each request, and no other."""
    def get_causes():
        write_files(cluster.mounts[0] / "file", 5, KIB)
        return [line for line in cluster.run_exnode("status", check=False).stdout.splitlines()
                if "later than the rest of its tier" in line]

    cluster.create("--no-throttle", make_depot_option(ssd=3))
    cluster.add_setting(["ssd-0"], "added_latency = '200ms'")
    assert wait_until(get_causes, 60)
    assert ["depot ssd-0 (impaired)" in line for line in get_causes()] == [True]
