"""AS4: `ca.pem` has two CAs, and a copy to the host was cut off inside the second."""

import time

import pytest

from support import MIB, format_result, make_content, make_depot_option, run_command

CONTENT = make_content("file", MIB)


@pytest.mark.parametrize("truncated_index", [pytest.param(1, id="second_certificate"),
                                             pytest.param(0, id="control")])
def test_truncated_authority_file_keeps_previous_credentials(cluster, truncated_index):
    """Step 2 of the CA's replacement, with an incomplete `ca.pem`, changes nothing on a mount."""
    cluster.create("--no-throttle", "--depot-capacity=128MiB", "--meta-nodes=1", "--migrators=0",
                   make_depot_option(3), mount_count=2)
    (cluster.mounts[0] / "file").write_bytes(CONTENT)
    old_authority, new_authority = cluster.directory / "authority", cluster.directory / "new-ca"
    cluster.run_exnode("certificate", "create-authority", new_authority)

    def issue_certificate(name, role, authority, other_authority, output_directory):
        cluster.run_exnode("certificate", "issue", authority, output_directory, "--name", name,
                           "--role", role, "--also-trust", other_authority / "ca.pem")

    for name, process in cluster.get_processes().items():
        issue_certificate(name, process["role"], old_authority, new_authority,
                          cluster.get_config_path(name).parent)
    staging_directory = cluster.directory / "staging"
    issue_certificate("mount1", "mount", new_authority, old_authority, staging_directory)
    authority_text = (staging_directory / "ca.pem").read_text()
    certificate_size = authority_text.index("-----BEGIN", 1)
    (staging_directory / "ca.pem").write_text(
        authority_text[:truncated_index * certificate_size + certificate_size // 2])
    run_command("cp", *staging_directory.iterdir(), cluster.get_config_path("mount1").parent)
    time.sleep(1)

    result = run_command("cmp", cluster.mounts[1] / "file", cluster.mounts[0] / "file",
                         timeout=60, check=False)
    log_lines = [line for line in cluster.read_logs("mount1").splitlines() if "credentials" in line]
    assert result.returncode == 0, f"{format_result(result)}, log_lines={log_lines}"
