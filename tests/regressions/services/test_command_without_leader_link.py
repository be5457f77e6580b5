"""An operator's command fails while only its link to the service's leader is down.

The command reaches all followers, and they reach the leader. With CONTROL=1 the link to a follower is down.
"""

import pytest
from harness.cluster import find_leader_of_complete_service, get_node, list_names, start_cluster
from harness.environment import BINARY, IS_CONTROL, STATE_DIRECTORY
from harness.links import block_ports, get_group_prefix
from harness.processes import run_program


@pytest.mark.parametrize("service", ["map", "metadata"])
def test_command_without_leader_link(service):
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 16)
    leader = find_leader_of_complete_service(service)
    peer = next(name for name in list_names(service) if (name == leader) != IS_CONTROL)
    block_ports([get_node(peer)["address"].split(":")[1]])
    arguments = ["backup", "map" if service == "map" else "namespace", STATE_DIRECTORY / "backup"]
    result = run_program(*get_group_prefix(0), BINARY, *arguments, check=False, timeout=45)
    assert result.returncode == 0, f"without a link to {peer}, the exit status is {result.returncode}: {result.stderr}"
