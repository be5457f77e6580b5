"""A checkpoint that only fills the servers' links stays coded. Three copies would fill them further.

CONTROL=1 writes the same bytes over the same links, through one client.
"""

from harness.checkpoints import count_replicated_bytes, start_checkpoint
from harness.cluster import list_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.links import apply_rules
from harness.processes import poll_until, run_program

CLIENT_COUNT = 1 if IS_CONTROL else 96
CHECKPOINT_BYTES = 48 * MIB
# The twelve servers need 21 s for the fragments.
LINK_RATE = "250 kbytes/second burst 50 kbytes"
MAX_REPLICATED_BYTES = CHECKPOINT_BYTES // 10


def limit_links():
    """Drops the packets to each storage server that exceed LINK_RATE, like a switch with a short queue."""
    ports = [node["address"].split(":")[1] for node in list_nodes() if node["role"] == "storage"]
    rules = "".join(f"tcp dport {port} limit rate over {LINK_RATE} drop; " for port in ports)
    apply_rules(f"table ip congestion {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n")


def test_congested_checkpoint_stays_coded():
    run_program("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    start_cluster("--servers", 12, "--mounts", 0, "--groups", 16, "--capacity", "4GiB", "--stripe-size", "1MiB")
    limit_links()

    checkpoint = start_checkpoint("write", CLIENT_COUNT, CLIENT_COUNT, CHECKPOINT_BYTES // CLIENT_COUNT)
    poll_until(lambda: checkpoint.poll() is not None or count_replicated_bytes() > MAX_REPLICATED_BYTES, 90, interval=2)
    replicated_bytes = count_replicated_bytes()
    log_message(f"exit status {checkpoint.poll()}; copies occupy {replicated_bytes / MIB:.1f} MiB")
    assert checkpoint.poll() == 0 and replicated_bytes <= MAX_REPLICATED_BYTES
