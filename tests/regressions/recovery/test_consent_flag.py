"""`--accept-data-loss` with a value, as a configuration template writes it."""

from support import make_depot_option


def test_negative_value_is_no_consent(cluster):
    cluster.create("--no-throttle", make_depot_option(ssd=3))
    for command in [["resume-reclamation"], ["recover", cluster.directory / "missing.toml"]]:
        for value in ["false", "no", "0", "off"]:
            result = cluster.run_exnode("meta", *command, f"--accept-data-loss={value}",
                                        check=False)
            assert result.returncode == 2
            assert "accept-data-loss" in result.stderr
