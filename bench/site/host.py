"""Measures live tiering on the hosts of a running harness.deployment. Start it on every host.

The first client coordinates and prints the result. Every host fails if one finds a wrong byte.
"""

import argparse
import json
import multiprocessing
from collections.abc import Callable
from pathlib import Path

from bench.site.agent import Agent, load_configs
from bench.site.connections import accept_agents, serve_coordinator
from bench.site.coordinator import Coordinator
from bench.site.options import add_options, parse_options
from bench.site.report import format_result, list_void_reasons

COORDINATOR_PORT = 6999


def list_hosts(deployment: Path, role: str = "*") -> list[str]:
    return sorted({path.parents[2].name for path in deployment.glob(f"*/{role}/*/config.toml")})


def get_coordinator_address(deployment: Path) -> tuple[str, int]:
    return list_hosts(deployment, "mount")[0], COORDINATOR_PORT


def run_agent(deployment: Path, host: str, log_directory: Path) -> None:
    serve_coordinator(get_coordinator_address(deployment), Agent(deployment, host, log_directory))


def run_coordinator(deployment: Path, log_directory: Path, options: argparse.Namespace,
                    set_limits: Callable[[bool], None] = lambda is_enabled: None) -> Coordinator:
    """Run on the first client. Print the result, and leave the agents running."""
    address = get_coordinator_address(deployment)
    multiprocessing.Process(target=run_agent, args=(deployment, address[0], log_directory),
                            daemon=True).start()
    hosts = accept_agents(address, list_hosts(deployment))
    clients = [host for host in hosts if host.host in list_hosts(deployment, "mount")]
    mount_point = Path(load_configs(deployment, address[0], "mount")[0]["mount_point"])
    coordinator = Coordinator(hosts, clients, mount_point, options, set_limits)
    result = coordinator.run_steps()
    result["void_reasons"] = list_void_reasons(result["windows"]) if "windows" in result else []
    print(format_result(result), flush=True)
    if options.output:
        with open(options.output, "a") as output:
            print(json.dumps({"options": vars(options), **result}, default=str), file=output)
    return coordinator


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment", type=Path, help="the directory of harness.deployment")
    parser.add_argument("host", help="this host's name in it")
    parser.add_argument("--log-directory", type=Path, required=True,
                        help="as given to harness.deployment's `start`")
    add_options(parser)
    options = parse_options(parser)
    if options.host not in list_hosts(options.deployment):
        parser.error(f"{options.deployment} has no host '{options.host}'")
    if options.host == get_coordinator_address(options.deployment)[0]:
        run_coordinator(options.deployment, options.log_directory, options).stop_agents()
    else:
        run_agent(options.deployment, options.host, options.log_directory)


if __name__ == "__main__":
    main()
