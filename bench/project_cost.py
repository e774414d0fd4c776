"""The rates of small operations, in a project with quotas or outside any.

Prints one line of JSON. EXNODE_BIN_DIR selects the build.
"""

from bench.posix_rows import THREAD_COUNT, Rows
from bench.scale_support import create_parser, print_result, run_temporary_cluster


def measure_rates(rows: Rows) -> None:
    for thread_count in (1, THREAD_COUNT):
        options = {"threads": thread_count, "seconds": rows.seconds}
        for operation in ("create", "chmod", "rename", "unlink"):
            options["count"] = rows.record_rate(f"{operation} x{thread_count}", operation,
                                                f"names{thread_count}", **options)["min_count"]
    file_count = rows.record_rate(f"write x{THREAD_COUNT}", "create-write", "files",
                                  threads=THREAD_COUNT, seconds=rows.seconds)["min_count"]
    rows.record_rate(f"read x{THREAD_COUNT}", "open-read", "files", threads=THREAD_COUNT,
                     count=file_count, seconds=rows.seconds)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--no-project", action="store_true")
    parser.add_argument("--seconds", type=float, default=1, help="for each operation")
    arguments = parser.parse_args()
    with run_temporary_cluster(arguments.directory, "--no-throttle",
                               "--depots", "capacity=0,archive=0") as cluster:
        root = cluster.mounts[0] / "lab"
        root.mkdir()
        if not arguments.no_project:
            cluster.run_exnode("project", "create", "lab", root)
            for options in ["--inodes", "10000000"], ["--tier", "ssd"]:
                cluster.run_exnode("quota", "set", "--project", "lab", "--bytes", "1TB", *options)
        rows = Rows(root, lambda: None, arguments.seconds)
        measure_rates(rows)
        print_result("plain" if arguments.no_project else "project",
                     **{row: round(rate) for row, rate in rows.results.items()})


if __name__ == "__main__":
    main()
