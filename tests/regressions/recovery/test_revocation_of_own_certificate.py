"""`exnode certificate revoke` with the serial of the mount that it uses."""

from support import format_result, make_depot_option


def test_mount_cannot_revoke_its_current_certificate(cluster):
    cluster.create("--no-throttle", "--migrators", 0, make_depot_option(ssd=3))
    credentials_directory = cluster.get_config_path("mount0").parent
    serial = cluster.query_json("certificate", "show", credentials_directory)["serial"]
    result = cluster.run_exnode("certificate", "revoke", serial, timeout=20, check=False)
    assert result.returncode == 1 and "use another mount" in result.stderr, format_result(result)
    assert cluster.query_json("client", "list")["revoked_serials"] == []
