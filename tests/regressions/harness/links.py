"""Failures of single links. Each node runs with its own group ID, by which nftables recognizes its connections."""

import subprocess

from harness.cluster import list_nodes, run_epochfs, serve_node, spawn_node, start_cluster, wait_for_health
from harness.disks import list_fuse_mounts
from harness.environment import CLUSTER_DIRECTORY
from harness.processes import wait_until

FIRST_GROUP_ID = 40000


def apply_rules(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def get_group_prefix(index):
    """Returns the command that runs a program with the group ID FIRST_GROUP_ID + `index`."""
    return ["setpriv", f"--egid={FIRST_GROUP_ID + index}", "--keep-groups"]


def start_filtered_cluster(*options):
    """Like `start_cluster`, but `block_links` works."""
    marks = ", ".join(f"{group_id} : {group_id}" for group_id in range(FIRST_GROUP_ID, FIRST_GROUP_ID + 64))
    apply_rules(f"""table ip faults {{
        chain output {{
            type filter hook output priority 0;
            tcp flags & (syn | ack) == syn ct mark set meta skgid map {{ {marks} }};
        }}
        chain input {{ type filter hook input priority 0; }}
    }}""")
    start_cluster(*options)
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    nodes, thread_options = list_nodes(), ["--default-worker-threads", "2"]
    for index, node in enumerate(nodes):
        if node["role"] == "mount":
            arguments = ["mount", node["directory"], "--foreground", "--name", node["name"], "--read-cache", "128MiB"]
            arguments += ["--config", CLUSTER_DIRECTORY / "client.toml", *thread_options]
            spawn_node(node["name"], *arguments, prefix=get_group_prefix(index))
        else:
            serve_node(node["role"], node["name"], *thread_options, prefix=get_group_prefix(index))
    mount_points = {node["directory"] for node in nodes if node["role"] == "mount"}
    wait_until(lambda: mount_points <= set(list_fuse_mounts()), 70, "the mounts")
    wait_for_health()


def block_links(pairs, max_packet_bytes=0):
    """Drops all packets above `max_packet_bytes` of new and existing connections between the two nodes of each pair."""
    nodes = {node["name"]: (FIRST_GROUP_ID + index, node["address"]) for index, node in enumerate(list_nodes())}
    rules = ""
    for source, target in [*pairs, *(pair[::-1] for pair in pairs)]:
        if address := nodes[target][1]:
            for field in ("sport", "dport"):
                rules += f"add rule ip faults input ct mark {nodes[source][0]} tcp {field} {address.split(':')[1]} "
                rules += f"meta length > {max_packet_bytes} drop\n"
    apply_rules(rules)


def block_ports(ports):
    """Drops the packets that a process with `get_group_prefix(index)` sends to `ports[index]`."""
    rules = "".join(f"meta skgid {FIRST_GROUP_ID + index} tcp dport {port} drop; " for index, port in enumerate(ports))
    apply_rules(f"table ip faults {{ chain output {{ type filter hook output priority 0; {rules} }}; }}\n")


def restore_links():
    apply_rules("flush table ip faults\n")
